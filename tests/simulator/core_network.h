#pragma once

#include <map>
#include <vector>

#include "gateway/core_pool.h"
#include "simulator/host.h"

namespace sigedge::simulator {

struct World;

enum class CoreCondition : std::uint8_t {
  kHealthy,
  kRefusing,  // It answers 503.
  kHung,      // Its kernel acknowledges data, which it does not answer.
  kDown,      // It refuses connections.
  kCutOff,    // No packet of the gateway reaches it.
};

// The nodes of the SIP core, and the gateways' paths to them.
class CoreNetwork {
 public:
  explicit CoreNetwork(World& world);

  [[nodiscard]] const std::vector<gateway::CoreMember>& get_members() const { return members_; }
  [[nodiscard]] CoreCondition get_condition(const Host& gateway, const SocketAddress& node) const;
  [[nodiscard]] bool is_cut_off(const Host& gateway) const;

  void fail_node(const SocketAddress& node, CoreCondition condition, Duration duration);
  void cut_off_gateway(const Host& gateway, Duration duration);

  // Throws a Violation if `gateway` has selected a node that failed over 3 s ago, although it could
  // have known of a healthy one: it has observed the core since `observing_since`.
  void check_selection(const Host& gateway, const SocketAddress& node,
                       Duration observing_since) const;

 private:
  struct Fault {
    CoreCondition condition{};
    Duration start{};
    Duration end{};
  };

  World& world_;
  std::vector<gateway::CoreMember> members_;
  std::map<SocketAddress, Fault> latest_faults_;
  std::map<const Host*, Duration> cut_off_until_;
};

}  // namespace sigedge::simulator
