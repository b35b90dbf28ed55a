#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <string>
#include <variant>

#include "gateway/core/call_pacer.h"
#include "gateway/relay/relay.h"
#include "protocol/overload_controller.h"
#include "sip/message/message.h"
#include "sip/message/stream_framer.h"
#include "sip/transaction/peer.h"

namespace sigedge::gateway {

// The effects of a RequestQueue. No method may call back into it.
class RequestQueueOutput {
 public:
  virtual ~RequestQueueOutput() = default;

  virtual void route_core_frame(const sip::Peer& source, const sip::Frame& frame) = 0;
  virtual void route_phone_message(const UplinkMessage& message) = 0;
  virtual void send_refusal(const sip::Peer& source, const sip::Message& request,
                            int admitted_percent) = 0;
  // The phone's next copy can be delivered.
  virtual void discard_phone_message(const MessageKey& key) = 0;
};

// The one queue of a gateway worker. The worker reads all of its input at once, so that
// acknowledgements and probes never wait. The new requests for which a batch has no time wait here,
// from phones and from the core alike, behind phones' other messages. A request is refused when it
// arrives, so its sender knows at once: a phone's by its proxy, which applies
// get_controller().get_level(). It performs no I/O and reads no clock.
class RequestQueue {
 public:
  // `output` must outlive the queue.
  explicit RequestQueue(RequestQueueOutput& output) : output_(output) {}

  void submit_core_request(MonotonicTime now, const sip::Peer& source, const sip::Frame& frame);
  void submit_phone_message(MonotonicTime now, const UplinkMessage& message);
  // Serves what the batch has time for. `has_unread_input` refers to the worker's sockets.
  void finish_batch(MonotonicTime now, bool has_unread_input);

  // As in QueueDelays. It applies from the next finish_batch().
  void set_link_delay(Duration delay) { link_delay_ = delay; }

  [[nodiscard]] bool is_empty() const {
    return established_.empty() && ordinary_.empty() && excess_.empty();
  }
  [[nodiscard]] const OverloadController& get_controller() const { return controller_; }

 private:
  struct CoreRequest {
    sip::Peer source;
    std::string text;
    std::uint64_t key = 0;
    std::uint32_t copy_count = 1;  // Of those that are neither forwarded nor refused.
  };
  struct PhoneRequest {
    UplinkMessage message;  // Its views are invalid.
    std::string identity;
    Bytes content;
  };
  struct Entry {
    std::variant<CoreRequest, PhoneRequest> request;
    IdentityHash identity{};
    std::size_t size = 0;
    MonotonicTime pushed_at;
    WorkClass work_class{};
  };
  using Entries = std::deque<Entry>;

  static constexpr std::size_t kMinBatchSize = 64;

  // Counts the message. Returns whether it needs no classification, because nothing waits.
  bool try_bypass_queue(MonotonicTime now);
  void count_core_request(std::string_view text);
  void refuse_core_request(const sip::Peer& source, const sip::Message& request);
  // Returns null if `entry` exceeds its identity's share of the memory.
  Entry* try_push_entry(Entry entry);
  void serve_entries(MonotonicTime now, Entries& entries, std::size_t max_served_count);
  void prefetch_entry(const Entry& entry) const;
  void forward_copies(CoreRequest& request);
  void update_controller(MonotonicTime now, bool has_unread_input, Duration paced_call_delay);

  RequestQueueOutput& output_;
  OverloadController controller_;
  WorkClassifier classifier_;
  ServiceTimeMeter meter_;
  // Of all messages, with the time of reading them. The end of a backlog has little to read, so
  // its history is longer.
  ServiceTimeMeter throughput_meter_{2s};
  CallPacer calls_;
  // In the order of service.
  Entries established_;  // Only from phones. They cause the core's.
  Entries ordinary_;
  std::size_t new_call_count_ = 0;  // In `ordinary_`.
  Entries excess_;
  // It holds what a worker forwards in 5 s.
  FairPool bytes_{{.capacity = std::size_t{512} << 20, .max_share = std::size_t{32} << 20}};
  absl::flat_hash_map<std::uint64_t, CoreRequest*> core_requests_by_key_;

  Duration link_delay_{};
  MonotonicTime finished_at_;                 // Of the previous batch.
  bool was_busy_ = false;                     // The previous batch left requests.
  MonotonicTime unread_since_ = kNoDeadline;  // Since when every batch has left input.
  MonotonicTime fenced_at_;                   // Phones' earlier requests must not be delivered.
  std::size_t batch_size_ = kMinBatchSize;    // How many queued requests a batch serves.
  MonotonicTime started_at_;                  // Of the current batch.
  // These four count the messages of the current batch.
  std::size_t submitted_count_ = 0;
  std::size_t pushed_count_ = 0;
  std::size_t served_count_ = 0;
  std::size_t urgent_count_ = 0;  // Those of the core that have overtaken the queue.
};

}  // namespace sigedge::gateway
