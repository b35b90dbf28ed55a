#include "store/protocol/store_links.h"

namespace sigedge::store {
namespace {

constexpr Duration kProbeInterval = 500ms;
constexpr Duration kSilenceTimeout = 3s;

}  // namespace

StoreLinks::StoreLinks(std::string own_name, Duration status_interval, LinkOutput& output,
                       LinkObserver& observer)
    : own_name_(std::move(own_name)),
      status_interval_(status_interval),
      output_(output),
      observer_(observer) {}

void StoreLinks::handle_connect(MonotonicTime now, std::string_view store_name) {
  const std::optional<NodeIndex> node = map_->find_node(store_name);
  if (!node) return;
  links_[*node].is_connected = true;
  links_[*node].waiting_since = now;
  request_status(now, *node);
}

void StoreLinks::handle_disconnect(MonotonicTime now, std::string_view store_name) {
  if (const std::optional<NodeIndex> node = map_->find_node(store_name)) fail_link(now, *node);
}

void StoreLinks::handle_reply(MonotonicTime now, std::string_view store_name, ByteView message) {
  const std::optional<NodeIndex> node = map_->find_node(store_name);
  std::optional<Reply> reply = decode_reply(message);
  if (!node || !reply || reply->request_sent_at > now) return;

  StoreLink& link = links_[*node];
  link.waiting_since.reset();
  std::shared_ptr<const PartitionMap> newer_map;
  if (const auto* status = std::get_if<StatusReply>(&reply->body)) {
    link.is_status_pending = false;
    if (status->map && !own_name_.empty()) link.map = status->map;
    if (link.map && have_map_conflict(*link.map, *map_)) {
      link.copy_status.reset();
      if (std::exchange(link.state, LinkState::kDown) != LinkState::kDown) {
        observer_.handle_link_failure(now, *node);
      }
      return;
    }
    link.state = LinkState::kUp;
    link.status = status->status;
    link.time_label = status->label;
    link.clock_offset = compute_offset(reply->request_sent_at, status->time);
    link.copy_status = status->copy_status;
    link.map_version = reply->map_version;
    newer_map = status->map;
  } else if (const auto* saved = std::get_if<SavedMapReply>(&reply->body)) {
    link.saved_map_version = saved->saved_map_version;
  } else if (reply->map_version > map_->version) {
    refresh_status(now, *node);
  }
  if (std::holds_alternative<ReadReply>(reply->body)) {
    link.read_delay.add_reply(now, reply->request_sent_at);
  }
  observer_.handle_link_reply(now, *node, *reply);
  if (newer_map) observer_.set_map(now, std::move(newer_map));
}

bool StoreLinks::set_map(MonotonicTime now, std::shared_ptr<const PartitionMap> map) {
  if (!map || (map_ && map->version <= map_->version)) return false;
  replace_map(now, std::move(map));
  return true;
}

void StoreLinks::replace_map(MonotonicTime now, std::shared_ptr<const PartitionMap> map) {
  for (NodeIndex node = 0; node < get_node_count(); ++node) {
    const StoreNode& store = map_->nodes[node];
    if (needs_connection(store) && !find_connection(map.get(), store)) {
      output_.close_connection(store);
    }
  }
  std::vector<StoreLink> links;
  for (const StoreNode& store : map->nodes) {
    if (!needs_connection(store)) {
      links.push_back({.state = LinkState::kDown});
    } else if (const std::optional<NodeIndex> old_node = find_connection(map_.get(), store)) {
      links.push_back(links_[*old_node]);
    } else {
      links.push_back({.waiting_since = now});
      output_.open_connection(store);
    }
  }
  links_ = std::move(links);
  map_ = std::move(map);
}

void StoreLinks::check_links(MonotonicTime now) {
  for (NodeIndex node = 0; node < get_node_count(); ++node) {
    const StoreLink& link = links_[node];
    const Duration silence = now - link.waiting_since.value_or(now);
    if (silence >= kSilenceTimeout) {
      // After a partition, a new connection works sooner than TCP's retransmission backoff ends.
      if (link.is_connected) {
        output_.close_connection(map_->nodes[node]);
        output_.open_connection(map_->nodes[node]);
      }
      fail_link(now, node);
    } else if (link.is_connected) {
      const bool is_healthy = link.status.is_ready && link.status.is_writable &&
                              link.map_version >= map_->version && silence < kProbeInterval;
      const Duration interval =
          is_healthy ? status_interval_ : std::min(status_interval_, kProbeInterval);
      if (now - link.status_requested_at >= interval) request_status(now, node);
    }
  }
}

void StoreLinks::send_request(MonotonicTime now, NodeIndex node, Request::Body body) {
  StoreLink& link = links_[node];
  if (!link.is_connected) return;
  if (!link.waiting_since) link.waiting_since = now;
  if (std::holds_alternative<ReadRequest>(body)) link.read_delay.add_request(now);
  std::uint64_t map_version = map_->version;
  if (std::holds_alternative<StatusRequest>(body) && !own_name_.empty()) {
    // The reply then has the peer's map whenever that has changed.
    map_version = std::min(map_version, link.map ? link.map->version : 0);
  }
  output_.send_request(map_->nodes[node], encode_request({map_version, now, std::move(body)}));
}

void StoreLinks::refresh_status(MonotonicTime now, NodeIndex node) {
  if (!links_[node].is_status_pending) request_status(now, node);
}

bool StoreLinks::needs_connection(const StoreNode& store) const {
  return store.name != own_name_ && store.state != StoreState::kLost;
}

std::optional<NodeIndex> StoreLinks::find_connection(const PartitionMap* map,
                                                     const StoreNode& store) const {
  if (map == nullptr) return std::nullopt;
  const std::optional<NodeIndex> node = map->find_node(store.name);
  if (!node || map->nodes[*node].address != store.address || !needs_connection(map->nodes[*node])) {
    return std::nullopt;
  }
  return node;
}

void StoreLinks::request_status(MonotonicTime now, NodeIndex node) {
  links_[node].status_requested_at = now;
  links_[node].is_status_pending = true;
  StatusRequest request{observer_.get_cluster_time(now)};
  request.label = observer_.get_time_label(now).select_for_peer(links_[node].time_label);
  // Release 0.4.0 sends its origin only in reply to one.
  request.label.origin = request.label.origin.value_or(kUnknownTimeOrigin);
  send_request(now, node, std::move(request));
}

void StoreLinks::fail_link(MonotonicTime now, NodeIndex node) {
  const bool was_down = links_[node].state == LinkState::kDown;
  links_[node] = {.state = LinkState::kDown};
  if (!was_down) observer_.handle_link_failure(now, node);
}

}  // namespace sigedge::store
