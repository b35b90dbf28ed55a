#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "base/fair_pool.h"
#include "messaging/message_types.h"
#include "protocol/timing.h"
#include "sip/tokens/token_cells.h"
#include "sip/transaction/transaction_messages.h"

namespace sigedge::sip {

// An INVITE outlasts a takeover. A core takes a longer silence after the gateway's 100 for the
// gateway's failure.
inline constexpr Duration kInviteSendTimeout = timing::kMaxTakeoverDelay + 1s;

struct FlowMessage {
  TransactionKey key;  // For complete_send(). key.endpoint selects the flow.
  Bytes content;
  // An agent ignores these five.
  Duration timeout = timing::kSendTimeout;
  bool fails_fast = false;   // The core would rather try another gateway than wait for this one.
  bool awaits_flow = false;  // As in SendOptions.
  MessagePriority priority{};
  std::optional<RecipientCells> cells;  // Absent in a gateway's answer to a phone.
};

class FlowOutput {
 public:
  virtual ~FlowOutput() = default;

  // Returns false if the flow refused the message. Otherwise complete_send() must follow later.
  // Must not call the sender.
  virtual bool send_on_flow(FlowMessage message) = 0;
};

struct UndeliveredMessage {
  Bytes content;
  std::optional<SendOutcome> outcome;  // Empty if the flow refused the message.
  std::uint32_t copy_count = 1;  // Includes the copies that were absorbed while it was pending.
};

// Keeps at most one copy of a message on its flow, because the flow retransmits by itself. It
// resubmits what ends a transaction or a call, so that an outage longer than the flow's timeout
// leaves no phone ringing, and it keeps a CANCEL from overtaking its INVITE. Only the flow keeps a
// pending message's content, so the flow's limits bound the memory.
class TransactionSender {
 public:
  explicit TransactionSender(FlowOutput& output) : output_(output) {}

  // `message` is the parsed `content`.
  void send_message(MonotonicTime now, const EndpointId& endpoint, const Message& message,
                    Bytes content, const std::optional<RecipientCells>& cells = {});
  // `content` is that of the FlowMessage, and `outcome` is empty if the flow refused it. Returns
  // the message if it was not acknowledged and is not resubmitted.
  std::optional<UndeliveredMessage> complete_send(MonotonicTime now, const TransactionKey& key,
                                                  std::optional<SendOutcome> outcome,
                                                  Bytes content);

 private:
  struct Send {
    MonotonicTime resubmit_until;
    bool fails_fast = false;  // Of the pending FlowMessage.
    bool has_timed_out = false;
    std::optional<RecipientCells> cells;
    std::uint32_t copy_count = 0;
    Bytes waiting_cancel;  // Of an INVITE.
  };

  FlowOutput& output_;
  absl::flat_hash_map<TransactionKey, Send> sends_;
  FairPool waiting_cancel_bytes_{{.capacity = std::size_t{16} << 20}};  // Shared by endpoint.
};

}  // namespace sigedge::sip
