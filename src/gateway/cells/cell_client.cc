#include "gateway/cells/cell_client.h"

#include <algorithm>
#include <utility>

namespace sigedge::gateway {
namespace {

constexpr Duration kIdlePingInterval = 1s;
// Adds to the link's round trip, and allows one TCP retransmission. An overdue link gets no new
// requests.
constexpr Duration kOverduePingDelay = 300ms;
constexpr Duration kMaxRoundTrip = 500ms;
// TCP, TLS and the first LinkStatus take one each.
constexpr int kRoundTripsToOpen = 3;
constexpr Duration kOpeningTimeout = 5s;
// Requests wait this long for a link, during which a further gateway is tried at each interval.
constexpr Duration kConnectingTimeout = 1500ms;
constexpr Duration kConnectingInterval = 400ms;
constexpr Duration kReconnectingInterval = 1s;
// While a link works, a worker tries a better gateway this often.
constexpr Duration kReplacementInterval = 5s;
constexpr Duration kIdleCellTimeout = 60s;

// Beyond the first size of a link's queue, only light users may add to it, and beyond the second,
// only their established calls. The link's own limit bounds those.
constexpr std::size_t kBacklogSize = std::size_t{512} << 10;
constexpr std::size_t kOverloadSize = std::size_t{4} << 20;
constexpr std::size_t kMaxLightUsage = std::size_t{128} << 10;
constexpr std::size_t kRequestOverhead = 256;

static_assert(kMaxRoundTrip + kOverduePingDelay + kConnectingTimeout +
                      2 * timing::kMaxRetransmissionTimeout <
                  timing::kMaxTakeoverDelay,
              "a phone's message must reach the local pool within the bound of P2");

}  // namespace

void CellClient::set_cell_map(MonotonicTime now, std::shared_ptr<const CellMap> map) {
  const std::shared_ptr<const CellMap> previous_map = std::exchange(map_, std::move(map));
  remove_peers([&](CellId cell_id, Peer& peer) {
    const Cell* cell = map_->find_cell(cell_id);
    if (cell == nullptr || cell->gateways.empty()) {
      remove_links(peer, [](const Link& /*link*/) { return true; });
      fail_requests(peer.waiting_requests, CellOutcome::kNoLink);
      return true;
    }
    // Such a link serves until one to a gateway of the new list is open.
    if (cell->gateways != previous_map->find_cell(cell_id)->gateways) {
      for (Link& link : peer.links) link.rank = SIZE_MAX;
    }
    return false;
  });
  partner_cells_.clear();
  for (const Cell& cell : map_->get_cells()) {
    if (map_->get_local_cell().partner == cell.id || map_->is_guest_cell(cell.id))
      partner_cells_.push_back(cell.id);
  }
  handle_tick(now);
}

CellState CellClient::connect_cell(MonotonicTime now, CellId cell) {
  const Peer* peer = use_peer(now, cell);
  return peer != nullptr ? peer->state : CellState::kUnreachable;
}

bool CellClient::may_reach_core(MonotonicTime now, CellId cell) {
  Peer* peer = use_peer(now, cell);
  if (peer == nullptr || peer->state == CellState::kUnreachable) return false;
  const Link* link = find_best_link(*peer);
  return link == nullptr || link->status->core_reach != CoreReach::kNoNode;
}

std::uint64_t CellClient::send_request(MonotonicTime now, CellId cell, CellRequest request,
                                       IdentityHash identity, ReplyCallback callback) {
  Peer* peer = use_peer(now, cell);
  const auto refuse_request = [&](CellOutcome outcome) {
    completions_.emplace_back(std::move(callback), CellReply{.outcome = outcome});
    return 0;
  };
  if (peer == nullptr || peer->state == CellState::kUnreachable)
    return refuse_request(CellOutcome::kNoLink);
  Link* link = find_best_link(*peer);
  const auto* downlink = std::get_if<DownlinkRequest>(&request.body);
  const MessagePriority priority =
      downlink != nullptr ? downlink->priority : MessagePriority::kNormal;
  if (link != nullptr && downlink != nullptr &&
      !downlink->is_admitted(link->status->level, static_cast<WorkClass>(priority))) {
    return refuse_request(CellOutcome::kRefused);
  }
  request.number = ++last_request_number_;
  Bytes encoding = encode_cell_message(request);
  const std::size_t size = encoding.size() + kRequestOverhead;
  if (!request_bytes_.try_acquire(identity, size)) return refuse_request(CellOutcome::kQueueFull);
  Request entry{std::move(encoding), request.deadline, identity, size, priority,
                std::move(callback)};
  if (link != nullptr) {
    write_request(now, *link, request.number, std::move(entry));
  } else {
    peer->waiting_requests.emplace(request.number, std::move(entry));
  }
  return request.number;
}

void CellClient::cancel_request(CellId cell, std::uint64_t number, const CancelNotice& notice) {
  const auto peer = peers_.find(cell);
  if (peer == peers_.end()) return;
  if (auto request = peer->second.waiting_requests.extract(number)) {
    return complete_request(std::move(request.mapped()), {number, CellOutcome::kNoLink});
  }
  for (const Link& link : peer->second.links) {
    if (link.requests.contains(number))
      output_.send_link_message(link.id, encode_cell_message(notice));
  }
}

std::optional<CellId> CellClient::handle_message(MonotonicTime now, CellLinkId link_id,
                                                 const std::optional<CellMessage>& message) {
  const auto entry = cells_by_link_.find(link_id);
  if (entry == cells_by_link_.end()) return std::nullopt;
  if (!message) return handle_close(now, link_id);
  const CellId cell = entry->second;
  Peer& peer = peers_.at(cell);
  Link& link = *std::ranges::find(peer.links, link_id, &Link::id);
  link.heard_at = now;
  link.awaits_answer = false;
  bool has_changed = std::exchange(link.is_overdue, false);
  if (const auto* reply = std::get_if<CellReply>(&*message)) {
    const auto request = link.requests.find(reply->number);
    if (request == link.requests.end()) return handle_close(now, link_id);
    if (reply->outcome == CellOutcome::kSearching) {
      completions_.emplace_back(request->second.callback, *reply);
    } else {
      complete_request(std::move(link.requests.extract(request).mapped()), *reply);
    }
  } else if (const auto* status = std::get_if<LinkStatus>(&*message)) {
    if (!link.status) {
      link.round_trip = std::min((now - link.created_at) / kRoundTripsToOpen, kMaxRoundTrip);
      link.pinged_at = now;
    } else {
      peer.failure_count = 0;
    }
    link.status = *status;
    link.status_at = now;
    has_changed = true;
  }
  if (has_changed) update_peer(now, cell, peer);
  return cell;
}

std::optional<CellId> CellClient::handle_close(MonotonicTime now, CellLinkId link_id) {
  const auto entry = cells_by_link_.find(link_id);
  if (entry == cells_by_link_.end()) return std::nullopt;
  const CellId cell = entry->second;
  Peer& peer = peers_.at(cell);
  const std::size_t rank = std::ranges::find(peer.links, link_id, &Link::id)->rank;
  remove_links(peer, [link_id](const Link& link) { return link.id == link_id; });
  // The next gateway is tried at once, but each only once in this way.
  if (find_best_link(peer) == nullptr &&
      ++peer.failure_count < map_->find_cell(cell)->gateways.size()) {
    peer.attempted_at = MonotonicTime::min();
    peer.next_rank = rank + 1;
  }
  update_peer(now, cell, peer);
  return cell;
}

void CellClient::handle_tick(MonotonicTime now) {
  for (const CellId cell : partner_cells_) use_peer(now, cell);
  remove_peers([&](CellId cell, Peer& peer) {
    const bool is_idle = now - peer.used_at > kIdleCellTimeout && peer.waiting_requests.empty();
    remove_links(peer, [&](Link& link) { return is_idle || !check_link(now, link); });
    if (!is_idle) update_peer(now, cell, peer);
    return is_idle;
  });
}

void CellClient::run_callbacks() {
  for (const auto& [callback, reply] : std::exchange(completions_, {})) {
    if (callback) callback(reply);
  }
}

bool CellClient::has_failed_since(CellId cell, MonotonicTime time) const {
  const auto entry = peers_.find(cell);
  return entry != peers_.end() && entry->second.state != CellState::kConnected &&
         entry->second.connecting_since > time;
}

std::size_t CellClient::count_cells(CellState state) const {
  return std::ranges::count(peers_, state, [](const auto& entry) { return entry.second.state; });
}

CellClient::Peer* CellClient::use_peer(MonotonicTime now, CellId cell_id) {
  auto entry = peers_.find(cell_id);
  if (entry == peers_.end()) {
    const Cell* cell = map_->find_cell(cell_id);
    if (cell == nullptr || cell->gateways.empty()) return nullptr;
    entry = peers_.emplace(cell_id, Peer{.connecting_since = now}).first;
    update_peer(now, cell_id, entry->second);
  }
  entry->second.used_at = now;
  return &entry->second;
}

CellClient::Link* CellClient::find_best_link(Peer& peer) {
  const auto get_order = [](const Link& link) {
    return std::tuple(!link.status->is_preferred, link.status->core_reach, link.rank);
  };
  Link* best_link = nullptr;
  for (Link& link : peer.links) {
    if (link.is_usable() && (best_link == nullptr || get_order(link) < get_order(*best_link))) {
      best_link = &link;
    }
  }
  return best_link;
}

void CellClient::update_peer(MonotonicTime now, CellId cell, Peer& peer) {
  Link* best_link = find_best_link(peer);
  const CellState previous_state = peer.state;
  if (best_link != nullptr) {
    peer.state = CellState::kConnected;
    for (auto& [number, request] : std::exchange(peer.waiting_requests, {})) {
      write_request(now, *best_link, number, std::move(request));
    }
    remove_links(peer, [&](const Link& link) {
      return &link != best_link && link.status && link.requests.empty();
    });
  } else if (peer.state == CellState::kConnected) {
    peer.state = CellState::kConnecting;
    peer.connecting_since = now;
  }
  const bool has_tried_all =
      peer.links.empty() && peer.failure_count >= map_->find_cell(cell)->gateways.size();
  if (peer.state == CellState::kConnecting &&
      (has_tried_all || now - peer.connecting_since >= kConnectingTimeout)) {
    peer.state = CellState::kUnreachable;
    fail_requests(peer.waiting_requests, CellOutcome::kNoLink);
  }
  const bool is_reachable = peer.state != CellState::kUnreachable;
  if (is_reachable != (previous_state != CellState::kUnreachable)) {
    output_.report_cell_state(cell, is_reachable);
  }
  open_next_link(now, cell, peer, best_link);
}

void CellClient::open_next_link(MonotonicTime now, CellId cell, Peer& peer, const Link* best_link) {
  const bool is_optimal = best_link != nullptr && best_link->is_optimal();
  Duration interval = best_link != nullptr ? kReplacementInterval : kReconnectingInterval;
  if (peer.state == CellState::kConnecting) interval = kConnectingInterval;
  if (now < peer.attempted_at + interval) return;

  const std::vector<CellNode>& gateways = map_->find_cell(cell)->gateways;
  // Returning to the first choice keeps the workers spread over the gateways.
  const std::size_t rank_count = std::min(gateways.size(), is_optimal ? best_link->rank : SIZE_MAX);
  for (std::size_t count = 0; count < rank_count; ++count) {
    const std::size_t rank = peer.next_rank++ % rank_count;
    if (std::ranges::count(peer.links, rank, &Link::rank) != 0) continue;
    const CellLinkId link_id =
        output_.open_link(cell, gateways[(gateway_offset_ + rank) % gateways.size()]);
    peer.links.push_back({.id = link_id, .rank = rank, .created_at = now});
    cells_by_link_.emplace(link_id, cell);
    peer.attempted_at = now;
    return;
  }
}

bool CellClient::check_link(MonotonicTime now, Link& link) {
  if (!link.status) return now - link.created_at < kOpeningTimeout;
  if (link.awaits_answer) {
    const Duration delay = now - link.pinged_at - link.round_trip;
    link.is_overdue = delay >= kOverduePingDelay;
    return delay < kLinkPingTimeout;
  }
  if (now - link.pinged_at >= kIdlePingInterval ||
      (!link.requests.empty() && now - link.heard_at >= timing::kPingInterval)) {
    link.pinged_at = now;
    link.awaits_answer = true;
    output_.send_link_message(link.id, encode_cell_message(LinkPing{}));
  }
  return true;
}

void CellClient::write_request(MonotonicTime now, Link& link, std::uint64_t number,
                               Request request) {
  const std::size_t queue_size = output_.get_link_queue_size(link.id);
  if (queue_size > kBacklogSize && request_bytes_.get_usage(request.identity) > kMaxLightUsage) {
    return complete_request(std::move(request), {.outcome = CellOutcome::kQueueFull});
  }
  // The status was on its way for some time, so the peer's deadline precedes this side's.
  set_encoded_deadline(request.encoding, link.status->time + (request.deadline - link.status_at));
  if ((queue_size > kOverloadSize && request.priority != MessagePriority::kNormal) ||
      now >= request.deadline ||
      !output_.send_link_message(link.id, std::exchange(request.encoding, {}))) {
    return complete_request(std::move(request), {.outcome = CellOutcome::kRefused});
  }
  link.requests.emplace(number, std::move(request));
}

void CellClient::remove_peers(const std::function<bool(CellId, Peer&)>& should_remove) {
  for (auto entry = peers_.begin(); entry != peers_.end();) {
    entry = should_remove(entry->first, entry->second) ? peers_.erase(entry) : std::next(entry);
  }
}

void CellClient::remove_links(Peer& peer, const std::function<bool(Link&)>& should_remove) {
  peer.links.remove_if([&](Link& link) {
    if (!should_remove(link)) return false;
    fail_requests(link.requests, CellOutcome::kUnknown);
    cells_by_link_.erase(link.id);
    output_.close_link(link.id);
    return true;
  });
}

void CellClient::fail_requests(Requests& requests, CellOutcome outcome) {
  for (auto& [number, request] : std::exchange(requests, {})) {
    complete_request(std::move(request), {number, outcome});
  }
}

void CellClient::complete_request(Request request, const CellReply& reply) {
  request_bytes_.release(request.identity, request.size);
  completions_.emplace_back(std::move(request.callback), reply);
}

}  // namespace sigedge::gateway
