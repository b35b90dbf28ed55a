#pragma once

#include <absl/container/flat_hash_set.h>

#include <optional>

#include "protocol/transport.h"
#include "sip/transaction/transaction_sender.h"
#include "sip/transaction/transaction_table.h"
#include "sip/transaction/transaction_timers.h"

namespace sigedge::sip {

class AgentTransactionOutput {
 public:
  virtual ~AgentTransactionOutput() = default;

  // Returns the message number for complete_send(), or nothing if the flow refused `message`. Must
  // not call the AgentTransactions.
  virtual std::optional<std::uint64_t> send_on_flow(Bytes message) = 0;
  // Routes and sends `message` as if it had come from the flow, without receive_message(). May call
  // the AgentTransactions.
  virtual void send_to_phone(ByteView message) = 0;
};

struct AgentTransactionStatistics {
  std::uint64_t retransmission_count = 0;  // By its timers.
  std::uint64_t overflow_count = 0;        // State that was not kept for lack of memory.
};

// An agent's part of SIP's transaction rules (RFC 3261 section 17). It sees every message of its
// phone, so it runs the timers that end each request with a final response, whichever hops are
// reliable. Requests from the flow must have passed a RequestFilter. It works on messages in the
// form that they have on the flow, and routes none. It performs no I/O and reads no clock. Not
// thread-safe.
class AgentTransactions final : private FlowOutput {
 public:
  // `output` must outlive it.
  explicit AgentTransactions(AgentTransactionOutput& output);

  // Sends a well-formed message on the flow. `source_transport` is the one on which it came from
  // the phone; kUdp for a locally made response.
  void send_message(MonotonicTime now, Transport source_transport, Bytes content);
  // Ignores an unknown `message_number`.
  void complete_send(MonotonicTime now, std::uint64_t message_number, SendOutcome outcome);
  // Returns whether to forward a well-formed message from the flow to a phone on `phone_transport`.
  bool receive_message(MonotonicTime now, const Message& message, Transport phone_transport);
  // Whether the phone's CANCEL or ACK has the branch of one of its recent INVITEs.
  [[nodiscard]] bool has_matching_invite(const Message& request);
  // A TCP connection with the phone has ended, perhaps with unread messages.
  void handle_connection_close(MonotonicTime now);

  void handle_timeout(MonotonicTime now);
  // Any other call may change the result.
  [[nodiscard]] MonotonicTime get_next_deadline() const;
  [[nodiscard]] const AgentTransactionStatistics& get_statistics() const { return statistics_; }

 private:
  struct Transaction {
    std::uint16_t status_code = 0;  // Of the latest response; 0 before the first.
    bool is_answered_locally = false;
    Bytes latest_response;  // Only for a request of the phone.
  };
  using Record = TransactionTable<Transaction>::Record;

  bool send_on_flow(FlowMessage message) override;

  // These three return whether to forward the message.
  bool admit_phone_request(MonotonicTime now, const Message& request, Transport source_transport);
  bool admit_ack(const Message& ack, Side requester);
  bool admit_response(MonotonicTime now, const Message& response, Side requester,
                      bool needs_retransmission);

  void start_transaction(MonotonicTime now, const TransactionKey& key, const Message& request,
                         TransactionTimers::Schedule schedule);
  void store_response(Record& record, const Message& response);
  void handle_expiration(MonotonicTime now, const TransactionTimers::Expiration& expiration);
  void transmit_message(MonotonicTime now, Side destination, Bytes content);

  AgentTransactionOutput& output_;
  TransactionSender sender_{*this};
  absl::flat_hash_map<std::uint64_t, FlowMessage> pending_messages_;  // By message number.
  TransactionTable<Transaction> table_;
  // Pushed INVITEs without a response. Their failed delivery is repeated instead of answered.
  absl::flat_hash_set<TransactionKey> pushed_invite_keys_;
  TransactionTimers timers_;
  AgentTransactionStatistics statistics_;
};

}  // namespace sigedge::sip
