#pragma once

#include <absl/functional/function_ref.h>

#include <deque>

#include "trunk/multiplexing.h"
#include "trunk/shared_connection.h"

namespace sigedge::trunk {

// The messages that wait for one connection's socket. It keeps the queued byte counts and the send
// delay of its SharedConnection. It performs no I/O and reads no clock.
class SendQueue {
 public:
  explicit SendQueue(SharedConnection& shared) : shared_(shared) {}

  // Returns false if the outbox was empty.
  bool take_outbox(MonotonicTime now);
  [[nodiscard]] bool is_empty() const { return unsent_.empty(); }
  // Returns when to write, unless is_empty(). A few phones' acknowledgements wait for other
  // messages, so that they need no segment of their own (journal/1462-batches-and-segments.md).
  [[nodiscard]] MonotonicTime get_write_time() const { return write_time_; }
  // Removes the messages of the oldest take_outbox().
  void write_batch(MonotonicTime now, absl::FunctionRef<void(const EnvelopeBatch::Entry&)> write);
  // Drops the frames that have waited for timing::kMaxTrunkSendDelay, and returns their number.
  // Other messages are never dropped. Call it periodically.
  std::size_t remove_expired(MonotonicTime now);

 private:
  struct Batch {
    MonotonicTime time;
    Bytes entries;
  };

  void release_bytes(const Envelope& envelope);

  SharedConnection& shared_;
  MonotonicTime write_time_;
  std::size_t waiting_size_ = 0;   // Since the queue was last empty.
  std::deque<Batch> unsent_;       // With the time of take_outbox().
  std::size_t expired_count_ = 0;  // The first batches of `unsent_`, which have no frames left.
  // Written into a slow link, with the expected time of arrival. They still count as queued.
  std::deque<Batch> in_transit_;
};

}  // namespace sigedge::trunk
