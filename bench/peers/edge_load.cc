// Plays the phones and the SIP core around a TLS edge, or the clients of udp_echo.
//
// It prints "ready" once every phone is connected. It then runs one phase for each input line
// "DURATION_S KEEPALIVES_PER_S MESSAGES_PER_S HANDSHAKES_PER_S", and answers with the line
// "STARTED_COUNT COMPLETED_COUNT MESSAGE_P99_MS". Operations start at Poisson times.
#include <algorithm>
#include <atomic>
#include <charconv>
#include <cmath>
#include <deque>
#include <iostream>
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
// A message ends with its scheduled send time and this byte. The byte occurs nowhere else, so
// receivers need no SIP parser.
constexpr char kMessageTerminator = '$';
constexpr std::size_t kTimeDigitCount = 20;
constexpr std::size_t kKeepaliveDatagramSize = 64;

// These equal the timer resolution and the default traffic of sigedge-load.
constexpr Duration kSendInterval = 1ms;
constexpr double kZipfExponent = 0.99;
constexpr std::array<std::size_t, 3> kMessageSizes{500, 1100, 3000};
constexpr std::array<double, 3> kMessageSizeWeights{60, 30, 10};

struct Phase {
  double duration_s = 0;
  double keepalives_per_s = 0;
  double messages_per_s = 0;  // Half in each direction.
  double handshakes_per_s = 0;
};

struct Config {
  SocketAddress edge_address;
  SocketAddress core_address;
  std::shared_ptr<net::TlsContext> tls_context;  // Null for udp_echo, which takes only keepalives.
  std::size_t connection_count = 0;
  std::size_t thread_count = 0;
};

struct Counters {
  std::atomic<std::size_t> started_count;
  std::atomic<std::size_t> completed_count;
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

std::string make_sip_message(const SocketAddress& destination, std::size_t size,
                             MonotonicTime send_time) {
  const std::string headers = fmt::format(
      "MESSAGE sip:callee@{};transport=tls SIP/2.0\r\n"
      "Via: SIP/2.0/TLS 127.0.0.1;branch=z9hG4bK1;rport\r\n"
      "Max-Forwards: 70\r\n"
      "From: <sip:caller@sigedge.test>;tag=1\r\n"
      "To: <sip:callee@sigedge.test>\r\n"
      "Call-ID: 1\r\n"
      "CSeq: 1 MESSAGE\r\n"
      "Content-Length: ",
      to_string(destination));
  const std::size_t body_size = size - headers.size() - std::strlen("9999\r\n\r\n");
  return fmt::format("{}{:4}\r\n\r\n{:0{}}{}", headers, body_size,
                     (send_time - MonotonicTime{}).count(), body_size - 1, kMessageTerminator);
}

// Records the operations that complete on one thread.
struct Recorder {
  Counters& counters;
  std::vector<Duration> message_delays;

  void record_message(std::string_view message) {
    const std::string_view digits = message.substr(message.size() - 1 - kTimeDigitCount);
    Duration::rep send_time = 0;
    if (std::from_chars(digits.begin(), digits.end(), send_time).ptr != &digits.back()) {
      exit_with_error(make_error("a message ends with '{}', expected its send time", digits));
    }
    message_delays.push_back(net::read_monotonic_time() - MonotonicTime{} - Duration(send_time));
    ++counters.completed_count;
  }

  // Returns the size of the complete keepalives and messages at the start of `data`.
  std::size_t consume_stream(ByteView data, std::string_view keepalive, const auto& on_keepalive) {
    for (std::string_view text = to_string_view(data);;) {
      if (text.starts_with(keepalive)) {
        on_keepalive();
        text.remove_prefix(keepalive.size());
      } else if (const std::size_t offset = text.find(kMessageTerminator); offset < text.size()) {
        record_message(text.substr(0, offset + 1));
        text.remove_prefix(offset + 1);
      } else {
        return data.size() - text.size();
      }
    }
  }
};

// Its handshake completes with a first pong, which shows that the edge accepted the certificate.
class TlsPhone {
 public:
  TlsPhone(net::EventLoop& loop, const Config& config, Recorder& recorder, net::Task on_connect)
      : recorder_(recorder),
        on_connect_(std::move(on_connect)),
        session_(*config.tls_context, net::TlsSide::kClient, {{net::NodeRole::kProxy}}),
        stream_(loop, config.edge_address,
                {.on_data = [this](ByteView data) { return handle_ciphertext(data); },
                 .on_close = exit_with_error}) {
    send_text("");
  }

  [[nodiscard]] SocketAddress get_address() const { return stream_.get_local_address(); }

  void send_text(std::string_view text) {
    session_.write_plaintext(to_byte_view(text));
    stream_.write(session_.get_output());
    session_.clear_output();
  }

 private:
  std::size_t handle_ciphertext(ByteView ciphertext) {
    const bool was_established = session_.is_established();
    get_value_or_exit(session_.process_input(ciphertext, plaintext_));
    if (!was_established) send_text(session_.is_established() ? kPing : "");
    const std::size_t consumed_size = recorder_.consume_stream(plaintext_, kPong, [this] {
      ++recorder_.counters.completed_count;
      if (on_connect_) std::exchange(on_connect_, {})();
    });
    plaintext_.erase(plaintext_.begin(), plaintext_.begin() + consumed_size);
    return ciphertext.size();
  }

  Recorder& recorder_;
  net::Task on_connect_;
  net::TlsSession session_;
  net::TcpStream stream_;
  Bytes plaintext_;
};

// One thread's share of the phones and of the core.
class LoadWorker {
 public:
  LoadWorker(const Config& config, Counters& counters) : config_(config), recorder_{counters, {}} {
    thread_.run_and_wait([this] {
      if (!config_.tls_context) return open_echo_clients();
      open_udp_socket(config_.core_address, {.reuse_port = true, .receive_buffer_size = 8 << 20},
                      [this](ByteView data) { recorder_.record_message(to_string_view(data)); });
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
      send_timer_.emplace(loop_, [this] { start_due_operations(); });
      send_timer_->start_periodic(kSendInterval);
    });
  }

  void stop_phase() {
    thread_.run_and_wait([this] { send_timer_.reset(); });
  }

  void move_message_delays(std::vector<Duration>& output) {
    thread_.run_and_wait([&] {
      std::ranges::copy(recorder_.message_delays, std::back_inserter(output));
      recorder_.message_delays.clear();
    });
  }

 private:
  void connect_next_phone() {
    if (phones_.size() == phone_count_) return;
    phones_.emplace_back(loop_, config_, recorder_, [this] { connect_next_phone(); });
  }

  void open_echo_clients() {
    while (udp_sockets_.size() < phone_count_) {
      open_udp_socket({config_.edge_address.ip, 0}, {},
                      [this](ByteView) { ++recorder_.counters.completed_count; });
    }
    recorder_.counters.completed_count += phone_count_;
  }

  void open_udp_socket(const SocketAddress& address, const net::SocketOptions& options,
                       const std::function<void(ByteView)>& on_datagram) {
    const net::UdpSocket& socket =
        udp_sockets_.emplace_back(get_value_or_exit(net::UdpSocket::bind(address, options)));
    udp_watchers_.emplace_back(loop_, socket.get_descriptor(), net::IoEvents{.readable = true},
                               [this, &socket, on_datagram](net::IoEvents) {
                                 for (const auto& datagram : udp_receiver_.receive_batch(socket)) {
                                   on_datagram(datagram.payload);
                                 }
                               });
  }

  // HAProxy opens one of these for each phone, and relays its pings too.
  void accept_core_connection(net::FileDescriptor socket) {
    std::optional<net::TcpStream>& stream = core_streams_.emplace_back();
    const auto handle_data = [this, &stream](ByteView data) {
      return recorder_.consume_stream(data, kPing, [&] { stream->write(to_byte_view(kPong)); });
    };
    stream.emplace(loop_, std::move(socket), net::TcpStreamCallbacks{.on_data = handle_data});
  }

  void start_due_operations() {
    const double rate_per_s =
        phase_.keepalives_per_s + phase_.messages_per_s + phase_.handshakes_per_s;
    std::exponential_distribution<> interval_s(rate_per_s / config_.thread_count);
    for (const MonotonicTime now = net::read_monotonic_time(); next_send_time_ <= now;) {
      ++recorder_.counters.started_count;
      const double selector = std::uniform_real_distribution<>(0, rate_per_s)(random_);
      if (selector < phase_.handshakes_per_s) {
        phones_.emplace_back(loop_, config_, recorder_, net::Task{});
      } else if (selector < phase_.handshakes_per_s + phase_.messages_per_s) {
        send_message();
      } else {
        send_keepalive();
      }
      next_send_time_ += std::chrono::round<Duration>(interval_s(random_) * 1s);
    }
  }

  void send_keepalive() {
    keepalive_phone_index_ = (keepalive_phone_index_ + 1) % phone_count_;
    if (config_.tls_context) return phones_[keepalive_phone_index_].send_text(kPing);
    const ByteArray<kKeepaliveDatagramSize> payload{};
    udp_sockets_[keepalive_phone_index_].send_datagram(config_.edge_address, payload);
  }

  void send_message() {
    const std::size_t phone_index = phone_distribution_(random_);
    const std::string message =
        make_sip_message(phones_[phone_index].get_address(),
                         kMessageSizes[size_distribution_(random_)], next_send_time_);
    if (const bool is_uplink = std::bernoulli_distribution()(random_); is_uplink) {
      phones_[phone_index].send_text(message);
    } else if (core_streams_.empty()) {
      udp_sockets_.front().send_datagram(config_.edge_address, to_byte_view(message));
    } else {
      core_streams_[phone_index % core_streams_.size()]->write(to_byte_view(message));
    }
  }

  const Config& config_;
  const std::size_t phone_count_ = config_.connection_count / config_.thread_count;
  Recorder recorder_;
  net::LoopThread thread_{"edge-load"};
  net::EventLoop& loop_ = thread_.get_loop();

  std::deque<TlsPhone> phones_;  // Those after the first `phone_count_` only handshake.
  std::unique_ptr<net::TcpListener> core_listener_;
  std::deque<std::optional<net::TcpStream>> core_streams_;
  std::deque<net::UdpSocket> udp_sockets_;  // The core's, or one for each client of udp_echo.
  std::deque<net::DescriptorWatcher> udp_watchers_;
  net::UdpReceiver udp_receiver_{4096};

  Phase phase_;
  std::size_t keepalive_phone_index_ = 0;
  MonotonicTime next_send_time_;
  std::mt19937 random_{std::random_device()()};
  std::discrete_distribution<std::size_t> size_distribution_{kMessageSizeWeights.begin(),
                                                             kMessageSizeWeights.end()};
  std::discrete_distribution<std::size_t> phone_distribution_{
      phone_count_, 0.5, phone_count_ + 0.5,
      [](double rank) { return std::pow(rank, -kZipfExponent); }};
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
  }));
  if (tls_files) config.tls_context = get_value_or_exit(net::TlsContext::load(*tls_files));
  return config;
}

// Returns whether every operation that has started completed within `timeout`.
bool wait_for_completion(const Counters& counters, Duration timeout) {
  const MonotonicTime deadline = net::read_monotonic_time() + timeout;
  while (counters.completed_count != counters.started_count) {
    if (net::read_monotonic_time() > deadline) return false;
    std::this_thread::sleep_for(1ms);
  }
  return true;
}

void run_phase(const Phase& phase, std::list<LoadWorker>& workers, Counters& counters) {
  counters.started_count = 0;
  counters.completed_count = 0;
  for (LoadWorker& worker : workers) worker.start_phase(phase);
  std::this_thread::sleep_for(phase.duration_s * 1s);
  for (LoadWorker& worker : workers) worker.stop_phase();
  wait_for_completion(counters, 1s);

  std::vector<Duration> delays;
  for (LoadWorker& worker : workers) worker.move_message_delays(delays);
  std::ranges::sort(delays);
  const Duration p99_delay = delays.empty() ? Duration{} : delays[delays.size() * 99 / 100];
  fmt::print("{} {} {}\n", counters.started_count.load(), counters.completed_count.load(),
             std::chrono::duration<double, std::milli>(p99_delay).count());
}

void run_phases(const Config& config) {
  Counters counters{config.connection_count, 0};
  std::list<LoadWorker> workers;
  while (workers.size() < config.thread_count) workers.emplace_back(config, counters);
  if (!wait_for_completion(counters, 2min)) {
    exit_with_error(make_error("{} phones connected, expected {}", counters.completed_count.load(),
                               config.connection_count));
  }
  fmt::print("ready\n");
  for (Phase phase; std::cin >> phase.duration_s >> phase.keepalives_per_s >>
                    phase.messages_per_s >> phase.handshakes_per_s;) {
    run_phase(phase, workers, counters);
  }
  for (LoadWorker& worker : workers) worker.stop_thread();
}

}  // namespace
}  // namespace sigedge

int main(int argc, char** argv) {
  if (argc != 2) sigedge::exit_with_error({"usage: edge_load CONFIG.toml"});
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  sigedge::run_phases(sigedge::load_config(argv[1]));
}
