#include "load/core_receiver.h"

#include <list>

#include "checker/message_ledger.h"
#include "load/shard_link.h"
#include "load/sip_connection.h"
#include "net/loop_thread.h"

namespace sigedge::load {
namespace {

// Beyond this, a request that a gateway delivered just before its deadline is judged as lost.
constexpr Duration kMaxForwardingDelay = checker::MessageLedger::kRetention - kSendTimeout;

// The phone wrote its certificate's identity in From, and the gateway must assert the same.
bool has_sender_identity(const sip::Message& request) {
  return sip::parse_name_address(request.get_value(sip::HeaderType::kAssertedIdentity)).uri ==
         sip::parse_name_address(request.get_value(sip::HeaderType::kFrom)).uri;
}

}  // namespace

class CoreReceiver::Thread {
 public:
  Thread(const GeneratorContext& context, ReceiptCallback on_receipts)
      : shard_(context.shard),
        on_receipts_(std::move(on_receipts)),
        receipts_by_thread_(context.scenario.generator.phone_thread_count),
        shard_links_(shard_.get_count()) {
    loop_thread_.run_and_wait([&] {
      loop_.set_batch_interval(context.scenario.generator.batch_interval);
      flush_task_.emplace(loop_, [this] { flush_receipts(); });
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
  void adopt_connection(net::FileDescriptor socket) {
    loop_.post([this, socket = std::make_shared<net::FileDescriptor>(std::move(socket))] {
      const auto stream = accepted_streams_.emplace(accepted_streams_.end());
      stream->emplace(
          loop_, std::move(*socket),
          net::TcpStreamCallbacks{
              .on_data = make_sip_reader(std::bind_front(&Thread::handle_message, this)),
              .on_close = [this, stream](const Error&) { accepted_streams_.erase(stream); }});
    });
  }

 private:
  void handle_message(const sip::Message& message) {
    if (message.is_valid() && !message.is_request()) return;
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

  const ShardLayout& shard_;
  ReceiptCallback on_receipts_;
  net::LoopThread loop_thread_{"load-core"};
  net::EventLoop& loop_ = loop_thread_.get_loop();
  std::vector<std::vector<Receipt>> receipts_by_thread_;
  std::optional<net::DeferredTask> flush_task_;
  std::list<std::optional<net::TcpStream>> accepted_streams_;
  std::vector<std::optional<ShardLink>> shard_links_;
};

CoreReceiver::CoreReceiver(const GeneratorContext& context, net::FileDescriptor listening_socket,
                           const ReceiptCallback& on_receipts)
    : shard_index_(context.shard.index) {
  for (std::size_t index = 0; index < context.scenario.generator.core_thread_count; ++index) {
    threads_.push_back(std::make_unique<Thread>(context, on_receipts));
  }
  const auto distribute_connection = [this](net::FileDescriptor socket, const SocketAddress&) {
    threads_[accepted_count_++ % threads_.size()]->adopt_connection(std::move(socket));
  };
  net::LoopThread& first_thread = threads_.front()->get_loop_thread();
  first_thread.run_and_wait([&] {
    listener_ = std::make_unique<net::TcpListener>(
        first_thread.get_loop(), std::move(listening_socket), distribute_connection);
  });
}

CoreReceiver::~CoreReceiver() { stop_threads(); }

void CoreReceiver::stop_threads() {
  for (const auto& thread : threads_) thread->get_loop_thread().stop();
}

Result<> CoreReceiver::finish_run() {
  stop_threads();
  std::uint64_t failure_count = 0;
  for (const auto& thread : threads_) failure_count += thread->count_forwarding_failures();
  if (failure_count == 0) return {};
  return make_error(
      "the links from shard {} to other shards lost {} delivered requests or delayed them by over "
      "{} s, expected none",
      shard_index_, failure_count, kMaxForwardingDelay / 1s);
}

}  // namespace sigedge::load
