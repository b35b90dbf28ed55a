// Plays the phones and the SIP core around a TLS edge, or the clients of udp_echo.
//
// It prints "start" before each phase of its configuration file and "end COUNT" after it, so that
// compare.py can sample the server. It fails unless every operation completes.
#include <algorithm>
#include <atomic>
#include <list>
#include <random>

#include "net/loop_thread.h"
#include "net/tcp.h"
#include "net/tls_session.h"
#include "net/udp.h"
#include "service/node_config.h"

namespace sigedge {
namespace {

// RFC 5626 section 4.4.1.
constexpr std::string_view kPing = "\r\n\r\n";
constexpr std::string_view kPong = "\r\n";
// The last byte of each message. It occurs nowhere else, so the core needs no SIP parser.
constexpr char kMessageTerminator = '$';
constexpr net::SocketOptions kUdpOptions{.reuse_port = true, .receive_buffer_size = 8 << 20};

struct Phase {
  bool is_keepalive = false;
  double rate_per_s = 0;  // 0 saturates the server.
  Duration duration{};
};

struct Config {
  SocketAddress edge_address;
  SocketAddress core_address;
  std::shared_ptr<net::TlsContext> tls_context;  // Null for udp_echo.
  std::size_t connection_count = 0;
  std::size_t thread_count = 0;
  Duration batch_interval{};
  std::string message;
  std::vector<Phase> phases;
};

struct Counters {
  std::atomic<std::size_t> connected_count;
  std::atomic<std::int64_t> sent_count;
  std::atomic<std::int64_t> completed_count;
};

[[noreturn]] void exit_with_error(const Error& error) {
  fmt::print(stderr, "edge_load: {}\n", error.message);
  std::_Exit(1);
}

template <typename T>
T get_value_or_exit(Result<T> result) {
  if (!result) exit_with_error(result.error());
  if constexpr (!std::is_void_v<T>) return *std::move(result);
}

std::string make_sip_message(std::size_t size) {
  const std::string headers =
      "MESSAGE sip:callee@sigedge.test SIP/2.0\r\n"
      "Via: SIP/2.0/TLS 127.0.0.1;branch=z9hG4bK1;rport\r\n"
      "Max-Forwards: 70\r\n"
      "From: <sip:caller@sigedge.test>;tag=1\r\n"
      "To: <sip:callee@sigedge.test>\r\n"
      "Call-ID: 1\r\n"
      "CSeq: 1 MESSAGE\r\n"
      "Content-Length: ";
  const std::size_t body_size = size - headers.size() - std::strlen("999\r\n\r\n");
  return fmt::format("{}{}\r\n\r\n{:x>{}}", headers, body_size, kMessageTerminator, body_size);
}

class TlsPhone {
 public:
  TlsPhone(net::EventLoop& loop, const Config& config, Counters& counters, net::Task on_connect)
      : counters_(counters),
        on_connect_(std::move(on_connect)),
        session_(*config.tls_context, net::TlsSide::kClient, {{net::NodeRole::kProxy}}),
        stream_(loop, config.edge_address,
                {.on_data = [this](ByteView data) { return handle_ciphertext(data); },
                 .on_close = exit_with_error}) {
    send_text("");
  }

  void send_text(std::string_view text) {
    session_.write_plaintext(to_byte_view(text));
    stream_.write(session_.get_output());
    session_.clear_output();
  }

 private:
  // The first pong shows that the edge has accepted the certificate.
  std::size_t handle_ciphertext(ByteView ciphertext) {
    const bool was_established = session_.is_established();
    Bytes plaintext;
    get_value_or_exit(session_.process_input(ciphertext, plaintext));
    if (!was_established) send_text(session_.is_established() ? kPing : "");
    if (on_connect_ && !plaintext.empty()) {
      ++counters_.connected_count;
      std::exchange(on_connect_, {})();
    } else {
      counters_.completed_count += std::ssize(plaintext) / std::ssize(kPong);
    }
    return ciphertext.size();
  }

  Counters& counters_;
  net::Task on_connect_;
  net::TlsSession session_;
  net::TcpStream stream_;
};

// One thread's share of the phones and of the core.
class LoadWorker {
 public:
  LoadWorker(const Config& config, Counters& counters) : config_(config), counters_(counters) {
    thread_.run_and_wait([this] {
      if (!config_.tls_context) return open_udp_socket({config_.edge_address.ip, 0});
      open_udp_socket(config_.core_address);
      core_listener_ = get_value_or_exit(net::TcpListener::listen(
          loop_, config_.core_address,
          [this](net::FileDescriptor socket, auto) { accept_core_connection(std::move(socket)); },
          {.reuse_port = true}));
      connect_next_phone();
    });
  }

  // Required before any worker is destroyed, because that closes connections of the others.
  void stop_thread() { thread_.stop(); }

  void start_phase(const Phase& phase) {
    thread_.run_and_wait([&] {
      phase_ = phase;
      next_send_time_ = net::read_monotonic_time();
      send_timer_.emplace(loop_, [this] { send_due_operations(); });
      send_timer_->start_periodic(config_.batch_interval);
    });
  }

  void stop_phase() {
    thread_.run_and_wait([this] { send_timer_.reset(); });
  }

 private:
  void connect_next_phone() {
    if (phones_.size() == config_.connection_count / config_.thread_count) return;
    phones_.push_back(
        std::make_unique<TlsPhone>(loop_, config_, counters_, [this] { connect_next_phone(); }));
  }

  void open_udp_socket(const SocketAddress& address) {
    udp_socket_ = get_value_or_exit(net::UdpSocket::bind(address, kUdpOptions));
    udp_watcher_.emplace(loop_, udp_socket_->get_descriptor(), net::IoEvents{.readable = true},
                         [this](net::IoEvents) {
                           counters_.completed_count +=
                               std::ssize(udp_receiver_.receive_batch(*udp_socket_));
                         });
  }

  // HAProxy opens one of these for each phone, and relays its pings too.
  void accept_core_connection(net::FileDescriptor socket) {
    std::optional<net::TcpStream>& stream = core_streams_.emplace_back();
    const auto handle_data = [this, &stream](ByteView data) {
      std::string_view text = to_string_view(data);
      for (; text.starts_with(kPing); text.remove_prefix(kPing.size())) {
        stream->write(to_byte_view(kPong));
      }
      counters_.completed_count += std::count(text.begin(), text.end(), kMessageTerminator);
      return data.size();
    };
    stream.emplace(loop_, std::move(socket), net::TcpStreamCallbacks{.on_data = handle_data});
  }

  void send_due_operations() {
    constexpr std::int64_t kSaturationWindow = 512;
    if (phase_.rate_per_s == 0) {
      const std::int64_t window =
          std::min<std::int64_t>(kSaturationWindow, config_.connection_count / 4);
      for (std::int64_t index = 0; index < window; ++index) {
        if (counters_.sent_count - counters_.completed_count >= window) break;
        send_operation();
      }
      return;
    }
    std::exponential_distribution<> interval_s(phase_.rate_per_s / config_.thread_count);
    for (const MonotonicTime now = net::read_monotonic_time(); next_send_time_ <= now;) {
      send_operation();
      next_send_time_ += std::chrono::round<Duration>(interval_s(random_) * 1s);
    }
  }

  void send_operation() {
    ++counters_.sent_count;
    if (config_.tls_context) {
      phone_index_ = (phone_index_ + 1) % phones_.size();
      phones_[phone_index_]->send_text(phase_.is_keepalive ? kPing : config_.message);
    } else {
      constexpr std::size_t kKeepaliveDatagramSize = 64;
      const ByteView message = to_byte_view(config_.message);
      udp_socket_->send_datagram(config_.edge_address, phase_.is_keepalive
                                                           ? message.first(kKeepaliveDatagramSize)
                                                           : message);
    }
  }

  const Config& config_;
  Counters& counters_;
  net::LoopThread thread_{"edge-load"};
  net::EventLoop& loop_ = thread_.get_loop();

  std::vector<std::unique_ptr<TlsPhone>> phones_;
  std::unique_ptr<net::TcpListener> core_listener_;
  std::list<std::optional<net::TcpStream>> core_streams_;
  std::optional<net::UdpSocket> udp_socket_;
  std::optional<net::DescriptorWatcher> udp_watcher_;
  net::UdpReceiver udp_receiver_{1500};

  Phase phase_;
  std::size_t phone_index_ = 0;
  MonotonicTime next_send_time_;
  std::mt19937 random_{std::random_device()()};
  std::optional<net::Timer> send_timer_;
};

Config load_config(const std::string& path) {
  Config config;
  std::optional<net::TlsFiles> tls_files;
  get_value_or_exit(service::read_config_file(path, [&](const service::ConfigValue& root) {
    config.edge_address = root["edge_address"].read_address();
    config.core_address = root["core_address"].read_address();
    if (root["tls"].is_present()) tls_files = service::read_tls_files(root["tls"]);
    config.thread_count = root["threads"].read_integer<std::size_t>(1, 64);
    config.connection_count = root["connections"].read_integer<std::size_t>(64, 25'000);
    if (config.connection_count % config.thread_count != 0) {
      root["connections"].reject(fmt::format("a multiple of threads ({})", config.thread_count));
    }
    config.batch_interval = root["batch_interval_ms"].read_duration(50us, 10ms);
    config.message = make_sip_message(root["message_size"].read_integer<std::size_t>(400, 1100));
    for (const service::ConfigValue& phase : root["phase"].read_array(1)) {
      config.phases.push_back(
          {phase["operation"].read_enum<bool>({{"keepalive", true}, {"message", false}}),
           phase["rate_per_s"].read_number(0, 1e5), phase["duration_s"].read_duration(100ms, 1h)});
    }
  }));
  if (tls_files) config.tls_context = get_value_or_exit(net::TlsContext::load(*tls_files));
  return config;
}

void wait_for_count(std::string_view name, const auto& count, auto expected_count,
                    Duration timeout) {
  const MonotonicTime deadline = net::read_monotonic_time() + timeout;
  while (count != expected_count) {
    if (net::read_monotonic_time() > deadline) {
      exit_with_error(make_error("{} is {}, expected {}", name, count.load(), expected_count));
    }
    std::this_thread::sleep_for(1ms);
  }
}

// The server is idle during the pause, in which compare.py samples it.
void print_marker(std::string_view line) {
  fmt::print("{}\n", line);
  std::fflush(stdout);
  std::this_thread::sleep_for(300ms);
}

void run_phases(const Config& config) {
  Counters counters;
  std::list<LoadWorker> workers;
  while (workers.size() < config.thread_count) workers.emplace_back(config, counters);
  if (config.tls_context) {
    wait_for_count("connected_count", counters.connected_count, config.connection_count, 2min);
  }
  for (const Phase& phase : config.phases) {
    print_marker("start");
    const std::int64_t initial_count = counters.sent_count;
    for (LoadWorker& worker : workers) worker.start_phase(phase);
    std::this_thread::sleep_for(phase.duration);
    for (LoadWorker& worker : workers) worker.stop_phase();
    wait_for_count("completed_count", counters.completed_count, counters.sent_count.load(), 30s);
    print_marker(fmt::format("end {}", counters.sent_count - initial_count));
  }
  for (LoadWorker& worker : workers) worker.stop_thread();
}

}  // namespace
}  // namespace sigedge

int main(int argc, char** argv) {
  if (argc != 2) sigedge::exit_with_error({"usage: edge_load CONFIG.toml"});
  sigedge::run_phases(sigedge::load_config(argv[1]));
}
