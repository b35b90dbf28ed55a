#pragma once

#include <absl/container/inlined_vector.h>

#include <queue>

#include "gateway/cells/cell_client.h"
#include "gateway/cells/cell_presence.h"
#include "sip/transaction/transaction_sender.h"

namespace sigedge::gateway {

using CellIdList = absl::InlinedVector<CellId, 4>;

// Returns the cells that may serve `endpoint`, the likeliest first. They are at most five. Inside a
// dialog, they include the rest of the token's region, and one cell of each other region, or
// for a listener's client every cell.
CellIdList list_candidate_cells(const CellMap& map, const EndpointId& endpoint,
                                const sip::RecipientCells& cells);

// The effects of a CellSender. No method may call back into it, or into the Relay.
class CellSenderOutput {
 public:
  virtual ~CellSenderOutput() = default;

  // `outcome` is empty if no queue had room for the message.
  virtual void complete_downlink(const sip::TransactionKey& key, std::optional<SendOutcome> outcome,
                                 Bytes content) = 0;
  // The message is on its way to another cell. At most once for each.
  virtual void report_forwarding(ByteView content) = 0;
};

// Sends the core's messages to phones in any cell. A message goes to the likeliest cell. If that
// fails or is late, the other candidates are only asked, all at once, and those that have the
// endpoint get a copy. A cell that cannot be asked thus leaves "not sent" true (P5). All copies
// have one number, by which the phone delivers only the first (I8). It performs no I/O and reads no
// clock.
class CellSender {
 public:
  CellSender(Relay& relay, CellClient& client, PresenceQueries& presence, CellSenderOutput& output);

  // Precedes any other call.
  void set_cell_map(std::shared_ptr<const CellMap> map);
  // Precedes send_message(). Later calls have no effect.
  void seed_numbers(RandomSource& random);
  // Leads to one complete_downlink().
  void send_message(MonotonicTime now, sip::FlowMessage message);
  // As Relay::watch_paths(), in the other cells that may serve `endpoint`.
  void watch_paths(MonotonicTime now, const EndpointId& endpoint, const sip::RecipientCells& cells);

  // These three do not call the Relay. The first two are its outputs.
  void start_search(std::uint64_t message_number);
  void complete_send(std::uint64_t message_number, SendOutcome outcome, Bytes content);
  // `cell` has heard the phone. `is_home` says that a token of its flow names that cell.
  void record_location(const EndpointId& endpoint, CellId cell, bool is_home);

  void handle_tick(MonotonicTime now);
  // Call it after the other calls, and after the callbacks of `client` and `presence`.
  void advance_lookups(MonotonicTime now);

  [[nodiscard]] bool has_changed_lookups() const { return !changed_ids_.empty(); }
  [[nodiscard]] bool has_lookups() const { return !lookups_.empty(); }

 private:
  using LookupId = std::uint64_t;  // The message's number.

  enum class Activity : std::uint8_t { kIdle, kFound, kQuerying, kSending };

  struct Attempt {
    CellId cell{};
    Activity activity{};
    bool is_exhausted = false;         // It has failed in a way that only time can change.
    bool is_cut_off = false;           // It may have the endpoint, and cannot tell.
    std::uint64_t request_number = 0;  // Of a copy for another cell.
  };

  struct Lookup {
    sip::FlowMessage message;  // Its `cells` are always set.
    bool is_in_relay = false;  // Which then has the content.
    MonotonicTime deadline;
    absl::InlinedVector<Attempt, 4> attempts;
    std::size_t charged_size = 0;  // In `content_bytes_`.
    int check_count = 0;
    bool is_searching = false;  // Each candidate gets a query for all proxies; the home, a copy.
    bool searches_all_regions = false;
    bool may_have_arrived = false;
    bool is_reported = false;
    std::optional<CellOutcome> refusal;
  };

  CellId select_first_cell(MonotonicTime now, const sip::FlowMessage& message);
  void add_candidates(Lookup& lookup) const;
  // Returns whether the phone's home has failed so recently that it may not have noticed.
  [[nodiscard]] bool may_become_guest(MonotonicTime now, const sip::FlowMessage& message) const;
  void check_lookup(MonotonicTime now, LookupId id, Lookup& lookup);
  void advance_lookup(MonotonicTime now, LookupId id, Lookup& lookup);
  void send_copy(MonotonicTime now, LookupId id, Lookup& lookup, Attempt& attempt);
  void send_query(MonotonicTime now, LookupId id, const Lookup& lookup, Attempt& attempt,
                  QueryScope scope);
  void record_copy_outcome(LookupId id, CellId cell, CellOutcome outcome);
  void record_query_outcome(LookupId id, CellId cell, QueryScope scope, CellOutcome outcome);
  void finish_lookup(LookupId id, Lookup& lookup, std::optional<SendOutcome> outcome);
  ByteView get_content(LookupId id, const Lookup& lookup);

  Relay& relay_;
  CellClient& client_;
  PresenceQueries& presence_;
  CellSenderOutput& output_;
  std::shared_ptr<const CellMap> map_;
  CellId local_cell_{};
  absl::flat_hash_map<LookupId, Lookup> lookups_;
  LookupId last_id_ = 0;
  using Check = std::pair<MonotonicTime, LookupId>;
  std::priority_queue<Check, std::vector<Check>, std::greater<>> checks_;
  std::vector<LookupId> changed_ids_;
  // Only of the active endpoints that are not where their tokens say.
  ExpiringMap<EndpointId, CellId> locations_;
  FairRateLimiter check_limiter_;
  // Of the lookups that have outlasted their first copy, by endpoint.
  FairPool content_bytes_{{.capacity = std::size_t{256} << 20, .max_share = std::size_t{8} << 20}};
};

}  // namespace sigedge::gateway
