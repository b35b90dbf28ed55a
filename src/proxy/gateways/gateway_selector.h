#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "protocol/routing/placement.h"
#include "protocol/wire/frames.h"
#include "protocol/wire/trunk_messages.h"
#include "proxy/gateways/gateway_monitor.h"

namespace sigedge::proxy {

// The worker of one gateway that serves an endpoint.
struct GatewayChoice {
  TrunkId trunk_id = 0;
  GatewayId gateway_id{};
  bool is_avoided = false;  // Most proxies have demoted it.
  bool is_minority = false;
  bool is_unresponsive = false;  // This worker alone may think so, so it changes only offers.
};
using GatewayChoices = absl::InlinedVector<GatewayChoice, 16>;

// Returns null if `choices` lacks the gateway.
const GatewayChoice* find_choice(std::span<const GatewayChoice> choices, GatewayId gateway_id);

// These return null if `choices` is empty. The first is the target of a diversion.
const GatewayChoice* find_substitute(std::span<const GatewayChoice> choices);
const GatewayChoice* find_first_offer(std::span<const GatewayChoice> choices);

// Ranks the gateways with a live trunk for an endpoint. Proxies with the same membership and live
// gateways agree, so that one gateway sees all copies of a message and can suppress duplicates.
class GatewaySelector {
 public:
  // Of all proxies, whether or not they are lost.
  void set_placement(Placement placement) {
    placement_ = std::move(placement);
    placement_.reset_shares();  // They change within a message's lifetime.
  }
  // Returns whether plan_detours() may have changed.
  bool update_status(TrunkId trunk_id, const GatewayStatus& status);
  // Until its next status, the gateway worker reaches no core node and no zone. Returns as above.
  bool mark_unresponsive(TrunkId trunk_id);
  void remove_trunk(TrunkId trunk_id);
  void update_avoidance(const GatewayMonitor& monitor);

  // Returns the gateways whose ranges suit `deadline` best. Their order is the same in every proxy:
  // that of the offer if none is avoided or unresponsive.
  [[nodiscard]] GatewayChoices list_choices(const EndpointId& endpoint, ClusterTime deadline) const;
  // The offer is a minority's unless its first gateway hears most zones and accepts `deadline`.
  [[nodiscard]] GatewayOfferFrame make_offer(const EndpointId& endpoint,
                                             ClusterTime deadline) const;
  // Returns a detour for each core node that only some gateways reach.
  [[nodiscard]] std::vector<Detour> plan_detours() const;

  [[nodiscard]] std::optional<TrunkId> find_sender_trunk(std::uint64_t sender_instance) const;
  [[nodiscard]] std::optional<TrunkId> find_gateway_trunk(const EndpointId& endpoint,
                                                          GatewayId gateway_id) const;
  [[nodiscard]] std::string_view find_zone(GatewayId gateway_id) const;
  [[nodiscard]] std::size_t get_trunk_count() const { return statuses_.size(); }
  [[nodiscard]] std::size_t get_zone_count() const { return placement_.get_zone_count(); }
  [[nodiscard]] bool has_gateway(const EndpointId& endpoint) const {
    return has_complete_gateway_ || !list_candidates(endpoint, {}).empty();
  }
  // A worker that reaches no core node reports an empty range of deadlines that ends at 0.
  [[nodiscard]] bool reaches_core() const {
    return std::ranges::any_of(statuses_, [](const LiveTrunk& trunk) {
      const GatewayStatus& status = trunk.second;
      return status.max_deadline != ClusterTime{} || status.min_deadline <= status.max_deadline;
    });
  }

 private:
  using Statuses = std::map<TrunkId, GatewayStatus>;
  using LiveTrunk = Statuses::value_type;

  struct Candidate {
    const LiveTrunk* trunk = nullptr;
    std::uint64_t weight = 0;
    bool is_avoided = false;
    bool is_minority = false;
    bool is_unresponsive = false;
    bool is_in_route_zone = false;

    [[nodiscard]] GatewayChoice make_choice() const;
  };
  using Candidates = absl::InlinedVector<Candidate, 16>;
  struct Gateway {
    [[nodiscard]] Candidate select_worker(const EndpointId& endpoint) const;

    std::uint64_t process_id = 0;
    std::vector<const LiveTrunk*> trunks_by_worker;  // Null for a worker without a live trunk.
    bool is_avoided = false;
  };

  // Returns the gateways whose ranges suit `deadline` best.
  [[nodiscard]] Candidates list_candidates(const EndpointId& endpoint, ClusterTime deadline) const;
  void sort_candidates(const EndpointId& endpoint, Candidates& candidates, bool is_offer) const;
  void index_gateways();

  Placement placement_;
  Statuses statuses_;
  absl::flat_hash_set<TrunkId> unresponsive_ids_;
  // The rest is derived from `statuses_`.
  std::vector<Gateway> gateways_;
  absl::flat_hash_map<std::uint64_t, TrunkId> trunks_by_sender_;
  bool has_complete_gateway_ = false;  // Every worker of some gateway has a live trunk.
  bool has_several_zones_ = false;
};

}  // namespace sigedge::proxy
