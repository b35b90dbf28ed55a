#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "base/fair_pool.h"
#include "base/flat_map.h"
#include "messaging/forgotten_messages.h"
#include "messaging/message_types.h"
#include "protocol/wire/frames.h"

namespace sigedge {

struct ReceiverLimits {
  std::size_t max_message_count = 0;  // Remembered until their deadlines.
  std::size_t max_reassembly_bytes = 0;
  std::size_t max_reassembly_bytes_per_peer = 0;  // Peers with one identity count as one.
  std::size_t max_sender_count = 0;               // See ForgottenMessages.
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
// remembers a message until its deadline, and ForgottenMessages keeps the guarantee if the cluster
// time then goes back. The fragments of all copies of a message fill one reassembly. Not
// thread-safe.
class MessageReceiver {
 public:
  // `limits` must outlive the receiver.
  explicit MessageReceiver(const ReceiverLimits& limits) : limits_(limits) {}

  // The memory for `fragment` counts against the share of `identity`.
  FragmentResult receive_fragment(ClusterTime now, const EndpointId& peer, ProxyId proxy_id,
                                  const FragmentFrame& fragment, std::string_view identity = {});
  [[nodiscard]] bool is_complete(const MessageKey& key) const;

  // From now on, copies of the message are acknowledged. Returns the latest two proxies that have
  // relayed it, through which the caller acknowledges it, or none if the message has expired.
  ProxyIdList confirm_delivery(const MessageKey& key, CoreNodeId core_node = {});
  // Forgets a complete message that the caller has discarded, so that a later copy completes it.
  void cancel_delivery(const MessageKey& key);

  void forget_expired(ClusterTime now);
  // The cluster time has stepped back to `now`: accepts the messages that are sent from now on.
  // Requires that no copy of a message that was dated by the previous time is still on its way.
  void handle_clock_correction(ClusterTime now) {
    forgotten_messages_.limit_common_deadline(now + timing::kSendTimeout);
  }

 private:
  using PeerMessageId = std::pair<EndpointId, MessageId>;

  struct CompleteMessage {
    ProxyId latest_proxy{};
    ProxyId previous_proxy{};  // Equals `latest_proxy` if only one has relayed the message.
    bool is_delivered = false;
    CoreNodeId core_node{};  // As in AckFrame.
  };
  struct Reassembly {
    Bytes content;
    std::uint8_t fragment_count = 0;
    std::uint64_t missing_fragments = 0;
    IdentityHash identity{};
  };
  // The messages whose deadlines are in one short interval. A bucket is freed as a whole, and is
  // small enough that its growth does not stall the caller.
  struct Bucket {
    FlatMap<PeerMessageId, CompleteMessage> complete_messages;
    std::map<PeerMessageId, Reassembly> reassemblies;
    std::vector<IdentityHash> charged_identities;  // One for each unit held in Pools::messages.
  };
  struct Pools {
    FairPool messages;
    FairPool reassembly_bytes;
  };

  FragmentResult reassemble_message(Bucket& bucket, const PeerMessageId& id,
                                    const FragmentFrame& fragment, std::string_view identity);
  bool try_count_message(Bucket& bucket, std::string_view identity);
  void release_memory(const Reassembly& reassembly);
  Pools& get_pools();

  const ReceiverLimits& limits_;
  std::map<ClusterTime, Bucket> buckets_;  // By the end of their interval.
  ForgottenMessages forgotten_messages_;
  std::size_t message_count_ = 0;
  std::unique_ptr<Pools> pools_;  // An idle receiver has none.
};

}  // namespace sigedge
