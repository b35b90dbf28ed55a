#pragma once

#include <optional>

#include "sip/transaction/peer.h"
#include "sip/transaction/transaction_sender.h"
#include "sip/transaction/transaction_table.h"

namespace sigedge::sip {

// Where a phone's request is sent.
struct NextHop {
  Peer peer;
  // Changes whenever a connection to `peer` is lost, and with it any request that the peer had not
  // read, and any response.
  std::uint32_t connection_generation = 0;

  friend bool operator==(const NextHop&, const NextHop&) = default;
};

// How far one copy of a phone's request has got towards the core.
enum class RequestProgress : std::uint8_t { kQueued, kDelivered, kUnconfirmed, kNotSent };

// What to do with a phone's request.
enum class Reception : std::uint8_t {
  kForward,
  kAbsorb,  // The core has it already, or the gateway has answered it.
  kDefer,   // Leave it unacknowledged, because an earlier copy is still queued (P5).
};

// A response of the gateway itself.
struct LocalResponse {
  Status status;
  std::string_view reason;  // For make_reason_header().
};

// The first response to a forwarded request, which shows that the core has read it.
struct FirstResponse {
  TransactionKey call;
  TransactionKey transaction;
  IdentityHash identity{};
  Duration response_time{};
};

struct ForwardedRequest {
  SocketAddress node;          // Of the latest copy.
  MonotonicTime requested_at;  // Of the first copy.
  bool has_response = false;
};

// Executing one of these twice, even on two nodes, has the effect of executing it once.
inline bool is_idempotent_method(std::string_view method) {
  return method == "BYE" || method == "REGISTER" || method == "OPTIONS";
}

class GatewayTransactionOutput : public FlowOutput {
 public:
  // Must not call the GatewayTransactions.
  virtual void report_response(const FirstResponse& response) = 0;
};

struct GatewayTransactionStatistics {
  std::uint64_t absorbed_count = 0;
  std::uint64_t overflow_count = 0;  // Requests that got no record for lack of memory.
};

// A gateway's part of SIP's transaction rules (RFC 3261 section 17). A request and its response may
// pass different gateways, so it runs no timers: it only remembers what it has sent, to decide
// whether the next hop needs a copy. It works on messages in the form that they have on the flow,
// and routes none. It performs no I/O and reads no clock. Not thread-safe.
class GatewayTransactions {
 public:
  // `output` must outlive it.
  explicit GatewayTransactions(GatewayTransactionOutput& output);

  // Sends a well-formed message on the flow of `endpoint`.
  void send_message(MonotonicTime now, const EndpointId& endpoint, Bytes content,
                    const std::optional<RecipientCells>& cells = {});
  // `message` is the parsed `content`.
  void send_message(MonotonicTime now, const EndpointId& endpoint, const Message& message,
                    Bytes content, const std::optional<RecipientCells>& cells);
  // Starts to load what receive_request() needs into the cache.
  void prefetch_request(const TransactionKey& key, IdentityHash identity) {
    requests_.prefetch_record(key, identity);
  }
  // As in TransactionSender.
  std::optional<UndeliveredMessage> complete_send(MonotonicTime now, const TransactionKey& key,
                                                  std::optional<SendOutcome> outcome,
                                                  Bytes content) {
    return sender_.complete_send(now, key, outcome, std::move(content));
  }

  // Takes a well-formed request from a flow that the proxy rules would forward to `next_hop`.
  // With a `retry_delay`, it answers a new request with 503 instead.
  Reception receive_request(MonotonicTime now, const EndpointId& endpoint, const Message& request,
                            const NextHop& next_hop, IdentityHash identity,
                            std::optional<std::chrono::seconds> retry_delay = {});
  // `count` further nodes got a copy of the forwarded `cancel`. The phone then gets 481
  // only if all nodes answer so.
  void record_cancel_copies(const EndpointId& endpoint, const Message& cancel, std::size_t count);
  // Returns the peer that has the transaction of `request`, if no other may get it.
  std::optional<Peer> find_transaction_peer(const EndpointId& endpoint, const Message& request);
  std::optional<ForwardedRequest> find_earlier_copy(const EndpointId& endpoint,
                                                    const Message& request);
  // Returns nothing unless the request's latest copy was delivered, and it has neither a response
  // nor a CANCEL.
  std::optional<SocketAddress> find_node_of_unanswered_request(const TransactionKey& key);
  // The gateway itself has sent a copy, whose outcome it does not learn.
  void record_resend(const TransactionKey& key, const NextHop& next_hop);
  bool has_invite(const EndpointId& endpoint, const Message& message);
  bool has_invite_changed_node(const EndpointId& endpoint, const Message& message);
  // Another worker has forwarded a response to the request with `key`.
  void record_shared_response(const TransactionKey& key, std::uint16_t status_code);
  // Returns whether a phone may still repeat a request for lack of a final response. Takes linear
  // time.
  [[nodiscard]] bool has_unanswered_request(MonotonicTime now) const;
  // Call it for each forwarded request, whose key has the requester Side::kFlow. Returns whether
  // any copy may have reached the core through this gateway.
  bool record_progress(const TransactionKey& key, RequestProgress progress);

  void handle_timeout(MonotonicTime now) { requests_.remove_expired_records(now); }
  // Any other call may change the result.
  [[nodiscard]] MonotonicTime get_next_deadline() const { return requests_.get_next_deadline(); }
  [[nodiscard]] const GatewayTransactionStatistics& get_statistics() const { return statistics_; }

 private:
  struct PhoneRequest {
    MonotonicTime requested_at;
    NextHop next_hop;
    std::uint16_t status_code = 0;  // Of the latest response; 0 before the first.
    RequestProgress progress = RequestProgress::kQueued;  // Of the latest copy.
    bool may_have_arrived = false;                        // Of any copy.
    bool has_changed_node = false;
    bool has_cancel_copies = false;            // Of an INVITE.
    bool is_cancelled = false;                 // The same.
    std::uint16_t surplus_response_count = 0;  // That the copies of a CANCEL will get.
    std::uint16_t retry_delay_s = 0;           // Of the rejection.
    const LocalResponse* rejection = nullptr;
  };
  using Record = TransactionTable<PhoneRequest>::Record;

  Record* find_request(const EndpointId& endpoint, const Message& message, std::string_view method);
  bool absorb_surplus_response(const EndpointId& endpoint, const Message& response);
  void record_response(MonotonicTime now, const EndpointId& endpoint, const Message& response);
  Reception select_reception(MonotonicTime now, const EndpointId& endpoint, const Message& request,
                             const NextHop& next_hop, IdentityHash identity,
                             std::optional<std::chrono::seconds> retry_delay);
  static Reception receive_copy(MonotonicTime now, const Message& request, const NextHop& next_hop,
                                Record& record);
  Reception reject_request(MonotonicTime now, const TransactionKey& key, const Message& request,
                           const LocalResponse& rejection, std::uint16_t retry_delay_s);

  GatewayTransactionOutput& output_;
  TransactionSender sender_;
  TransactionTable<PhoneRequest> requests_;
  GatewayTransactionStatistics statistics_;
};

}  // namespace sigedge::sip
