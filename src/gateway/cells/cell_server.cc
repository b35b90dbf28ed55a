#include "gateway/cells/cell_server.h"

#include <absl/algorithm/container.h>

#include "base/overloaded.h"

namespace sigedge::gateway {
namespace {

constexpr Duration kLinkSilenceTimeout = 10s;
// The core repeats a pushed call through several gateways. Beyond this, the oldest is forgotten.
constexpr std::size_t kMaxWatchCountPerEndpoint = 8;

}  // namespace

void CellServer::set_cell_map(std::shared_ptr<const CellMap> map) {
  map_ = std::move(map);
  close_links([this](const Link& link) { return map_->find_cell(link.cell) == nullptr; });
}

void CellServer::handle_accept(MonotonicTime now, CellLinkId link_id, CellId cell) {
  if (map_->find_cell(cell) == nullptr || cell == map_->get_local_cell().id) {
    return output_.close_link(link_id);
  }
  links_[link_id] = {cell, now};
  send_status(now, link_id);
}

void CellServer::handle_message(MonotonicTime now, CellLinkId link_id,
                                const std::optional<CellMessage>& message) {
  const auto link = links_.find(link_id);
  if (link == links_.end()) return;
  link->second.heard_at = now;
  if (!message || was_paused(now)) {
    links_.erase(link);
    output_.close_link(link_id);
  } else if (const auto* request = std::get_if<CellRequest>(&*message)) {
    ++request_count_;
    serve_request(now, {link_id, request->number}, *request);
  } else if (const auto* notice = std::get_if<CancelNotice>(&*message)) {
    if (downlinks_.contains(notice->message_number)) {
      relay_.cancel_message(notice->endpoint, notice->message_number);
    }
  } else if (std::holds_alternative<LinkPing>(*message)) {
    send_status(now, link_id);
  }
}

void CellServer::handle_tick(const LinkStatus& status) {
  const MonotonicTime now = status.time;
  const LinkStatus previous = std::exchange(status_, status);
  close_links([&](const Link& link) {
    return was_paused(now) || now - link.heard_at > kLinkSilenceTimeout;
  });
  last_tick_at_ = now;
  if (status.is_preferred != previous.is_preferred || status.core_reach != previous.core_reach ||
      status.level.fractions != previous.level.fractions) {
    for (const auto& [link_id, link] : std::map(links_)) send_status(now, link_id);
  }
  absl::erase_if(uplinks_, [&](const auto& entry) {
    if (now < entry.second.deadline) return false;
    send_reply(entry.second.requester, CellOutcome::kUnknown);
    return true;
  });
  watches_.remove_expired(now);
}

bool CellServer::try_complete_send(std::uint64_t message_number, SendOutcome outcome) {
  const auto entry = downlinks_.extract(message_number);
  if (entry) send_reply(entry.mapped(), to_cell_outcome(outcome));
  return !entry.empty();
}

void CellServer::report_search(std::uint64_t message_number) {
  const auto entry = downlinks_.find(message_number);
  if (entry != downlinks_.end()) send_reply(entry->second, CellOutcome::kSearching);
}

void CellServer::complete_uplink(const MessageKey& key, CellOutcome outcome, CoreNodeId core_node) {
  if (const auto entry = uplinks_.extract({key.peer, key.id})) {
    send_reply(entry.mapped().requester, outcome, core_node);
  }
}

void CellServer::report_path(const EndpointId& endpoint) {
  const auto* link_ids = watches_.find_value(endpoint);
  if (link_ids == nullptr) return;
  for (const CellLinkId link_id : *link_ids) send_message(link_id, PathNotice{endpoint});
  watches_.erase_entry(endpoint);
}

void CellServer::serve_request(MonotonicTime now, const Requester& requester,
                               const CellRequest& request) {
  if (now >= request.deadline) return send_reply(requester, CellOutcome::kRefused);
  const Duration timeout = std::min(request.deadline - now, timing::kSendTimeout);
  std::visit(
      Overloaded{[&](const DownlinkRequest& /*body*/) { serve_downlink(now, requester, request); },
                 [&](const PresenceRequest& body) {
                   presence_.start_query(
                       now, request.endpoint, body.scope, [this, requester](bool is_present) {
                         send_reply(requester,
                                    is_present ? CellOutcome::kSuccess : CellOutcome::kNoFlow);
                       });
                 },
                 [&](const WatchRequest& /*body*/) {
                   add_watch(request.endpoint, requester.link_id);
                   send_reply(requester, CellOutcome::kSuccess);
                 },
                 [&](UplinkMessage message) {
                   // The earlier copy's outcome is that of this one too.
                   const auto [entry, is_new] = uplinks_.try_emplace(
                       {message.key.peer, message.key.id}, PendingUplink{requester, now + timeout});
                   if (!is_new) {
                     return send_reply(std::exchange(entry->second.requester, requester),
                                       CellOutcome::kUnknown);
                   }
                   message.time_to_deadline = timeout;
                   message.serving_cell = links_.at(requester.link_id).cell;
                   submit_uplink_(message);
                 }},
      request.body);
}

void CellServer::serve_downlink(MonotonicTime now, const Requester& requester,
                                const CellRequest& request) {
  const auto& body = std::get<DownlinkRequest>(request.body);
  // The link of the earlier copy has failed.
  if (const auto entry = downlinks_.find(body.message_number); entry != downlinks_.end()) {
    return send_reply(std::exchange(entry->second, requester), CellOutcome::kUnknown);
  }
  if (!status_.level.admits_all() &&
      !body.is_admitted(status_.level,
                        classifier_.classify_message(now, relay_.find_identity(request.endpoint),
                                                     body.priority))) {
    return send_reply(requester, CellOutcome::kRefused);
  }
  const auto number =
      relay_.send_message(now, request.endpoint, copy_bytes(body.content),
                          {.timeout = std::min(request.deadline - now, timing::kSendTimeout),
                           .fails_fast = body.fails_fast,
                           .priority = body.priority,
                           .message_number = body.message_number});
  if (!number) return send_reply(requester, CellOutcome::kQueueFull);
  downlinks_.emplace(*number, requester);
}

void CellServer::add_watch(const EndpointId& endpoint, CellLinkId link_id) {
  absl::InlinedVector<CellLinkId, 2> link_ids;
  if (const auto* known_ids = watches_.find_value(endpoint)) link_ids = *known_ids;
  if (!absl::c_linear_search(link_ids, link_id)) link_ids.push_back(link_id);
  if (link_ids.size() > kMaxWatchCountPerEndpoint) link_ids.erase(link_ids.begin());
  watches_.set_value(endpoint, std::move(link_ids));
  relay_.watch_paths(endpoint);
}

void CellServer::send_status(MonotonicTime now, CellLinkId link_id) {
  status_.time = now;
  send_message(link_id, status_);
}

void CellServer::send_reply(const Requester& requester, CellOutcome outcome, CoreNodeId core_node) {
  send_message(requester.link_id, CellReply{requester.request_number, outcome, core_node});
}

// The peer learns of a lost reply only from the end of the link.
void CellServer::send_message(CellLinkId link_id, const CellMessage& message) {
  if (links_.contains(link_id) &&
      !output_.send_link_message(link_id, encode_cell_message(message))) {
    links_.erase(link_id);
    output_.close_link(link_id);
  }
}

void CellServer::close_links(const std::function<bool(const Link&)>& should_close) {
  std::erase_if(links_, [&](const auto& entry) {
    if (!should_close(entry.second)) return false;
    output_.close_link(entry.first);
    return true;
  });
}

}  // namespace sigedge::gateway
