#pragma once

#include <optional>

#include "sip/transaction_sender.h"
#include "sip/transaction_table.h"
#include "sip/transaction_timers.h"

namespace sigedge::sip {

// An agent sees every message of its phone, so it also runs the timers and replays responses. A
// gateway cannot, because a request and its response may pass different gateways.
enum class TransactionRole : std::uint8_t { kAgent, kGateway };

// What to do with a message from the flow.
enum class Reception : std::uint8_t {
  kForward,
  kAbsorb,  // The peer has it already, or the layer has answered it.
  kDefer,   // At a gateway: leave it unacknowledged, since no copy is known to have arrived (P5).
};

struct TransactionStatistics {
  std::uint64_t retransmission_count = 0;  // By the layer's timers.
  std::uint64_t absorbed_count = 0;        // Messages from the flow.
  std::uint64_t overflow_count = 0;        // State that was not kept for lack of memory.
};

// SIP's transaction rules (RFC 3261 section 17) between a flow and a peer on UDP or TCP. It lets
// each request execute once and end with a final response, whichever hops are reliable. It works on
// messages in the form that they have on the flow, and routes none: without its state, a message
// passes as through a stateless proxy. It performs no I/O and reads no clock. Not thread-safe.
class TransactionLayer {
 public:
  // `output` must outlive the layer.
  TransactionLayer(TransactionRole role, TransactionOutput& output);

  // Sends a well-formed message on the flow of `endpoint`, which may be any constant in an agent.
  // `source_transport` is the one on which it came from the peer; kUdp for a locally made response.
  void send_message(MonotonicTime now, const EndpointId& endpoint, Transport source_transport,
                    Bytes content);
  // `outcome` is empty if the flow refused the message. Returns the message if it has failed for
  // good. A gateway then answers a request; an agent leaves that to the layer's timers.
  std::optional<UndeliveredMessage> complete_send(MonotonicTime now, const TransactionKey& key,
                                                  std::optional<SendOutcome> outcome);

  // Takes a well-formed message from the flow that the proxy rules would forward to `next_hop`.
  Reception receive_message(MonotonicTime now, const EndpointId& endpoint, const Message& message,
                            const NextHop& next_hop, IdentityHash identity = {});
  // For a gateway. Returns the peer that has the transaction of `request`, if no other may get it.
  std::optional<Peer> find_transaction_peer(const EndpointId& endpoint, const Message& request);
  // A gateway calls it for each forwarded request, whose key has the requester Side::kFlow.
  void record_progress(const TransactionKey& key, RequestProgress progress);
  // Asks for report_response() of a forwarded request.
  void watch_response(const TransactionKey& key);

  void handle_timeout(MonotonicTime now);
  // Any other call may change the result.
  [[nodiscard]] MonotonicTime get_next_deadline() const;
  [[nodiscard]] const TransactionStatistics& get_statistics() const { return statistics_; }

 private:
  // These two return whether to send the message on the flow.
  bool admit_peer_request(MonotonicTime now, const EndpointId& endpoint, const Message& request,
                          Transport source_transport);
  bool admit_peer_response(MonotonicTime now, const EndpointId& endpoint, const Message& response,
                           Transport source_transport);

  Reception receive_request(MonotonicTime now, const EndpointId& endpoint, const Message& request,
                            const NextHop& next_hop, IdentityHash identity);
  Reception receive_repeated_request(MonotonicTime now, const EndpointId& endpoint,
                                     const Message& request, const NextHop& next_hop,
                                     TransactionRecord& record);
  // Returns whether `request` is a copy, with another branch, of one that the phone has.
  bool absorb_merged_request(MonotonicTime now, const TransactionKey& key, const Message& request);

  // These two serve both directions, and return whether to forward the message.
  bool admit_ack(const EndpointId& endpoint, const Message& ack, Side requester);
  bool admit_response(MonotonicTime now, const EndpointId& endpoint, const Message& response,
                      Side requester, bool needs_retransmission);

  void start_timers(MonotonicTime now, const TransactionKey& key, const Message& message,
                    TransactionTimers::Schedule schedule);
  void handle_expiration(MonotonicTime now, const TransactionTimers::Expiration& expiration);
  void answer_request(MonotonicTime now, const TransactionKey& key, const Message& request,
                      Side requester, Status status, std::string_view reason);
  void transmit_message(MonotonicTime now, const EndpointId& endpoint, Side destination,
                        Bytes content);

  const bool is_agent_;
  TransactionOutput& output_;
  TransactionSender sender_;
  TransactionTable table_;
  TransactionTimers timers_;
  TransactionStatistics statistics_;
};

}  // namespace sigedge::sip
