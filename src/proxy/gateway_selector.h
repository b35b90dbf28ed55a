#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "protocol/frames.h"
#include "protocol/placement.h"
#include "protocol/trunk_messages.h"

namespace sigedge::proxy {

// The worker of one gateway that serves an endpoint.
struct GatewayChoice {
  TrunkId trunk_id = 0;
  GatewayId gateway_id{};
  bool is_first_offer = true;
};

// Ranks the gateways with a live trunk for an endpoint. Proxies with the same membership and live
// gateways agree, so that one gateway sees all copies of a message and can suppress duplicates.
class GatewaySelector {
 public:
  // Of all proxies, whether or not they are lost.
  void set_placement(Placement placement) { placement_ = std::move(placement); }
  // Returns whether plan_detours() may have changed.
  bool update_status(TrunkId trunk_id, const GatewayStatus& status);
  // Until its next status, the gateway worker reaches no core node and no zone. Returns as above.
  bool mark_unresponsive(TrunkId trunk_id);
  void remove_trunk(TrunkId trunk_id);
  // Until `ends_at`, the gateway worker gets only the fragments that name it or that no other
  // gateway accepts, and it is offered last.
  void start_probation(TrunkId trunk_id, MonotonicTime ends_at) { probations_[trunk_id] = ends_at; }
  void remove_expired_probations(MonotonicTime now);

  // Returns the named gateway, unless it is missing or another suits `deadline` better.
  [[nodiscard]] std::optional<GatewayChoice> select_by_name(const EndpointId& endpoint,
                                                            ClusterTime deadline,
                                                            GatewayId name) const;
  // Returns the names that select_by_name() accepts, starting with its choice for any other name.
  [[nodiscard]] GatewayOfferFrame make_offer(const EndpointId& endpoint,
                                             ClusterTime deadline) const;
  // Returns a detour for each core node that only some gateways reach.
  [[nodiscard]] std::vector<Detour> plan_detours() const;

  [[nodiscard]] std::optional<TrunkId> find_sender_trunk(std::uint64_t sender_instance) const;
  [[nodiscard]] std::optional<TrunkId> find_gateway_trunk(const EndpointId& endpoint,
                                                          GatewayId gateway_id) const;
  [[nodiscard]] std::size_t get_trunk_count() const { return statuses_.size(); }
  [[nodiscard]] bool has_status(TrunkId trunk_id) const { return statuses_.contains(trunk_id); }
  // Returns whether any gateway accepts `deadline`, and hears proxies of at least half of the
  // zones.
  [[nodiscard]] bool has_majority_gateway(ClusterTime deadline) const;
  [[nodiscard]] bool has_gateway(const EndpointId& endpoint) const {
    return has_complete_gateway_ || !list_candidates(endpoint, {}).empty();
  }

 private:
  using Statuses = std::map<TrunkId, GatewayStatus>;
  using LiveTrunk = Statuses::value_type;

  struct Candidate {
    const LiveTrunk* trunk = nullptr;
    std::uint64_t weight = 0;
    bool is_on_probation = false;
    bool is_in_route_zone = false;

    [[nodiscard]] GatewayChoice make_choice() const;
  };
  using Candidates = absl::InlinedVector<Candidate, 16>;
  struct Gateway {
    [[nodiscard]] Candidate select_worker(const EndpointId& endpoint) const;

    std::uint64_t process_id = 0;
    std::vector<const LiveTrunk*> trunks_by_worker;  // Null for a worker without a live trunk.
  };

  // Returns the gateways whose ranges suit `deadline` best.
  [[nodiscard]] Candidates list_candidates(const EndpointId& endpoint, ClusterTime deadline) const;
  void sort_for_offer(const EndpointId& endpoint, Candidates& candidates) const;
  void index_gateways();

  Placement placement_;
  std::map<TrunkId, MonotonicTime> probations_;
  Statuses statuses_;
  // The rest is derived from `statuses_`.
  std::vector<Gateway> gateways_;
  absl::flat_hash_map<std::uint64_t, TrunkId> trunks_by_sender_;
  bool has_complete_gateway_ = false;  // Every worker of some gateway has a live trunk.
  bool has_several_zones_ = false;
};

}  // namespace sigedge::proxy
