#pragma once

#include "load/generator/generator_context.h"
#include "load/traffic/test_message.h"
#include "net/tcp.h"

namespace sigedge::load {

// A request that reached the simulated core.
struct Receipt {
  std::optional<MessageTag> tag;  // Empty if the request is not an unaltered test message.
  MonotonicTime received_at;
};

// The receiving half of the simulated core: it accepts the gateways' connections and verifies
// their requests. A request of another shard's phone is forwarded to that shard's core, so that
// each message is sent, timed and judged on one clock.
class CoreReceiver {
 public:
  // Invoked on the receiver's threads.
  using ReceiptCallback = std::function<void(std::size_t thread_index, std::vector<Receipt>)>;
  // The same, for a message of a listener's phone. The receiver answers it if it is a request.
  using ListenerCallback = std::function<void(std::string_view text)>;

  // `context` must outlive the receiver.
  CoreReceiver(const GeneratorContext& context, net::FileDescriptor listening_socket,
               const ReceiptCallback& on_receipts, const ListenerCallback& on_listener_message);
  ~CoreReceiver();

  // Reads at most `rate_per_s` messages per second for `duration`.
  void limit_rate(double rate_per_s, Duration duration);
  // Stops receiving. Returns how many requests the links to other shards lost or delayed too long.
  std::uint64_t finish_run();

 private:
  class Thread;

  void stop_threads();

  std::vector<std::unique_ptr<Thread>> threads_;
  std::unique_ptr<net::TcpListener> listener_;
  std::size_t accepted_count_ = 0;
};

}  // namespace sigedge::load
