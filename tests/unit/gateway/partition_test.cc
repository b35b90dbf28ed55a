// The trunks of three proxies and three gateways while a zone is cut off and rejoins, in virtual
// time.

#include <gmock/gmock.h>

#include <algorithm>
#include <deque>
#include <functional>
#include <map>
#include <random>
#include <set>
#include <string>
#include <vector>

#include "crypto/system_random.h"
#include "gateway/relay.h"
#include "proxy/gateway_trunks.h"

namespace sigedge::gateway {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::Each;
using testing::ElementsAre;
using testing::Key;
using testing::Le;
using testing::Not;

// Each zone has one proxy and one gateway with two workers. The parameter seeds the phase of each
// trunk's heartbeats, and the order in which trunks reopen.
class PartitionTest : public testing::TestWithParam<int> {
 protected:
  static constexpr std::size_t kZoneCount = 3;
  static constexpr std::uint16_t kWorkerCount = 2;
  static constexpr std::size_t kIsolatedZone = 0;
  static constexpr Duration kStep = 50ms;

  struct ProxyNode final : TrunkOutput {
    ProxyNode(PartitionTest& owner, std::size_t index) : test(owner), zone(std::to_string(index)) {}

    bool send_trunk_message(TrunkId trunk_id, ByteView message) override {
      test.packets_.push_back({trunk_id, /*is_uplink=*/true, copy_bytes(message)});
      return true;
    }
    void close_trunk(TrunkId /*trunk_id*/) override {}

    PartitionTest& test;
    const std::string zone;
    ProxyId id{};
    proxy::GatewayTrunks trunks{*this, [](const auto& /*outcome*/) {}};
  };

  struct GatewayNode final : RelayOutput {
    GatewayNode(PartitionTest& owner, std::size_t index, std::uint16_t worker_index)
        : test(owner),
          zone_index(index),
          relay(get_system_random(), *this, GatewayWorkerId{index + 1, worker_index, kWorkerCount},
                std::to_string(index)) {}

    bool send_trunk_message(TrunkId trunk_id, ByteView message) override {
      test.packets_.push_back({trunk_id, /*is_uplink=*/false, copy_bytes(message)});
      return true;
    }
    void close_trunk(TrunkId /*trunk_id*/) override {}
    void deliver_message(const UplinkMessage& /*message*/) override {
      test.delivering_zones_.push_back(zone_index);
    }
    void complete_send(std::uint64_t /*number*/, SendOutcome /*outcome*/,
                       Bytes /*message*/) override {}

    PartitionTest& test;
    const std::size_t zone_index;
    Relay relay;
  };

  struct Link {
    std::size_t proxy_index = 0;
    GatewayNode* gateway = nullptr;
    TrunkId trunk_id = 0;  // Congruent to the link's index.
    MonotonicTime blocked_until;
  };
  struct Packet {
    TrunkId trunk_id = 0;
    bool is_uplink = false;
    Bytes content;
  };

  PartitionTest() : generator_(GetParam()) {
    std::vector<ProxyMember> members;
    for (std::size_t index = 0; index < kZoneCount; ++index) {
      const std::string& zone = proxies_.emplace_back(*this, index).zone;
      members.push_back({.name = zone, .zone = zone, .addresses = {SocketAddress{}}});
      for (std::uint16_t worker = 0; worker < kWorkerCount; ++worker) {
        gateways_.emplace_back(*this, index, worker);
      }
    }
    planner_ = std::make_shared<RoutePlanner>(members);
    for (const auto& [proxy_id, member] : planner_->get_members()) {
      const std::size_t index = std::stoul(member.zone);
      proxies_[index].id = proxy_id;
      proxies_[index].trunks.set_route_planner(planner_);
      proxies_[index].trunks.set_expected_count(gateways_.size());
      for (GatewayNode& gateway : gateways_) {
        links_.push_back({index, &gateway, static_cast<TrunkId>(links_.size()), kNoDeadline});
      }
    }
    restore_links();
    advance_time(15s);
  }

  void cut_off_zone() {
    for (Link& link : links_) {
      if ((link.proxy_index == kIsolatedZone) != (link.gateway->zone_index == kIsolatedZone)) {
        link.blocked_until = kNoDeadline;
      }
    }
  }

  void cut_off_gateway() {
    for (Link& link : links_) {
      if (link.gateway->zone_index == kIsolatedZone) link.blocked_until = kNoDeadline;
    }
  }

  void restore_links() {
    for (Link& link : links_) {
      if (link.blocked_until == kNoDeadline)
        link.blocked_until = now_ + 1ms * static_cast<int>(generator_() % 2000);
    }
  }

  void advance_time(
      Duration duration, const std::function<void()>& run_step = [] {}) {
    for (const MonotonicTime end = now_ + duration; now_ < end;) {
      now_ += kStep;
      for (GatewayNode& gateway : gateways_) gateway.relay.handle_timeout(now_);
      for (Link& link : links_) open_trunk(link);
      for (ProxyNode& proxy : proxies_) proxy.trunks.handle_tick(now_, make_status(proxy));
      deliver_packets();
      run_step();
    }
  }

  // Starts a message of a new phone, whose copies send_copy() sends.
  void start_message() {
    endpoint_ = make_endpoint_id(std::to_string(++message_count_), {});
    delivering_zones_.clear();
  }

  void send_copy(std::size_t route_index, const GatewayNameFrame* name) {
    const FragmentFrame fragment{
        {1, 1}, get_cluster_time() + timing::kSendTimeout, 0, 1, to_byte_view("request")};
    Bytes encoding;
    ByteWriter writer(encoding);
    write_frame(writer, fragment);
    get_route_trunks(route_index)
        .relay_fragment(now_, {}, {endpoint_, "alice", encoding}, fragment, name);
    deliver_packets();
  }

  // Sends two copies of messages that name the first route's first offer. Returns the messages by
  // their delivery count.
  std::map<std::size_t, int> send_messages(Duration duration) {
    std::map<std::size_t, int> message_counts;
    advance_time(duration, [&] {
      for (int count = 0; count < 8; ++count) {
        send_message();
        ++message_counts[delivering_zones_.size()];
      }
    });
    return message_counts;
  }

  void send_message() {
    start_message();
    const GatewayNameFrame name{get_route_trunks(0).make_offer(endpoint_).gateway_ids[0], 2};
    for (const std::size_t index : {0, 1}) send_copy(index, &name);
  }

  // Returns the zones that deliver for phones that name the first offer.
  std::set<std::size_t> collect_delivering_zones(Duration duration) {
    std::set<std::size_t> zones;
    advance_time(duration, [&] {
      send_message();
      zones.insert(delivering_zones_.begin(), delivering_zones_.end());
    });
    return zones;
  }

  // Returns the zones that deliver a retransmission through the isolated zone's proxy. It names a
  // gateway of another zone, and has the quorum that docs/protocol.md gives it.
  std::set<std::size_t> collect_retransmission_zones(Duration duration) {
    std::set<std::size_t> zones;
    advance_time(duration, [&] {
      start_message();
      for (std::size_t index = 0; index < kZoneCount; ++index) {
        const proxy::GatewayTrunks& trunks = get_route_trunks(index);
        if (&trunks != &proxies_[kIsolatedZone].trunks) continue;
        const std::uint8_t quorum = trunks.make_offer(endpoint_).is_minority ? 0 : 1;
        const GatewayNameFrame name{make_gateway_id(kZoneCount), quorum,
                                    /*is_retransmission=*/true};
        send_copy(index, &name);
      }
      zones.insert(delivering_zones_.begin(), delivering_zones_.end());
    });
    return zones;
  }

 private:
  [[nodiscard]] ClusterTime get_cluster_time() const {
    return ClusterTime(now_.time_since_epoch());
  }

  [[nodiscard]] ProxyStatus make_status(const ProxyNode& proxy) const {
    return {proxy.id, 0, 1, get_cluster_time(), proxy.zone, ClusterSummary{kZoneCount, 2, 30s}};
  }

  proxy::GatewayTrunks& get_route_trunks(std::size_t route_index) {
    const ProxyId proxy_id = planner_->plan_routes(endpoint_, {}).entries[route_index].proxy_id;
    return std::ranges::find(proxies_, proxy_id, &ProxyNode::id)->trunks;
  }

  void open_trunk(Link& link) {
    ProxyNode& proxy = proxies_[link.proxy_index];
    if (now_ < link.blocked_until || proxy.trunks.has_trunk(link.trunk_id)) return;
    link.trunk_id += links_.size();
    link.gateway->relay.handle_trunk_open(now_, link.trunk_id);
    proxy.trunks.add_trunk(now_, link.trunk_id, make_status(proxy));
  }

  void deliver_packets() {
    for (; !packets_.empty(); packets_.pop_front()) {
      const auto& [trunk_id, is_uplink, content] = packets_.front();
      const Link& link = links_[trunk_id % links_.size()];
      if (now_ < link.blocked_until) continue;
      if (is_uplink) {
        link.gateway->relay.handle_trunk_message(now_, trunk_id, content);
        continue;
      }
      proxy::GatewayTrunks& trunks = proxies_[link.proxy_index].trunks;
      const TrunkMessage message = decode_trunk_message(content).value();
      if (const auto* status = std::get_if<GatewayStatus>(&message)) {
        trunks.update_status(now_, trunk_id, *status);
      }
    }
  }

  std::mt19937 generator_;
  MonotonicTime now_{1h};
  std::shared_ptr<const RoutePlanner> planner_;
  std::deque<ProxyNode> proxies_;
  std::deque<GatewayNode> gateways_;
  std::vector<Link> links_;
  std::deque<Packet> packets_;
  // These two are of the latest message.
  EndpointId endpoint_;
  std::vector<std::size_t> delivering_zones_;
  std::uint64_t message_count_ = 0;
};

TEST_P(PartitionTest, DeliversTwoCopiesAtMostOnceWhileTrunksTimeOut) {
  cut_off_zone();
  EXPECT_THAT(send_messages(3s), Each(Key(Le(1))));
  EXPECT_THAT(send_messages(2s), ElementsAre(Key(1)));
}

TEST_P(PartitionTest, DeliversTwoCopiesOnceWhileZoneRejoins) {
  cut_off_zone();
  advance_time(5s);
  restore_links();
  EXPECT_THAT(send_messages(15s), ElementsAre(Key(1)));
}

TEST_P(PartitionTest, DeliversTwoCopiesOnceWhileGatewayRejoins) {
  cut_off_gateway();
  advance_time(5s);
  restore_links();
  EXPECT_THAT(send_messages(15s), ElementsAre(Key(1)));
}

// Its gateway would send a SIP retransmission to another core node than the first request reached.
TEST_P(PartitionTest, AvoidsReturningZoneUntilGatewaysAgreeOnCoreNodes) {
  cut_off_zone();
  advance_time(5s);
  restore_links();
  advance_time(2s);
  EXPECT_EQ(collect_delivering_zones(7s), (std::set<std::size_t>{1, 2}));
  advance_time(4s);
  EXPECT_EQ(collect_delivering_zones(3s), (std::set<std::size_t>{0, 1, 2}));
}

TEST_P(PartitionTest, DivertsNoRetransmissionToReturningZone) {
  cut_off_zone();
  advance_time(5s);
  restore_links();
  EXPECT_THAT(collect_retransmission_zones(9s), AllOf(Contains(2), Not(Contains(kIsolatedZone))));
}

INSTANTIATE_TEST_SUITE_P(Seeds, PartitionTest, testing::Range(0, 10));

}  // namespace
}  // namespace sigedge::gateway
