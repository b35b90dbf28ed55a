#include "gateway/core/core_pool.h"

#include <gmock/gmock.h>

#include <map>
#include <set>
#include <vector>

#include "gateway/drain_policy.h"

namespace sigedge::gateway {
namespace {

class CorePoolTest : public testing::Test, protected CorePoolOutput {
 protected:
  enum class Behavior : std::uint8_t { kHealthy, kRefusing, kHung, kCutOff };

  CorePoolTest() { start_pool(Transport::kTcp); }

  void start_pool(Transport transport) {
    pool.emplace(transport, static_cast<CorePoolOutput&>(*this)).set_members(now, members);
    advance_time(1s);
  }
  void advance_time(Duration duration) {
    for (const MonotonicTime end = now + duration; now < end;) {
      pool->handle_tick(now += kGatewayTickInterval);
    }
  }
  [[nodiscard]] std::vector<SocketAddress> select_nodes() const {
    std::vector<SocketAddress> nodes(300);
    for (std::size_t index = 0; index < nodes.size(); ++index) {
      nodes[index] = pool->select_node(make_endpoint_id(std::to_string(index), {}));
    }
    return nodes;
  }
  [[nodiscard]] SocketAddress select_dialog_node(std::string_view next_hop) const {
    return pool->select_dialog_node({}, *sip::parse_host_port(next_hop));
  }
  void set_all_behaviors(Behavior behavior) {
    for (const CoreMember& member : members) behaviors[member.address] = behavior;
  }

  void open_connections(const SocketAddress& node) override { connected_nodes.insert(node); }
  void close_connections(const SocketAddress& node) override { connected_nodes.erase(node); }
  void send_probe(const SocketAddress& node) override {
    if (behaviors[node] == Behavior::kCutOff) return;
    pool->record_tcp_acknowledgement(node);
    if (behaviors[node] == Behavior::kHung) return;
    ++probe_count;
    pool->record_response_time(node, response_times[node]);
    pool->record_probe_response(node, behaviors[node] == Behavior::kRefusing ? 503 : 405);
  }
  void report_node_state(const SocketAddress& /*node*/, CoreNodeState /*state*/) override {}
  void withdraw_unsent_messages(const SocketAddress& node) override {
    withdrawn_nodes.insert(node);
  }
  void set_core_reachable(bool value) override { is_reachable = value; }

  const SocketAddress first = *parse_socket_address("192.0.2.1:5060");
  std::vector<CoreMember> members = {
      {first, "first.example.net:5060"},
      {*parse_socket_address("192.0.2.2:5060"), "shared.example.net:5060"},
      {*parse_socket_address("192.0.2.3:5060"), "shared.example.net:5060"}};
  MonotonicTime now{1h};
  std::map<SocketAddress, Behavior> behaviors;
  std::map<SocketAddress, Duration> response_times;
  std::size_t probe_count = 0;
  std::set<SocketAddress> connected_nodes;
  std::set<SocketAddress> withdrawn_nodes;
  bool is_reachable = true;
  std::optional<CorePool> pool;
};

TEST_F(CorePoolTest, SlowNodeLosesOnlyItsPhonesAndKeepsItsDialogs) {
  pool->set_fast_probing(GatewayWorkerId{});
  advance_time(1s);
  const std::vector<SocketAddress> initial_nodes = select_nodes();
  response_times[first] = 300ms;
  advance_time(300ms);
  const std::vector<SocketAddress> nodes = select_nodes();
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    EXPECT_EQ(nodes[index] != initial_nodes[index], initial_nodes[index] == first);
  }
  EXPECT_EQ(select_dialog_node("192.0.2.1:5060"), first);

  response_times[first] = {};
  advance_time(PeerRanking::kMinHoldTime - 1s);
  EXPECT_EQ(select_nodes(), nodes);
  advance_time(2s);
  EXPECT_EQ(select_nodes(), initial_nodes);
}

TEST_F(CorePoolTest, PhonesStayWhileMostNodesAreSlow) {
  const std::vector<SocketAddress> initial_nodes = select_nodes();
  response_times = {{members[0].address, 900ms}, {members[1].address, 600ms}};
  advance_time(5s);
  EXPECT_EQ(select_nodes(), initial_nodes);
}

TEST_F(CorePoolTest, WorkersShareTheFastProbes) {
  pool->set_fast_probing(GatewayWorkerId{.worker_index = 1, .worker_count = 2});
  advance_time(1s);
  probe_count = 0;
  advance_time(20 * kFastProbeInterval);
  EXPECT_EQ(probe_count, 10 * members.size());
}

TEST_F(CorePoolTest, SpreadsPhonesIndependentlyOfTheOrderOfMembers) {
  const std::vector<SocketAddress> nodes = select_nodes();
  for (const CoreMember& member : members) EXPECT_GT(std::ranges::count(nodes, member.address), 70);
  std::ranges::reverse(members);
  start_pool(Transport::kTcp);
  EXPECT_EQ(select_nodes(), nodes);
}

TEST_F(CorePoolTest, MovesOnlyThePhonesOfAFailedNodeAndMovesThemBack) {
  const std::vector<SocketAddress> initial_nodes = select_nodes();
  for (const Behavior behavior : {Behavior::kRefusing, Behavior::kHung, Behavior::kCutOff}) {
    behaviors[first] = behavior;
    advance_time(2100ms);
    const std::vector<SocketAddress> nodes = select_nodes();
    for (std::size_t index = 0; index < nodes.size(); ++index) {
      EXPECT_EQ(nodes[index] == initial_nodes[index], initial_nodes[index] != first);
    }
    EXPECT_EQ(withdrawn_nodes.contains(first), behavior == Behavior::kCutOff);
    behaviors.clear();
    advance_time(6s);
    EXPECT_EQ(select_nodes(), behavior == Behavior::kRefusing ? initial_nodes : nodes);
    EXPECT_EQ(select_dialog_node("192.0.2.1"), first);
    advance_time(2s);
    EXPECT_EQ(select_nodes(), initial_nodes);
  }
}

TEST_F(CorePoolTest, AvoidsANodeThatRefusesConnectionsAtTheNextTick) {
  behaviors[first] = Behavior::kCutOff;
  pool->record_connect_failure(first);
  advance_time(kGatewayTickInterval);
  EXPECT_EQ(std::ranges::count(select_nodes(), first), 0);
}

TEST_F(CorePoolTest, SendsToAllNodesIfNoneAnswersProbes) {
  const std::vector<SocketAddress> nodes = select_nodes();
  set_all_behaviors(Behavior::kHung);
  for (const Transport transport : {Transport::kTcp, Transport::kUdp}) {
    start_pool(transport);
    advance_time(5s);
    EXPECT_EQ(select_nodes(), nodes);
    EXPECT_EQ(is_reachable, transport == Transport::kTcp);
  }
}

TEST_F(CorePoolTest, KeepsMessagesThatStillArriveAfterItLostTheCore) {
  set_all_behaviors(Behavior::kCutOff);
  advance_time(3s);
  EXPECT_FALSE(is_reachable);
  EXPECT_EQ(std::exchange(withdrawn_nodes, {}).size(), 3);
  advance_time(3s);
  EXPECT_TRUE(withdrawn_nodes.empty());
  behaviors.erase(first);
  advance_time(1s);
  EXPECT_TRUE(is_reachable);
  EXPECT_EQ(withdrawn_nodes.size(), 2);
}

TEST_F(CorePoolTest, DoesNotCountItsOwnPauseAgainstNodes) {
  set_all_behaviors(Behavior::kCutOff);
  advance_time(kCoreProbeInterval);
  pool->handle_tick(now += 5s);
  EXPECT_EQ(pool->count_members(CoreNodeState::kAvailable), 3);
}

TEST_F(CorePoolTest, RoutesADialogToItsNodeUnlessThatHasFailed) {
  behaviors[first] = Behavior::kRefusing;
  advance_time(1s);
  EXPECT_EQ(select_dialog_node("192.0.2.1"), first);
  EXPECT_EQ(select_dialog_node("First.Example.Net"), first);
  for (const char* next_hop : {"192.0.2.1:22", "198.51.100.1", "shared.example.net"}) {
    EXPECT_EQ(select_dialog_node(next_hop), pool->select_node({}));
  }
  behaviors[first] = Behavior::kHung;
  advance_time(2100ms);
  EXPECT_NE(select_dialog_node("192.0.2.1"), first);
}

TEST_F(CorePoolTest, MovesTheDialogsOfAStoppingNodeUntilItsNextAnswer) {
  behaviors[first] = Behavior::kRefusing;
  advance_time(1s);
  pool->record_probe_response(first, 503, /*is_stopping=*/true);
  EXPECT_NE(select_dialog_node("192.0.2.1"), first);
  advance_time(1s);
  EXPECT_EQ(select_dialog_node("192.0.2.1"), first);
}

TEST_F(CorePoolTest, KeepsARemovedNodeForItsDialogsUntilItStops) {
  pool->set_members(now, std::span(members).subspan(1));
  advance_time(1min);
  EXPECT_EQ(std::ranges::count(select_nodes(), first), 0);
  EXPECT_EQ(select_dialog_node("192.0.2.1"), first);
  behaviors[first] = Behavior::kCutOff;
  advance_time(2100ms);
  EXPECT_FALSE(connected_nodes.contains(first));
  EXPECT_FALSE(pool->has_node_ip(first.ip));
}

TEST(DrainPolicyTest, WaitsForEachKindOfWorkAndThenForTheIdleTime) {
  MonotonicTime now{1h};
  const Drain drain{now};
  WorkerActivity activity;
  RelayStatistics statistics;
  const auto get_later_state = [&] {
    activity.update_last_busy_time(now, statistics);
    now += timing::kDrainIdleTime;
    return drain.get_state(now, activity.update_last_busy_time(now, statistics));
  };
  EXPECT_EQ(drain.get_state(now + 1s, {}), DrainState::kBusy);
  activity.start_uplink_message();
  EXPECT_EQ(get_later_state(), DrainState::kBusy);
  activity.finish_uplink_message();
  activity.record_invite_response("branch", 180);
  EXPECT_EQ(get_later_state(), DrainState::kBusy);
  activity.record_invite_response("branch", 486);
  EXPECT_EQ(get_later_state(), DrainState::kIdle);
  statistics.pending_send_count = 1;
  EXPECT_EQ(get_later_state(), DrainState::kBusy);
  now += drain.timeout;
  EXPECT_EQ(get_later_state(), DrainState::kTimedOut);
}

TEST(DrainPolicyTest, IgnoresProvisionalResponseAfterFinalOne) {
  const MonotonicTime now{1h};
  WorkerActivity activity;
  activity.record_invite_response("branch", 486);
  activity.update_last_busy_time(now, {});
  activity.record_invite_response("branch", 180);
  EXPECT_LT(activity.update_last_busy_time(now, {}), now);
  activity.record_invite_response("other branch", 180);
  EXPECT_EQ(activity.update_last_busy_time(now, {}), now);
}

}  // namespace
}  // namespace sigedge::gateway
