#include "load/traffic/core_receiver.h"

#include <cmath>
#include <deque>
#include <list>

#include "base/rate_limiter.h"
#include "checker/checks/message_ledger.h"
#include "load/listeners/listener_core.h"
#include "load/traffic/shard_link.h"
#include "net/loop_thread.h"
#include "sip/message/response.h"
#include "sip/message/stream_framer.h"

namespace sigedge::load {
namespace {

// Beyond this, a request that a gateway delivered just before its deadline is judged as lost.
constexpr Duration kMaxForwardingDelay = checker::MessageLedger::kRetention - kSendTimeout;

constexpr Duration kLimitedReadInterval = 1ms;
// The shipped Kamailio counts three ticks of 100 ms.
constexpr Duration kPreferenceLifetime = 250ms;

// The phone wrote its certificate's identity in From, and the gateway must assert the same.
bool has_sender_identity(const sip::Message& request) {
  return sip::parse_name_address(request.get_value(sip::HeaderType::kAssertedIdentity)).uri ==
         sip::parse_name_address(request.get_value(sip::HeaderType::kFrom)).uri;
}

}  // namespace

class CoreReceiver::Thread {
 public:
  Thread(const GeneratorContext& context, ReceiptCallback on_receipts,
         ListenerCallback on_listener_message)
      : context_(context),
        shard_(context.shard),
        on_receipts_(std::move(on_receipts)),
        on_listener_message_(std::move(on_listener_message)),
        receipts_by_thread_(context.scenario.generator.phone_thread_count),
        shard_links_(shard_.get_count()) {
    loop_thread_.run_and_wait([&] {
      loop_.set_batch_interval(context.scenario.generator.batch_interval);
      flush_task_.emplace(loop_, [this] { flush_receipts(); });
      read_timer_.emplace(loop_, [this] { read_backlog(); });
    });
  }

  net::LoopThread& get_loop_thread() { return loop_thread_; }

  // The thread must have stopped.
  [[nodiscard]] std::uint64_t count_forwarding_failures() const {
    std::uint64_t count = 0;
    for (const auto& link : shard_links_) count += link ? link->get_failed_request_count() : 0;
    return count;
  }

  // Thread-safe.
  void adopt_connection(net::FileDescriptor socket, const IpAddress& source_ip) {
    loop_.post(
        [this, source_ip, socket = std::make_shared<net::FileDescriptor>(std::move(socket))] {
          const auto connection = connections_.emplace(connections_.end());
          connection->source_ip = source_ip;
          const auto handle_close = [this, connection](const Error&) {
            while (read_message(*connection)) {
            }
            std::erase(backlog_, &*connection);
            connections_.erase(connection);
          };
          connection->stream.emplace(
              loop_, std::move(*socket),
              net::TcpStreamCallbacks{
                  .on_data = [this,
                              connection](ByteView data) { return handle_data(*connection, data); },
                  .on_close = handle_close});
        });
  }

  // Thread-safe.
  void limit_rate(std::int64_t rate_per_s, Duration duration) {
    loop_.post([=, this] {
      read_limit_ = {rate_per_s, 1 + rate_per_s / 50};
      read_limit_end_ = net::read_monotonic_time() + duration;
    });
  }

 private:
  struct Connection {
    sip::StreamFramer framer{2 * kMaxMessageSize};
    std::optional<net::TcpStream> stream;
    IpAddress source_ip;
  };

  std::size_t handle_data(Connection& connection, ByteView data) {
    connection.framer.append_bytes(to_string_view(data));
    if (net::read_monotonic_time() >= read_limit_end_) {
      while (read_message(connection)) {
      }
    } else {
      connection.stream->set_read_paused(true);
      backlog_.push_back(&connection);
      if (!read_timer_->is_armed()) read_timer_->start_after(0s);
    }
    return data.size();
  }

  // Serves the connections in turn, like a core whose processes share a slow database.
  void read_backlog() {
    const MonotonicTime now = net::read_monotonic_time();
    while (!backlog_.empty()) {
      RateLimiter limiter = read_limiter_;
      if (now < read_limit_end_ && !limiter.try_acquire(now, read_limit_)) {
        return read_timer_->start_after(kLimitedReadInterval);
      }
      Connection* const connection = backlog_.front();
      backlog_.pop_front();
      if (read_message(*connection)) {
        read_limiter_ = limiter;
        backlog_.push_back(connection);
      } else {
        connection->stream->set_read_paused(false);
      }
    }
  }

  // Returns false if the connection has no complete frame.
  bool read_message(Connection& connection) {
    const std::optional<sip::Frame> frame = connection.framer.read_frame();
    if (frame && frame->type != sip::FrameType::kPing) {
      handle_message(connection, sip::parse_message(frame->text));
    }
    return frame.has_value();
  }

  void record_preference(const IpAddress& source_ip, const sip::Message& probe) {
    const sip::Header* const header = probe.find_header("Sigedge-Worker");
    const std::string parameters = header != nullptr ? ";" + std::string(header->value) : "";
    const auto port = sip::parse_decimal(sip::get_parameter_value(parameters, "port"));
    const std::vector<SocketAddress>& addresses = context_.gateway_addresses;
    const auto address = std::ranges::find(
        addresses, SocketAddress{source_ip, static_cast<std::uint16_t>(port.value_or(0))});
    if (address == addresses.end()) return;
    const std::string_view preferred = sip::get_parameter_value(parameters, "preferred");
    (*context_.gateway_preference_ends)[address - addresses.begin()] =
        preferred.empty()
            ? kNoDeadline
            : net::read_monotonic_time() + (preferred == "1" ? kPreferenceLifetime : 0s);
  }

  void handle_message(Connection& connection, const sip::Message& message) {
    if (context_.scenario.listener_phones &&
        find_message_tag(message.text).value_or(MessageTag()).lane_index ==
            MessageTag::kListenerLaneIndex) {
      on_listener_message_(message.text);
      if (message.is_valid() && message.is_request())
        connection.stream->write(answer_listener_request(message));
      return;
    }
    if (message.is_valid() && !message.is_request()) return;
    if (message.is_valid() && message.method == "OPTIONS") {
      record_preference(connection.source_ip, message);
      connection.stream->write(sip::make_response(message, {200, "OK"}, "core"));
      return;
    }
    Receipt receipt{verify_test_message(message), net::read_monotonic_time()};
    const std::size_t lane_count = shard_.get_count() * receipts_by_thread_.size();
    if (receipt.tag && (receipt.tag->lane_index >= lane_count || !has_sender_identity(message))) {
      receipt.tag.reset();
    }

    const std::size_t lane_index = receipt.tag ? receipt.tag->lane_index : shard_.index;
    if (lane_index % shard_.get_count() != shard_.index) {
      forward_request(lane_index % shard_.get_count(), message.text);
      return;
    }
    receipts_by_thread_[lane_index / shard_.get_count()].push_back(receipt);
    flush_task_->schedule();
  }

  void forward_request(std::size_t shard_index, std::string_view text) {
    std::optional<ShardLink>& link = shard_links_[shard_index];
    if (!link) {
      link.emplace(loop_, shard_.get_core_address().ip, shard_.core_addresses[shard_index],
                   kMaxForwardingDelay);
    }
    link->forward_request(text);
  }

  void flush_receipts() {
    for (std::size_t index = 0; index < receipts_by_thread_.size(); ++index) {
      if (receipts_by_thread_[index].empty()) continue;
      on_receipts_(index, std::exchange(receipts_by_thread_[index], {}));
    }
  }

  const GeneratorContext& context_;
  const ShardLayout& shard_;
  ReceiptCallback on_receipts_;
  ListenerCallback on_listener_message_;
  net::LoopThread loop_thread_{"load-core"};
  net::EventLoop& loop_ = loop_thread_.get_loop();
  std::vector<std::vector<Receipt>> receipts_by_thread_;
  std::optional<net::DeferredTask> flush_task_;
  std::list<Connection> connections_;
  RateLimit read_limit_;
  MonotonicTime read_limit_end_;
  RateLimiter read_limiter_;
  std::deque<Connection*> backlog_;  // The connections whose reading is paused.
  std::optional<net::Timer> read_timer_;
  std::vector<std::optional<ShardLink>> shard_links_;
};

CoreReceiver::CoreReceiver(const GeneratorContext& context, net::FileDescriptor listening_socket,
                           const ReceiptCallback& on_receipts,
                           const ListenerCallback& on_listener_message) {
  for (std::size_t index = 0; index < context.scenario.generator.core_thread_count; ++index) {
    threads_.push_back(std::make_unique<Thread>(context, on_receipts, on_listener_message));
  }
  const auto distribute_connection = [this](net::FileDescriptor socket,
                                            const SocketAddress& source) {
    threads_[accepted_count_++ % threads_.size()]->adopt_connection(std::move(socket), source.ip);
  };
  net::LoopThread& first_thread = threads_.front()->get_loop_thread();
  first_thread.run_and_wait([&] {
    listener_ = std::make_unique<net::TcpListener>(
        first_thread.get_loop(), std::move(listening_socket), distribute_connection);
  });
}

CoreReceiver::~CoreReceiver() { stop_threads(); }

void CoreReceiver::limit_rate(double rate_per_s, Duration duration) {
  const auto thread_rate = static_cast<std::int64_t>(std::ceil(rate_per_s / threads_.size()));
  for (const auto& thread : threads_) thread->limit_rate(thread_rate, duration);
}

void CoreReceiver::stop_threads() {
  for (const auto& thread : threads_) thread->get_loop_thread().stop();
}

std::uint64_t CoreReceiver::finish_run() {
  stop_threads();
  std::uint64_t failure_count = 0;
  for (const auto& thread : threads_) failure_count += thread->count_forwarding_failures();
  return failure_count;
}

}  // namespace sigedge::load
