#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <vector>

#include "base/fair_pool.h"
#include "sip/peer.h"
#include "sip/transaction_messages.h"

namespace sigedge::sip {

// Where a message from the flow is sent.
struct NextHop {
  Peer peer;
  // Changes whenever a connection to `peer` is lost, and with it any response that it carried.
  std::uint32_t connection_generation = 0;

  friend bool operator==(const NextHop&, const NextHop&) = default;
};

// How far a request from the flow has got towards the peer.
enum class RequestProgress : std::uint8_t { kQueued, kDelivered, kUnconfirmed, kNotSent };

struct TransactionRecord {
  // What only an agent keeps.
  struct Messages {
    Bytes latest_response;
    Bytes merged_request;  // A copy with another branch, which awaits the final response.
  };

  MonotonicTime expires_at;
  IdentityHash identity{};
  NextHop next_hop;
  std::uint16_t status_code = 0;  // Of the latest response; 0 before the first.
  RequestProgress progress = RequestProgress::kQueued;  // Of the latest copy.
  bool may_have_arrived = false;                        // Of any copy.
  bool is_answered_locally = false;
  bool is_response_watched = false;
  std::uint64_t original_hash = 0;  // In the record of a merge key: that of the first copy's key.
  std::unique_ptr<Messages> messages;

  [[nodiscard]] bool has_final_response() const { return status_code >= 200; }
};

// The recent transactions. Each identity has a share of its memory.
class TransactionTable {
 public:
  // Segments grow and are swept one at a time, so that a large table does not stall its thread.
  TransactionTable(ShareLimits byte_limits, std::size_t segment_count)
      : memory_(byte_limits), segments_(segment_count) {}

  // A result is valid until a record is added or removed.
  TransactionRecord* find_record(const TransactionKey& key);
  // Replaces any record of `key`. Returns nullptr if the identity's share is exhausted.
  TransactionRecord* add_record(MonotonicTime now, const TransactionKey& key, IdentityHash identity,
                                Duration lifetime);
  void remove_record(const TransactionKey& key);
  // Replaces record.messages->*field. Returns false, and clears it, if the share is exhausted.
  bool store_message(TransactionRecord& record, Bytes TransactionRecord::Messages::*field,
                     std::string_view message);

  void remove_expired_records(MonotonicTime now);
  [[nodiscard]] MonotonicTime get_next_deadline() const { return next_sweep_at_; }

 private:
  using Segment = absl::flat_hash_map<TransactionKey, TransactionRecord>;

  Segment& get_segment(const TransactionKey& key) { return segments_[key.hash % segments_.size()]; }
  void release_memory(const TransactionRecord& record);

  FairPool memory_;
  std::vector<Segment> segments_;
  std::size_t sweep_count_ = 0;
  MonotonicTime next_sweep_at_ = kNoDeadline;
};

}  // namespace sigedge::sip
