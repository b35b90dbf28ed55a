#pragma once

#include <absl/container/flat_hash_map.h>

#include "protocol/wire/frames.h"
#include "sip/message/request_priority.h"
#include "sip/phone/agent_transactions.h"
#include "sip/phone/call_isolator.h"
#include "sip/phone/private_calls.h"
#include "sip/phone/request_filter.h"

namespace sigedge::listener {

// Names one connection within a worker. Never 0, and never reused.
using ConnectionId = std::uint64_t;

// No method may call back into the session.
class SessionOutput {
 public:
  virtual ~SessionOutput() = default;

  // Returns the message number for complete_send(), or nothing if `message` was refused.
  virtual std::optional<std::uint64_t> send_to_gateway(const EndpointId& endpoint, Bytes message,
                                                       const SendOptions& options) = 0;
  // `requester` is the connection on which the request of a response arrived, or 0.
  virtual void send_to_client(const EndpointId& endpoint, ConnectionId requester,
                              std::string_view message) = 0;
};

// The transactions and anonymous calls of one endpoint: for a client of a listener, it does what an
// agent and its library do for a phone. An idle endpoint has none. It works on messages in the form
// that they have on a trunk, performs no I/O and reads no clock.
class EndpointSession final : private sip::AgentTransactionOutput {
 public:
  // The client's unanswered requests count against `request_bytes`. All references must outlive the
  // session.
  EndpointSession(const EndpointId& endpoint, RandomSource& random, FairPool& request_bytes,
                  SessionOutput& output);
  ~EndpointSession() override;

  // Takes a well-formed message. Returns false, and discards it, for a request beyond the share of
  // `identity`.
  [[nodiscard]] bool send_message(MonotonicTime now, ConnectionId connection, IdentityHash identity,
                                  Bytes content);
  // `core_node` is that of the acknowledgement.
  void complete_send(MonotonicTime now, std::uint64_t message_number, SendOutcome outcome,
                     CoreNodeId core_node);
  [[nodiscard]] bool can_accept_message(MonotonicTime now, ByteView content) {
    return request_filter_.can_accept_message(now, to_string_view(content));
  }
  void receive_message(MonotonicTime now, ByteView content);
  [[nodiscard]] bool has_matching_invite(const sip::Message& request) {
    return transactions_.has_matching_invite(request);
  }

  void handle_timeout(MonotonicTime now);
  // Any other call may change the results of these.
  [[nodiscard]] MonotonicTime get_next_deadline() const;
  // Whether no transaction needs the session.
  [[nodiscard]] bool is_idle() const;
  // Whether the client has made an anonymous call, which needs the session for all its duration.
  [[nodiscard]] bool has_private_call() const { return has_private_call_; }
  // Returns the connections that wait for a response.
  [[nodiscard]] std::vector<ConnectionId> list_requesters() const;

 private:
  struct OpenRequest {
    ConnectionId connection = 0;
    IdentityHash identity{};
    std::size_t size = 0;
    MonotonicTime expires_at;
    CoreNodeId core_node{};  // That has acknowledged a copy, and must get all later ones.
  };

  std::optional<std::uint64_t> send_on_flow(Bytes content) override;
  void send_to_phone(ByteView content) override;

  void deliver_message(const sip::Message& message);
  void send_local_response(ByteView response);
  void extend_lifetime(const sip::Message& message);

  EndpointId endpoint_;
  FairPool& request_bytes_;
  SessionOutput& output_;
  sip::AgentTransactions transactions_{*this};
  sip::RequestFilter request_filter_;
  sip::RefusableRequests refusable_requests_;
  sip::CallIsolator call_isolator_;
  std::optional<sip::PrivateCalls> private_calls_;
  absl::flat_hash_map<sip::RequestKey, OpenRequest> open_requests_;
  // By message number. It has the key of each request.
  absl::flat_hash_map<std::uint64_t, std::optional<sip::RequestKey>> pending_sends_;
  MonotonicTime now_;
  MonotonicTime needed_until_;  // For the copies of a request, or of a response to an INVITE.
  MonotonicTime next_sweep_at_;
  bool has_private_call_ = false;
};

}  // namespace sigedge::listener
