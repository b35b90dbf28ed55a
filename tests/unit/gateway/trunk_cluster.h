// The trunks of three proxies and three gateways, in virtual time.
#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <functional>
#include <map>
#include <random>
#include <string>
#include <vector>

#include "crypto/system_random.h"
#include "gateway/relay/relay.h"
#include "proxy/gateways/gateway_trunks.h"

namespace sigedge::gateway {

// Each zone has one proxy and one gateway with two workers. The parameter seeds the phase of each
// trunk's heartbeats, and the order in which trunks reopen.
class TrunkClusterTest : public testing::TestWithParam<int> {
 protected:
  static constexpr std::size_t kZoneCount = 3;
  static constexpr std::uint16_t kWorkerCount = 2;
  static constexpr Duration kStep = 10ms;

  struct ProxyNode final : TrunkOutput {
    ProxyNode(TrunkClusterTest& owner, std::size_t index)
        : test(owner),
          zone(std::to_string(index)),
          epoch(static_cast<ShortEpoch>((index + 1) << 8)) {}

    bool send_trunk_message(TrunkId trunk_id, ByteView message) override {
      test.packets_.push_back({trunk_id, /*is_uplink=*/true, copy_bytes(message)});
      return true;
    }
    void close_trunk(TrunkId /*trunk_id*/) override {}

    TrunkClusterTest& test;
    const std::string zone;
    ShortEpoch epoch;
    ProxyId id{};
    proxy::GatewayTrunks trunks{*this, [](const auto& /*outcome*/) {}};
  };

  struct GatewayNode final : RelayOutput {
    GatewayNode(TrunkClusterTest& owner, std::size_t index, std::uint16_t worker_index)
        : test(owner),
          zone_index(index),
          relay(get_system_random(), *this, GatewayWorkerId{index + 1, worker_index, kWorkerCount},
                std::to_string(index)) {}

    bool send_trunk_message(TrunkId trunk_id, ByteView message) override {
      test.packets_.push_back({trunk_id, /*is_uplink=*/false, copy_bytes(message)});
      return true;
    }
    void close_trunk(TrunkId /*trunk_id*/) override {}
    void deliver_message(const UplinkMessage& message) override {
      test.deliveries_[message.key.peer].push_back({zone_index, test.now_});
    }
    void complete_send(std::uint64_t /*number*/, SendOutcome /*outcome*/,
                       Bytes /*message*/) override {}

    TrunkClusterTest& test;
    const std::size_t zone_index;
    Relay relay;
    MonotonicTime paused_until;
  };

  struct Link {
    std::size_t proxy_index = 0;
    GatewayNode* gateway = nullptr;
    TrunkId trunk_id = 0;         // Congruent to the link's index.
    MonotonicTime blocked_until;  // Packets are lost until then.
    MonotonicTime stalled_until;  // Those of the gateway wait until then.
  };
  struct Packet {
    TrunkId trunk_id = 0;
    bool is_uplink = false;
    Bytes content;
  };

  TrunkClusterTest() : generator_(GetParam()) {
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
      for (GatewayNode& gateway : gateways_) {
        if (now_ >= gateway.paused_until) gateway.relay.handle_timeout(now_);
      }
      for (Link& link : links_) open_trunk(link);
      for (std::size_t index = 0; index < kZoneCount; ++index) {
        // The proxies tick every 50 ms, at different times.
        if ((now_.time_since_epoch() / kStep + 2 * index) % 5 != 0) continue;
        proxies_[index].trunks.handle_tick(now_, make_status(proxies_[index]));
      }
      deliver_packets();
      run_step();
    }
  }

  // `endpoint` is that of a new phone.
  struct Message {
    EndpointId endpoint;
    ClusterTime deadline;
  };
  struct Delivery {
    std::size_t zone_index = 0;
    MonotonicTime time;
  };

  Message make_message() {
    return {make_endpoint_id(std::to_string(++message_count_), {}),
            get_cluster_time() + timing::kSendTimeout};
  }

  void send_copy(const Message& message, std::size_t route_index, const GatewayNameFrame& name) {
    const FragmentFrame fragment{{1, 1}, message.deadline, 0, 1, to_byte_view("request")};
    Bytes encoding;
    ByteWriter writer(encoding);
    write_frame(writer, fragment);
    get_route_trunks(message, route_index)
        .relay_fragment(now_, {}, {message.endpoint, "alice", encoding}, fragment, &name);
    deliver_packets();
  }

  [[nodiscard]] ClusterTime get_cluster_time() const {
    return ClusterTime(now_.time_since_epoch());
  }

  [[nodiscard]] ProxyStatus make_status(const ProxyNode& proxy) const {
    ProxyStatus status{proxy.id,           0,          1,
                       get_cluster_time(), proxy.zone, ClusterSummary{kZoneCount, 2, 30s}};
    status.epoch = proxy.epoch;
    return status;
  }

  proxy::GatewayTrunks& get_route_trunks(const Message& message, std::size_t route_index) {
    return get_route_proxy(message, route_index).trunks;
  }

  ProxyNode& get_route_proxy(const Message& message, std::size_t route_index) {
    const ProxyId proxy_id = planner_->plan_routes(message.endpoint).proxy_ids[route_index];
    return *std::ranges::find(proxies_, proxy_id, &ProxyNode::id);
  }

  void open_trunk(Link& link) {
    ProxyNode& proxy = proxies_[link.proxy_index];
    if (now_ < std::max(link.blocked_until, link.gateway->paused_until) ||
        proxy.trunks.has_trunk(link.trunk_id))
      return;
    link.trunk_id += links_.size();
    link.gateway->relay.handle_trunk_open(now_, link.trunk_id);
    proxy.trunks.add_trunk(now_, link.trunk_id, make_status(proxy));
  }

  void deliver_packets() {
    std::deque<Packet> waiting_packets;
    for (; !packets_.empty(); packets_.pop_front()) {
      const auto& [trunk_id, is_uplink, content] = packets_.front();
      const Link& link = links_[trunk_id % links_.size()];
      if (now_ < link.blocked_until) continue;
      if (now_ < (is_uplink ? link.gateway->paused_until : link.stalled_until)) {
        waiting_packets.push_back(packets_.front());
        continue;
      }
      if (is_uplink) {
        link.gateway->relay.handle_trunk_message(now_, trunk_id, content);
        continue;
      }
      proxy::GatewayTrunks& trunks = proxies_[link.proxy_index].trunks;
      const TrunkMessage message = decode_trunk_message(content).value();
      if (const auto* status = std::get_if<GatewayStatus>(&message)) {
        trunks.update_status(now_, trunk_id, *status);
      } else if (const auto* ping = std::get_if<Ping>(&message)) {
        trunks.handle_ping_reply(now_, trunk_id, *ping);
      } else if (const auto* report = std::get_if<DemotionReport>(&message)) {
        trunks.handle_demotion_report(now_, trunk_id, *report);
      } else if (const auto* returned = std::get_if<ReturnedFrame>(&message)) {
        trunks.handle_returned_frame(now_, trunk_id, *returned);
      }
    }
    packets_ = std::move(waiting_packets);
  }

  std::mt19937 generator_;
  MonotonicTime now_{1h};
  std::shared_ptr<const RoutePlanner> planner_;
  std::deque<ProxyNode> proxies_;
  std::deque<GatewayNode> gateways_;
  std::vector<Link> links_;
  std::deque<Packet> packets_;
  std::map<EndpointId, std::vector<Delivery>> deliveries_;
  std::uint64_t message_count_ = 0;
};

}  // namespace sigedge::gateway
