#include "gateway/cells/cell_sender.h"

#include <absl/algorithm/container.h>

#include <utility>

namespace sigedge::gateway {
namespace {

// A message that has no outcome makes the candidates' routes be asked this often.
constexpr Duration kCheckInterval = 500ms;
// Once a takeover would have ended, only every fourth check does.
constexpr int kFrequentCheckCount = timing::kMaxTakeoverDelay / kCheckInterval + 1;
constexpr int kLateCheckPeriod = 4;
// Their usual cause is congestion, which must not spread to other cells.
constexpr RateLimit kCheckLimit{.rate_per_s = 1000, .burst = 4000};
constexpr std::size_t kMaxCheckShare = 100;
// Lets another cell's reply arrive before the message's deadline.
constexpr Duration kReplyMargin = 100ms;
constexpr Duration kLocationLifetime = 15s;
constexpr std::size_t kLookupOverhead = 384;

IdentityHash hash_recipient_endpoint(const sip::FlowMessage& message) {
  return IdentityHash{absl::HashOf(message.key.endpoint)};
}

}  // namespace

CellIdList list_candidate_cells(const CellMap& map, const EndpointId& endpoint,
                                const sip::RecipientCells& cells) {
  CellIdList candidates;
  const auto add_cell = [&](const Cell* cell) {
    if (cell != nullptr && !absl::c_linear_search(candidates, cell->id))
      candidates.push_back(cell->id);
  };
  const Cell* home = map.find_cell(cells.home);
  add_cell(home);
  // Its client reconnects to any listener of the service name, and then registers again.
  if (is_listener_endpoint(endpoint)) {
    for (const Cell& cell : map.get_cells()) add_cell(cells.is_in_dialog ? &cell : nullptr);
    return candidates;
  }
  const HomeKey key = get_home_key(endpoint);
  if (home != nullptr) {
    const Cell* current_home = map.find_home(key, home->region);
    add_cell(current_home);
    add_cell(map.find_partner(*home));
    if (current_home != nullptr) {
      add_cell(map.find_partner(*current_home));
      // The phone is there if it renewed before the latest change of one weight.
      add_cell(map.find_home(key, home->region, /*excluded=*/current_home));
      if (!cells.is_in_dialog) return candidates;
    }
    for (const Cell& cell : map.get_cells()) {
      if (cell.region == home->region) add_cell(&cell);
    }
  }
  // The same applies if the token's cell has been removed, or its whole region drained.
  for (const Cell* cell : map.list_homes(key)) add_cell(cell);
  return candidates;
}

CellSender::CellSender(Relay& relay, CellClient& client, PresenceQueries& presence,
                       CellSenderOutput& output)
    : relay_(relay),
      client_(client),
      presence_(presence),
      output_(output),
      locations_(kLocationLifetime),
      check_limiter_(kCheckLimit, kMaxCheckShare) {}

void CellSender::set_cell_map(std::shared_ptr<const CellMap> map) {
  map_ = std::move(map);
  local_cell_ = map_->get_local_cell().id;
}

// Two workers' ranges overlap with negligible probability, and none wraps around.
void CellSender::seed_numbers(RandomSource& random) {
  if (last_id_ == 0) last_id_ = kFirstGlobalMessageNumber | random.generate_u64() >> 2;
}

void CellSender::send_message(MonotonicTime now, sip::FlowMessage message) {
  const CellId cell = select_first_cell(now, message);
  if (!message.cells) message.cells = {cell};
  const LookupId id = ++last_id_;
  const MonotonicTime deadline = now + message.timeout;
  Lookup& lookup = lookups_.emplace(id, Lookup{.message = std::move(message), .deadline = deadline})
                       .first->second;
  checks_.emplace(now + kCheckInterval, id);
  send_copy(now, id, lookup, lookup.attempts.emplace_back(Attempt{cell}));
  // No message waits for a cell that may have failed.
  if (cell != local_cell_ && client_.connect_cell(now, cell) != CellState::kConnected) {
    lookup.is_searching = true;
    changed_ids_.push_back(id);
  }
}

void CellSender::watch_paths(MonotonicTime now, const EndpointId& endpoint,
                             const sip::RecipientCells& cells) {
  for (const CellId cell : list_candidate_cells(*map_, endpoint, cells)) {
    if (cell == local_cell_) continue;
    client_.send_request(now, cell, {endpoint, now + timing::kSendTimeout, WatchRequest{}},
                         relay_.find_identity(endpoint), {});
  }
}

void CellSender::start_search(std::uint64_t message_number) {
  const auto entry = lookups_.find(message_number);
  if (entry != lookups_.end() && !std::exchange(entry->second.is_searching, true)) {
    changed_ids_.push_back(message_number);
  }
}

void CellSender::complete_send(std::uint64_t message_number, SendOutcome outcome, Bytes content) {
  const auto entry = lookups_.find(message_number);
  if (entry == lookups_.end() || !std::exchange(entry->second.is_in_relay, false)) return;
  entry->second.message.content = std::move(content);
  record_copy_outcome(message_number, local_cell_, to_cell_outcome(outcome));
}

void CellSender::record_location(const EndpointId& endpoint, CellId cell, bool is_home) {
  if (!is_home) return locations_.set_value(endpoint, cell);
  const CellId* location = locations_.find_value(endpoint);
  if (location != nullptr && *location != cell) locations_.erase_entry(endpoint);
}

void CellSender::handle_tick(MonotonicTime now) {
  locations_.remove_expired(now);
  while (!checks_.empty() && checks_.top().first <= now) {
    const LookupId id = checks_.top().second;
    checks_.pop();
    if (const auto entry = lookups_.find(id); entry != lookups_.end()) {
      check_lookup(now, id, entry->second);
    }
  }
}

void CellSender::advance_lookups(MonotonicTime now) {
  for (const LookupId id : std::exchange(changed_ids_, {})) {
    if (const auto entry = lookups_.find(id); entry != lookups_.end()) {
      advance_lookup(now, id, entry->second);
    }
  }
}

CellId CellSender::select_first_cell(MonotonicTime now, const sip::FlowMessage& message) {
  const sip::RecipientCells cells = message.cells.value_or(sip::RecipientCells{local_cell_});
  // Another cell's listener can still hold a connection that the client has replaced.
  const CellId* location = is_listener_endpoint(message.key.endpoint) && !cells.is_in_dialog
                               ? nullptr
                               : locations_.find_value(message.key.endpoint);
  const CellId cell = cells.serving_cell.value_or(location != nullptr ? *location : cells.home);
  const bool is_unreachable =
      cell != local_cell_ && client_.connect_cell(now, cell) == CellState::kUnreachable;
  return is_unreachable ? cells.home : cell;
}

void CellSender::add_candidates(Lookup& lookup) const {
  const sip::FlowMessage& message = lookup.message;
  sip::RecipientCells cells = *message.cells;
  cells.is_in_dialog |= lookup.searches_all_regions;
  for (const CellId cell : list_candidate_cells(*map_, message.key.endpoint, cells)) {
    if (std::ranges::count(lookup.attempts, cell, &Attempt::cell) == 0)
      lookup.attempts.push_back({cell});
  }
}

bool CellSender::may_become_guest(MonotonicTime now, const sip::FlowMessage& message) const {
  const Cell* home = map_->find_cell(message.cells->home);
  return home != nullptr && home->partner && !is_listener_endpoint(message.key.endpoint) &&
         client_.has_failed_since(
             home->id, now - relay_.get_keepalive_interval() - timing::kMaxTakeoverDelay);
}

void CellSender::check_lookup(MonotonicTime now, LookupId id, Lookup& lookup) {
  ++lookup.check_count;
  if (now < lookup.deadline) checks_.emplace(std::min(now + kCheckInterval, lookup.deadline), id);
  changed_ids_.push_back(id);
  if (now + kReplyMargin >= lookup.deadline || lookup.refusal ||
      (lookup.check_count > kFrequentCheckCount && lookup.check_count % kLateCheckPeriod != 0) ||
      !check_limiter_.try_acquire(now, relay_.find_identity(lookup.message.key.endpoint))) {
    return;
  }
  add_candidates(lookup);
  for (Attempt& attempt : lookup.attempts) {
    if (attempt.activity == Activity::kIdle) {
      send_query(now, id, lookup, attempt, QueryScope::kCandidates);
    }
  }
}

void CellSender::advance_lookup(MonotonicTime now, LookupId id, Lookup& lookup) {
  const sip::FlowMessage& message = lookup.message;
  if (lookup.charged_size == 0 && !lookup.is_in_relay) {
    const std::size_t size = message.content.size() + kLookupOverhead;
    if (content_bytes_.try_acquire(hash_recipient_endpoint(message), size)) {
      lookup.charged_size = size;
    } else {
      lookup.refusal = CellOutcome::kQueueFull;
    }
  }
  const bool has_time = now + kReplyMargin < lookup.deadline && !lookup.refusal;
  if (has_time && lookup.is_searching) add_candidates(lookup);
  bool is_sending = false;
  bool is_awaited = false;
  bool is_cut_off = false;
  for (Attempt& attempt : lookup.attempts) {
    const bool is_due =
        lookup.is_searching && attempt.activity == Activity::kIdle && !attempt.is_exhausted;
    // Only a copy makes the home wait for a takeover, or report a missing trunk.
    if (has_time &&
        (attempt.activity == Activity::kFound || (is_due && attempt.cell == message.cells->home))) {
      send_copy(now, id, lookup, attempt);
    } else if (has_time && is_due) {
      send_query(now, id, lookup, attempt, QueryScope::kAllProxies);
    }
    is_sending |= attempt.activity == Activity::kSending;
    is_awaited |= !attempt.is_exhausted;
    is_cut_off |= attempt.is_cut_off;
  }
  if (is_sending) {
    if (now >= lookup.deadline) finish_lookup(id, lookup, SendOutcome::kTimedOut);
    return;
  }
  const bool is_home_down =
      is_cut_off && client_.has_failed_since(message.cells->home, MonotonicTime::min());
  // A phone that handshakes while its home is down gets a flow in the nearest other region.
  if (is_home_down && !is_awaited && has_time &&
      !std::exchange(lookup.searches_all_regions, true)) {
    return changed_ids_.push_back(id);
  }
  const bool awaits_guest = is_cut_off && may_become_guest(now, message);
  if (awaits_guest && !std::exchange(lookup.is_reported, true)) {
    output_.report_forwarding(message.content);
  }
  // A cell takes longer than a trunk to return, so no new request waits for it.
  const bool fails_fast =
      message.fails_fast || (is_home_down && message.priority != MessagePriority::kNormal);
  const bool awaits_flow =
      lookup.may_have_arrived || awaits_guest || (is_cut_off ? !fails_fast : message.awaits_flow);
  if (has_time && (is_awaited || awaits_flow)) return;

  std::optional outcome = is_cut_off ? SendOutcome::kNoTrunk : SendOutcome::kUnreachable;
  // A BYE is then submitted again.
  if (message.awaits_flow && (awaits_guest || !is_cut_off)) outcome = SendOutcome::kTimedOut;
  if (lookup.refusal == CellOutcome::kRefused) outcome = SendOutcome::kRefused;
  if (lookup.refusal == CellOutcome::kQueueFull) outcome.reset();
  finish_lookup(id, lookup, lookup.may_have_arrived ? SendOutcome::kTimedOut : outcome);
}

// A cell that waited for a flow would hide that it has none, so only this object waits.
void CellSender::send_copy(MonotonicTime now, LookupId id, Lookup& lookup, Attempt& attempt) {
  sip::FlowMessage& message = lookup.message;
  const EndpointId& endpoint = message.key.endpoint;
  const CellId cell = attempt.cell;
  attempt = {cell, Activity::kSending};
  if (cell == local_cell_) {
    lookup.is_reported = true;
    const auto number = relay_.send_message(now, endpoint, std::move(message.content),
                                            {.timeout = lookup.deadline - now,
                                             .fails_fast = message.fails_fast,
                                             .priority = message.priority,
                                             .message_number = id});
    if (!number) return record_copy_outcome(id, cell, CellOutcome::kQueueFull);
    lookup.is_in_relay = true;
    return;
  }
  const ByteView content = get_content(id, lookup);
  if (client_.connect_cell(now, cell) != CellState::kUnreachable &&
      !std::exchange(lookup.is_reported, true)) {
    output_.report_forwarding(content);
  }
  attempt.request_number = client_.send_request(
      now, cell,
      {endpoint, lookup.deadline - kReplyMargin,
       DownlinkRequest{id, message.fails_fast, message.priority, content}},
      relay_.find_identity(endpoint),
      [this, id, cell](const CellReply& reply) { record_copy_outcome(id, cell, reply.outcome); });
}

void CellSender::send_query(MonotonicTime now, LookupId id, const Lookup& lookup, Attempt& attempt,
                            QueryScope scope) {
  const EndpointId& endpoint = lookup.message.key.endpoint;
  const CellId cell = attempt.cell;
  attempt.activity = Activity::kQuerying;
  if (cell == local_cell_) {
    return presence_.start_query(now, endpoint, scope, [=, this](bool is_present) {
      record_query_outcome(id, cell, scope,
                           is_present ? CellOutcome::kSuccess : CellOutcome::kNoFlow);
    });
  }
  client_.send_request(now, cell, {endpoint, lookup.deadline, PresenceRequest{scope}},
                       relay_.find_identity(endpoint), [=, this](const CellReply& reply) {
                         record_query_outcome(id, cell, scope, reply.outcome);
                       });
}

void CellSender::record_copy_outcome(LookupId id, CellId cell, CellOutcome outcome) {
  const auto entry = lookups_.find(id);
  if (entry == lookups_.end()) return;
  Lookup& lookup = entry->second;
  if (outcome == CellOutcome::kSearching) return start_search(id);
  Attempt& attempt = *std::ranges::find(lookup.attempts, cell, &Attempt::cell);
  if (outcome == CellOutcome::kSuccess) {
    attempt.activity = Activity::kIdle;
    record_location(lookup.message.key.endpoint, cell, cell == lookup.message.cells->home);
    return finish_lookup(id, lookup, SendOutcome::kAcknowledged);
  }
  // After the loss of a link, another gateway of that cell gets the message.
  const bool is_unknown = outcome == CellOutcome::kUnknown;
  const bool is_listed_home =
      cell == lookup.message.cells->home && map_->find_cell(cell) != nullptr;
  attempt = {.cell = cell,
             .is_exhausted = !is_unknown,
             .is_cut_off = outcome == CellOutcome::kNoTrunk ||
                           (outcome == CellOutcome::kNoLink && is_listed_home)};
  lookup.may_have_arrived |= is_unknown;
  if (outcome == CellOutcome::kRefused || outcome == CellOutcome::kQueueFull)
    lookup.refusal = outcome;
  lookup.is_searching = true;
  changed_ids_.push_back(id);
}

void CellSender::record_query_outcome(LookupId id, CellId cell, QueryScope scope,
                                      CellOutcome outcome) {
  const auto entry = lookups_.find(id);
  if (entry == lookups_.end()) return;
  Attempt& attempt = *std::ranges::find(entry->second.attempts, cell, &Attempt::cell);
  attempt.activity = outcome == CellOutcome::kSuccess ? Activity::kFound : Activity::kIdle;
  if (outcome == CellOutcome::kSuccess) {
    attempt.is_exhausted = false;
  } else if (scope == QueryScope::kAllProxies && outcome != CellOutcome::kUnknown) {
    attempt.is_exhausted = true;
  }
  changed_ids_.push_back(id);
}

void CellSender::finish_lookup(LookupId id, Lookup& lookup, std::optional<SendOutcome> outcome) {
  const bool is_in_relay = lookup.is_in_relay;
  for (const Attempt& attempt : lookup.attempts) {
    if (attempt.activity != Activity::kSending) continue;
    client_.cancel_request(attempt.cell, attempt.request_number, {lookup.message.key.endpoint, id});
  }
  if (is_in_relay) lookup.message.content = copy_bytes(get_content(id, lookup));
  if (lookup.charged_size != 0) {
    content_bytes_.release(hash_recipient_endpoint(lookup.message), lookup.charged_size);
  }
  sip::FlowMessage message = std::move(lookup.message);
  lookups_.erase(id);
  // Within a call of the Relay, the message has already left it.
  if (is_in_relay) relay_.cancel_message(message.key.endpoint, id);
  output_.complete_downlink(message.key, outcome, std::move(message.content));
}

ByteView CellSender::get_content(LookupId id, const Lookup& lookup) {
  if (!lookup.is_in_relay) return lookup.message.content;
  return relay_.get_pending_message(lookup.message.key.endpoint, id);
}

}  // namespace sigedge::gateway
