#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <optional>

#include "messaging/message_types.h"
#include "protocol/frames.h"

namespace sigedge {

struct ReceiverLimits {
  std::size_t max_message_count = 0;  // Remembered until their deadlines.
  std::size_t max_reassembly_bytes = 0;
  std::size_t max_reassembly_bytes_per_peer = 0;
};

struct FragmentResult {
  enum class Status : std::uint8_t {
    kRejected,    // Expired, inconsistent with earlier fragments, or over a limit.
    kIncomplete,  // Other fragments are missing.
    kComplete,    // The caller delivers get_message(), and then calls confirm_delivery().
    kDuplicate,   // The message was already complete.
  };

  Status status = Status::kRejected;
  std::optional<AckFrame> ack;  // To return through the proxy that relayed the fragment.
  ByteView single_fragment;
  Bytes reassembled;

  [[nodiscard]] ByteView get_message() const {
    return reassembled.empty() ? single_fragment : ByteView(reassembled);
  }
};

// Reassembles messages and completes each at most once, however late a copy arrives (I8). It
// remembers a message until its deadline, and rejects every deadline up to the latest that it has
// forgotten, so that the guarantee survives a cluster time that goes back. Not thread-safe.
class MessageReceiver {
 public:
  // `limits` must outlive the receiver.
  explicit MessageReceiver(const ReceiverLimits& limits) : limits_(limits) {}

  FragmentResult receive_fragment(ClusterTime now, const EndpointId& peer, ProxyId proxy_id,
                                  const FragmentFrame& fragment);

  // From now on, copies of the message are acknowledged. Returns the proxy that relayed the latest
  // copy, through which the caller acknowledges it, or nothing if the message has expired.
  std::optional<ProxyId> confirm_delivery(const MessageKey& key);
  // Forgets a complete message that the caller has discarded, so that a later copy completes it.
  void cancel_delivery(const MessageKey& key);

  void forget_expired(ClusterTime now);
  // Starts to load the entry of `key` into the cache.
  void prefetch_entry(const MessageKey& key) const;

 private:
  using PeerMessageId = std::pair<EndpointId, MessageId>;

  struct CompleteMessage {
    ProxyId latest_proxy{};
    bool is_delivered = false;
  };
  struct Reassembly {
    Bytes content;
    std::uint8_t fragment_count = 0;
    std::uint64_t missing_fragments = 0;
  };
  // The messages whose deadlines are in one short interval. A bucket is freed as a whole, and is
  // small enough that its growth does not stall the caller.
  struct Bucket {
    absl::flat_hash_map<PeerMessageId, CompleteMessage> complete_messages;
    std::map<PeerMessageId, Reassembly> reassemblies;
  };

  FragmentResult reassemble_message(Bucket& bucket, const PeerMessageId& id,
                                    const FragmentFrame& fragment);
  bool reserve_memory(const EndpointId& peer, std::size_t fragment_count);
  void release_memory(const EndpointId& peer, std::size_t fragment_count);

  const ReceiverLimits& limits_;
  std::map<ClusterTime, Bucket> buckets_;  // By the end of their interval.
  ClusterTime forgotten_until_;
  std::size_t message_count_ = 0;
  std::size_t reassembly_bytes_ = 0;
  absl::flat_hash_map<EndpointId, std::size_t> reassembly_bytes_by_peer_;
};

}  // namespace sigedge
