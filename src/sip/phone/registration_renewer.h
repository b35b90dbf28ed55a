#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/time.h"
#include "sip/transaction/request_key.h"

namespace sigedge::sip {

// How to find the bindings that an earlier process of this endpoint has registered.
struct BindingQuery {
  std::string address_of_record;
  std::function<bool(const Uri& contact)> is_own_contact;
};

// Registers an application's bindings again on each new flow. A binding's Path depends on the
// cluster key, the certificate and the creation time of the flow that carried its REGISTER, and the
// operator can invalidate each of those. It performs no I/O and reads no clock. Not thread-safe.
//
// Another device can remove or replace a binding, so a query precedes each renewal. The renewal has
// the confirmed Contacts that the registrar still lists, with their remaining lifetimes. Its own
// Call-ID keeps the application's CSeq numbers valid (RFC 3261 section 10.3). If the registrar
// supplies an entity tag, the renewal is conditional, and fails with 412 after a removal.
class RegistrationRenewer {
 public:
  // Takes a message of the application.
  void record_sent_message(MonotonicTime now, const Message& message);
  // Whether `message` is a copy of an unanswered REGISTER whose Contacts later ones have all named.
  // It must not be sent: a registrar orders different Call-IDs by their arrival or submission.
  [[nodiscard]] bool is_superseded_request(const Message& message) const;
  // Returns false for the response to a renewal, which is not for the application.
  bool receive_message(MonotonicTime now, const Message& message);

  // Call it when the flow with the unique token `flow_name` is connected. It may be repeated.
  void set_flow(MonotonicTime now, std::string flow_name);
  // Call it before set_flow() if the proxies no longer accept the current flow. It may have been
  // revoked, upon which the core deletes its bindings, so those are renewed even if not listed.
  void record_flow_loss();
  // Also renews the bindings that `query` finds, unless the application has registered that
  // address itself.
  void recover_bindings(MonotonicTime now, BindingQuery query);
  // Asks the registrar to move the binding of an earlier process to the current certificate.
  void request_owner_update(MonotonicTime now);

  std::vector<Bytes> take_due_requests(MonotonicTime now);
  [[nodiscard]] MonotonicTime get_next_deadline() const { return next_deadline_; }

 private:
  struct Binding {
    std::string contact;  // An element of the Contact header.
    MonotonicTime expires_at;
    std::uint64_t flow_number = 0;  // Of the oldest flow that may have carried its REGISTER.
    std::uint64_t transaction_number = 0;
    std::string entity_tag;  // The SIP-ETag of its response, if any.
  };

  struct Transaction {
    std::string request;
    RequestKey key;
    MonotonicTime started_at;
    std::uint64_t flow_number = 0;
    std::uint64_t number = 0;
    std::vector<std::string> contacts;  // Without those that the application has since removed.
    std::vector<std::string> latest_contacts;  // Those that no later REGISTER has named.
  };

  // The state of one address of record.
  struct Registration {
    std::string request;            // The source of a renewal's other headers.
    std::vector<Binding> bindings;  // The oldest is first.
    // Of a renewal that the registrar may have executed after a later REGISTER of the application.
    // The next renewal removes those that are not in `bindings`.
    std::vector<std::string> overlapped_contacts;
    std::function<bool(const Uri&)> is_own_contact;  // Set until a BindingQuery has its result.

    std::vector<Transaction> application_transactions;  // Unanswered. The oldest is first.
    std::optional<Transaction> renewal;                 // Without Contacts, it is the query.
    bool has_query_result = false;                      // It is valid for one renewal.
    bool is_renewal_superseded = false;
    MonotonicTime next_send_at;
    int failure_count = 0;
    std::chrono::seconds min_lifetime{};  // From a 423 response.
  };

  Transaction make_transaction(MonotonicTime now, const Message& request);
  static void confirm_bindings(MonotonicTime now, Registration& registration,
                               const Transaction& transaction, const Message& response);
  void complete_renewal(MonotonicTime now, Registration& registration,
                        const Message& response) const;
  void apply_query_result(MonotonicTime now, Registration& registration, const Transaction& query,
                          const Message& response) const;
  static void schedule_retry(MonotonicTime now, Registration& registration, Duration min_delay);
  std::string make_renewal(MonotonicTime now, const Registration& registration);
  [[nodiscard]] bool needs_renewal(const Registration& registration) const;
  [[nodiscard]] MonotonicTime get_deadline(const Registration& registration) const;
  void remove_expired_state(MonotonicTime now);

  std::map<std::string, Registration> registrations_;  // By canonical address of record.
  std::string flow_name_;
  std::uint64_t flow_number_ = 1;
  std::optional<std::uint64_t> lost_flow_number_;  // The latest.
  std::uint64_t transaction_count_ = 0;
  std::uint64_t renewal_count_ = 0;
  MonotonicTime next_deadline_ = kNoDeadline;  // No registration has an earlier one.
};

}  // namespace sigedge::sip
