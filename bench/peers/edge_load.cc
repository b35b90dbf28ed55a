// Plays the phones and the SIP core around a TLS edge.
//
// It prints "ready" once every phone has registered. It then runs one phase for each input line
// "DURATION_S KEEPALIVES_PER_S MESSAGES_PER_S HANDSHAKES_PER_S OFFERS_TICKETS", and answers with
// the line "STARTED_COUNT COMPLETED_COUNT MESSAGE_P99_MS RESUMED_COUNT". Operations start at
// Poisson times. Messages come in pairs of MESSAGE and 200, and a handshake includes a REGISTER
// and the connection's close.
#include <algorithm>
#include <atomic>
#include <charconv>
#include <cmath>
#include <deque>
#include <iostream>
#include <list>
#include <random>

#include "load/listeners/tls_phone.h"
#include "net/loop_thread.h"
#include "net/udp.h"
#include "service/node_config.h"
#include "sip/message/response.h"
#include "sip/message/stream_framer.h"

namespace sigedge {
namespace {

using load::TlsPhone;

// RFC 5626 section 4.4.1.
constexpr std::string_view kPing = "\r\n\r\n";
constexpr std::string_view kPong = "\r\n";
// A message's body ends with its scheduled send time.
constexpr std::size_t kTimeDigitCount = 20;
// Fewer than the ephemeral ports, whose search slows down long before they run out.
constexpr std::size_t kConnectionsPerSourceIp = 1000;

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
  bool offers_tickets = false;
};

struct Config {
  SocketAddress edge_address;
  SocketAddress core_address;
  SocketAddress downlink_address;  // For the core's datagrams.
  load::TlsClientContext tls_context;
  std::size_t connection_count = 0;
  std::size_t thread_count = 0;
};

struct Counters {
  std::atomic<std::size_t> started_count;
  std::atomic<std::size_t> completed_count;
  std::atomic<std::size_t> resumed_count;
  std::atomic<std::size_t> phone_count;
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

// `id` is unique. The result lacks Content-Length.
std::string make_request_head(std::string_view method, std::string_view target,
                              std::string_view sent_by, std::string_view id) {
  return fmt::format(
      "{0} {1} SIP/2.0\r\n"
      "Via: SIP/2.0/{2};branch=z9hG4bK{3};rport\r\n"
      "Max-Forwards: 70\r\n"
      "From: <sip:phone@sigedge.test>;tag=1\r\n"
      "To: <sip:phone@sigedge.test>\r\n"
      "Call-ID: {3}\r\n"
      "CSeq: 1 {0}\r\n",
      method, target, sent_by, id);
}

// Completes `head` with a body that gives the message `size` bytes, if it can.
Bytes add_timed_body(std::string_view head, std::size_t size, MonotonicTime send_time) {
  const std::size_t overhead = head.size() + std::strlen("Content-Length: 9999\r\n\r\n");
  const std::size_t body_size = std::max(size, overhead + kTimeDigitCount) - overhead;
  return copy_bytes(
      to_byte_view(fmt::format("{}Content-Length: {:4}\r\n\r\n{:0{}}", head, body_size,
                               (send_time - MonotonicTime{}).count(), body_size)));
}

Duration measure_delay(const sip::Message& message) {
  const std::string_view digits =
      message.body.substr(message.body.size() - std::min(message.body.size(), kTimeDigitCount));
  Duration::rep send_time = 0;
  if (std::from_chars(digits.begin(), digits.end(), send_time).ec != std::errc()) {
    exit_with_error(make_error("a message has no send time: {}", message.text.substr(0, 80)));
  }
  return net::read_monotonic_time() - MonotonicTime{} - Duration(send_time);
}

using SendFunction = std::function<void(ByteView)>;

struct Phone {
  std::optional<TlsPhone> connection;
  sip::StreamFramer framer;
  std::string route_header;  // From the Path of its registration, if any.
};

struct CoreStream {
  std::optional<net::TcpStream> stream;
  sip::StreamFramer framer;
};

// One thread's share of the phones and of the core.
class LoadWorker {
 public:
  LoadWorker(const Config& config, Counters& counters) : config_(config), counters_(counters) {
    thread_.run_and_wait([this] {
      core_watcher_.emplace(loop_, core_socket_.get_descriptor(), net::IoEvents{.readable = true},
                            [this](net::IoEvents) { receive_core_datagrams(); });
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
      if (!lasting_stream_count_) lasting_stream_count_ = core_streams_.size();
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
      std::ranges::copy(message_delays_, std::back_inserter(output));
      message_delays_.clear();
    });
  }

 private:
  void connect_next_phone() {
    if (phones_.size() < phone_count_) connect_phone(nullptr);
  }

  void connect_phone(SSL_SESSION* ticket) {
    const std::size_t number = counters_.phone_count++;
    const std::size_t source_index = number / kConnectionsPerSourceIp;
    Phone& phone = phones_.emplace_back();
    const auto send_register = [this, &phone, number] {
      const std::string address = to_string(phone.connection->get_address());
      counters_.resumed_count += phone.connection->is_resumed() ? 1 : 0;
      phone.connection->send_bytes(to_byte_view(fmt::format(
          "{}Contact: <sip:phone@{};transport=tls>;+sip.instance=\"<urn:x:{}>\";reg-id=1\r\n"
          "Content-Length: 0\r\n\r\n",
          make_request_head("REGISTER", "sip:sigedge.test", "TLS " + address, generate_id()),
          address, number)));
    };
    phone.connection.emplace(
        loop_, *config_.tls_context,
        TlsPhone::Options{config_.edge_address,
                          IpAddress::from_ipv4({10, 2, static_cast<std::uint8_t>(source_index >> 7),
                                                static_cast<std::uint8_t>(1 + source_index % 128)}),
                          ticket},
        TlsPhone::Callbacks{send_register,
                            [this, &phone](std::string_view text) { handle_downlink(phone, text); },
                            exit_with_error});
  }

  // The framer would skip a pong, so it gets the text in pieces that end with a message.
  void handle_downlink(Phone& phone, std::string_view text) {
    while (!text.empty()) {
      if (phone.framer.get_unread_size() == 0 && text.starts_with(kPong)) {
        ++counters_.completed_count;
        text.remove_prefix(kPong.size());
        continue;
      }
      const std::string_view chunk =
          text.substr(0, text.starts_with(kPong) ? kPong.size() : text.find(kPong));
      phone.framer.append_bytes(chunk);
      text.remove_prefix(chunk.size());
      if (const auto frame = phone.framer.read_frame()) {
        handle_message(
            frame->text, [&](ByteView response) { phone.connection->send_bytes(response); },
            &phone);
      }
    }
    phone.framer.release_empty_buffer();
  }

  // `phone` is null at the core.
  void handle_message(std::string_view text, const SendFunction& send_response,
                      Phone* phone = nullptr) {
    const sip::Message message = sip::parse_message(text);
    const sip::Header* const path = message.find_header(sip::HeaderType::kPath);
    if (!message.is_valid() || (!message.is_request() && message.status_code != 200)) {
      exit_with_error(make_error("unexpected message: {}", text.substr(0, 400)));
    }
    if (message.cseq_method == "MESSAGE") {
      message_delays_.push_back(measure_delay(message));
      ++counters_.completed_count;
      if (!message.is_request()) return;
      const Bytes response = sip::make_response(message, {200, "OK"}, "2");
      const std::string_view head = to_string_view(response);
      send_response(add_timed_body(head.substr(0, head.rfind("Content-Length")), select_size(),
                                   net::read_monotonic_time()));
    } else if (message.is_request()) {
      send_response(
          sip::make_response(message, {200, "OK"}, "2", path != nullptr ? path->line : ""));
    } else {
      if (path != nullptr) phone->route_header = fmt::format("Route: {}\r\n", path->value);
      ++counters_.completed_count;
      if (phones_.size() > phone_count_) {
        loop_.post([phone] { phone->connection.reset(); });
      } else {
        connect_next_phone();
      }
    }
  }

  std::string generate_id() { return fmt::format("{:x}{:08x}", random_(), random_()); }
  std::size_t select_size() { return kMessageSizes[size_distribution_(random_)]; }

  void receive_core_datagrams() {
    for (const net::ReceivedDatagram& datagram : udp_receiver_.receive_batch(core_socket_)) {
      handle_message(to_string_view(datagram.payload), [&](ByteView response) {
        core_socket_.send_datagram(datagram.source, response);
      });
    }
  }

  // HAProxy opens one of these for each phone, and relays its pings too.
  void accept_core_connection(net::FileDescriptor socket) {
    CoreStream& core = core_streams_.emplace_back();
    const auto handle_data = [this, &core](ByteView data) {
      const SendFunction send_bytes = [&](ByteView bytes) { core.stream->write(bytes); };
      core.framer.append_bytes(to_string_view(data));
      while (const auto frame = core.framer.read_frame()) {
        if (frame->type == sip::FrameType::kPing) {
          send_bytes(to_byte_view(kPong));
        } else {
          handle_message(frame->text, send_bytes);
        }
      }
      return data.size();
    };
    core.stream.emplace(loop_, std::move(socket), net::TcpStreamCallbacks{.on_data = handle_data});
  }

  void start_due_operations() {
    const double transactions_per_s = phase_.messages_per_s / 2;
    const double rate_per_s =
        phase_.keepalives_per_s + transactions_per_s + phase_.handshakes_per_s;
    std::exponential_distribution<> interval_s(rate_per_s / config_.thread_count);
    for (const MonotonicTime now = net::read_monotonic_time(); next_send_time_ <= now;) {
      ++counters_.started_count;
      const double selector = std::uniform_real_distribution<>(0, rate_per_s)(random_);
      if (selector < phase_.handshakes_per_s) {
        connect_phone(phase_.offers_tickets
                          ? phones_[random_() % phone_count_].connection->get_ticket()
                          : nullptr);
      } else if (selector < phase_.handshakes_per_s + transactions_per_s) {
        ++counters_.started_count;  // Its response.
        send_request();
      } else {
        send_keepalive();
      }
      next_send_time_ += std::chrono::round<Duration>(interval_s(random_) * 1s);
    }
  }

  void send_keepalive() {
    keepalive_phone_index_ = (keepalive_phone_index_ + 1) % phone_count_;
    phones_[keepalive_phone_index_].connection->send_bytes(to_byte_view(kPing));
  }

  void send_request() {
    const std::size_t phone_index = phone_distribution_(random_);
    Phone& phone = phones_[phone_index];
    const std::string address = to_string(phone.connection->get_address());
    const auto make_request = [&](const std::string& sent_by, std::string_view route_header) {
      return add_timed_body(
          make_request_head("MESSAGE", fmt::format("sip:phone@{};transport=tls", address), sent_by,
                            generate_id()) +
              std::string(route_header),
          select_size(), next_send_time_);
    };
    if (const bool is_uplink = std::bernoulli_distribution()(random_); is_uplink) {
      phone.connection->send_bytes(make_request("TLS " + address, ""));
    } else if (lasting_stream_count_ == 0) {
      core_socket_.send_datagram(
          config_.downlink_address,
          make_request("UDP " + to_string(config_.core_address), phone.route_header));
    } else {
      core_streams_[phone_index % *lasting_stream_count_].stream->write(
          make_request("TCP " + to_string(config_.core_address), phone.route_header));
    }
  }

  const Config& config_;
  const std::size_t phone_count_ = config_.connection_count / config_.thread_count;
  Counters& counters_;
  std::vector<Duration> message_delays_;
  net::LoopThread thread_{"edge-load"};
  net::EventLoop& loop_ = thread_.get_loop();

  std::deque<Phone> phones_;  // Those after the first `phone_count_` only handshake.
  std::unique_ptr<net::TcpListener> core_listener_;
  std::deque<CoreStream> core_streams_;
  std::optional<std::size_t> lasting_stream_count_;  // Those that follow are closed.
  const net::UdpSocket core_socket_ = get_value_or_exit(net::UdpSocket::bind(
      config_.core_address, {.reuse_port = true, .receive_buffer_size = 8 << 20}));
  std::optional<net::DescriptorWatcher> core_watcher_;
  net::UdpReceiver udp_receiver_{8192};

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
  net::TlsFiles tls_files;
  get_value_or_exit(service::read_config_file(path, [&](const service::ConfigValue& root) {
    config.edge_address = root["edge_address"].read_address();
    config.core_address = root["core_address"].read_address();
    config.downlink_address = root["downlink_address"].read_address(config.edge_address);
    tls_files = service::read_tls_files(root["tls"]);
    config.thread_count = root["threads"].read_integer<std::size_t>(1, 64);
    config.connection_count = root["connections"].read_integer<std::size_t>(64, 1'000'000);
    if (config.connection_count % config.thread_count != 0) {
      root["connections"].reject(fmt::format("a multiple of threads ({})", config.thread_count));
    }
  }));
  const auto credentials = get_value_or_exit(net::TlsContext::load(tls_files));
  config.tls_context = load::make_tls_client_context(*credentials);
  SSL_CTX_use_certificate(
      config.tls_context.get(),
      SSL_CTX_get0_certificate(net::TlsSession::get_native_context(*credentials)));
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
  counters.resumed_count = 0;
  for (LoadWorker& worker : workers) worker.start_phase(phase);
  std::this_thread::sleep_for(phase.duration_s * 1s);
  for (LoadWorker& worker : workers) worker.stop_phase();
  // The handshakes of a storm wait for each other.
  wait_for_completion(counters, phase.handshakes_per_s > 0 ? 10s : 1s);

  std::vector<Duration> delays;
  for (LoadWorker& worker : workers) worker.move_message_delays(delays);
  std::ranges::sort(delays);
  const Duration p99_delay = delays.empty() ? Duration{} : delays[delays.size() * 99 / 100];
  fmt::print("{} {} {} {}\n", counters.started_count.load(), counters.completed_count.load(),
             std::chrono::duration<double, std::milli>(p99_delay).count(),
             counters.resumed_count.load());
}

void run_phases(const Config& config) {
  Counters counters{config.connection_count, 0};
  std::list<LoadWorker> workers;
  while (workers.size() < config.thread_count) workers.emplace_back(config, counters);
  if (!wait_for_completion(counters, 10min)) {
    exit_with_error(make_error("{} phones connected, expected {}", counters.completed_count.load(),
                               config.connection_count));
  }
  fmt::print("ready\n");
  for (Phase phase; std::cin >> phase.duration_s >> phase.keepalives_per_s >>
                    phase.messages_per_s >> phase.handshakes_per_s >> phase.offers_tickets;) {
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
