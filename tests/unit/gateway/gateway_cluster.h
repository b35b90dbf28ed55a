// GatewayWorkers between one proxy's GatewayTrunks and two scripted core nodes, in virtual time.
#pragma once

#include <gmock/gmock.h>

#include <deque>
#include <functional>
#include <set>

#include "crypto/system_random.h"
#include "gateway/worker/gateway_worker.h"
#include "protocol/limits.h"
#include "proxy/gateways/gateway_trunks.h"
#include "unit/sip/rules_helpers.h"

namespace sigedge::gateway {

inline SocketAddress get_node_address(std::uint8_t index) {
  return {IpAddress::from_ipv4({192, 0, 2, index}), 5060};
}

// With `to_parameters`, the request is in a dialog whose next hop is node 0.
inline std::string make_test_request(std::string_view method, std::string_view to_parameters = {},
                                     std::string_view header_lines = {},
                                     std::size_t body_size = 0) {
  return fmt::format(
      "{0} sip:bob@192.0.2.0 SIP/2.0\r\nVia: SIP/2.0/TCP 192.0.2.0;branch=z9hG4bK1\r\n"
      "From: <sip:alice@example.net>;tag=1\r\nTo: <sip:bob@example.net>{1}\r\n{2}"
      "Call-ID: 1\r\nCSeq: 1 {0}\r\nContent-Length: {3}\r\n\r\n{4}",
      method, to_parameters, header_lines, body_size, std::string(body_size, 'x'));
}

class GatewayCluster : public TrunkOutput {
 public:
  struct Gateway final : GatewayWorkerOutput {
    Gateway(GatewayCluster& fixture, TrunkId trunk_id)
        : test(fixture),
          index(trunk_id),
          worker(test.now_, {.id = {index + 1}, .sip = test.sip_options_}, test.key_ring_,
                 get_system_random(), metrics, *this) {}

    bool send_trunk_message(TrunkId /*trunk_id*/, ByteView message) override {
      test.tasks_.emplace_back(
          [this, bytes = copy_bytes(message)] { test.receive_at_proxy(index, bytes); });
      return true;
    }
    void send_to_core(const sip::Peer& destination, std::size_t, CoreMessage message) override {
      if (cut_nodes.contains(destination.address))
        return stalled_messages.push_back(std::move(message));
      test.tasks_.emplace_back([=, this] { test.receive_at_node(*this, destination, message); });
    }
    void send_response(const sip::ReturnPath& path, CoreMessage response) override {
      send_to_core(path.source, 0, std::move(response));
    }
    void close_trunk(TrunkId /*trunk_id*/) override { ADD_FAILURE() << "closed trunk " << index; }
    void maintain_connections(const SocketAddress&, std::size_t) override {}
    void release_connections(const SocketAddress&) override {}
    [[nodiscard]] std::uint32_t count_lost_connections(const SocketAddress&) const override {
      return 0;
    }
    void fail_unsent_messages(const SocketAddress&) override {}
    void reset_connections(Duration, const Error&) override {}
    void discard_datagrams() override {}
    void share_probe_response(const ProbeResponse&) override {}

    GatewayCluster& test;
    TrunkId index;
    std::set<SocketAddress> cut_nodes;
    std::vector<CoreMessage> stalled_messages;  // Until their deadlines.
    service::MetricsRegistry metrics;
    GatewayWorker worker;
  };

  void start_gateways(std::size_t count) {
    for (TrunkId index = 0; index < count; ++index) {
      GatewayWorker& worker = gateways_.emplace_back(*this, index).worker;
      worker.set_core_members(
          now_, std::array{CoreMember{get_node_address(0)}, CoreMember{get_node_address(1)}});
      worker.handle_trunk_open(now_, 1);
      proxy_.add_trunk(now_, index, make_proxy_status());
    }
    advance_time(4s);
  }

  // The proxy loses its trunk to the last gateway, which takes no further part.
  void remove_last_gateway() {
    while (!tasks_.empty()) {
      for (const auto& task : std::exchange(tasks_, {})) task();
    }
    proxy_.remove_trunk(gateways_.back().index);
    gateways_.pop_back();
  }

  // Each has a zone of its own. Only the first has trunks.
  void set_proxy_count(std::uint32_t count) {
    proxy_count_ = count;
    std::vector<ProxyMember> members;
    while (members.size() < count) {
      const std::string name = std::to_string(members.size());
      members.push_back({.name = name, .zone = name, .addresses = {SocketAddress{}}});
    }
    proxy_.set_route_planner(std::make_shared<RoutePlanner>(members));
  }

  [[nodiscard]] const std::vector<std::string>& get_core_input() const { return core_input_; }

  [[nodiscard]] ProxyStatus make_proxy_status() const {
    return {ProxyId{1}, 0,
            1,          ClusterTime(now_.time_since_epoch()),
            "",         ClusterSummary{proxy_count_, 2, 30s}};
  }

  void advance_time(Duration duration) {
    for (const MonotonicTime end = now_ + duration; now_ < end; now_ += 10ms) {
      for (const auto& task : std::exchange(tasks_, {})) task();
      proxy_.handle_tick(now_, make_proxy_status());
      for (Gateway& gateway : gateways_) {
        std::erase_if(gateway.stalled_messages, [&](const CoreMessage& message) {
          if (now_ < message.deadline) return false;
          gateway.worker.complete_delivery(now_, message.id, DeliveryOutcome::kUnreachable);
          return true;
        });
        gateway.worker.handle_timeout(now_);
        gateway.worker.finish_batch(now_, has_unread_input_ && gateway.index == 0);
      }
    }
  }

  // Retransmits every second. Returns whether the message was acknowledged.
  bool send_from_phone(std::string_view text, bool marks_retransmissions = true) {
    FragmentFrame fragment{
        .message_id = {1, ++message_count_},
        .deadline = make_proxy_status().cluster_time + kSendTimeout,
        .count = static_cast<std::uint8_t>((text.size() - 1) / kFragmentSize + 1)};
    for (int attempt = 0; attempt < 11 && acknowledged_number_ != message_count_; ++attempt) {
      const GatewayNameFrame name{make_gateway_id(named_gateway_index_ + 1), 1,
                                  marks_retransmissions && attempt != 0};
      for (fragment.index = 0; fragment.index < fragment.count; ++fragment.index) {
        fragment.content = to_byte_view(text.substr(fragment.index * kFragmentSize, kFragmentSize));
        Bytes encoding;
        ByteWriter writer(encoding);
        write_frame(writer, fragment);
        proxy_.relay_fragment(now_, {}, {endpoint_, "alice", encoding}, fragment,
                              names_gateway_ ? &name : nullptr);
      }
      advance_time(1s);
    }
    return acknowledged_number_ == message_count_;
  }

  void send_from_node(std::size_t gateway_index, std::string_view method,
                      std::string_view to_parameters = {}) {
    const std::string route = fmt::format("Route: <sip:{}@edge.example.net;lr>\r\n",
                                          sip::make_endpoint_token(*key_ring_, endpoint_));
    gateways_[gateway_index].worker.handle_core_frame(
        now_, {get_node_address(0), Transport::kTcp},
        {sip::FrameType::kMessage, make_test_request(method, to_parameters, route)});
  }

  // Gateway 0 never empties its sockets.
  void delay_input(Duration duration) {
    has_unread_input_ = true;
    advance_time(duration);
    has_unread_input_ = false;
  }

  bool send_trunk_message(TrunkId trunk_id, ByteView message) override {
    tasks_.emplace_back([=, this, bytes = copy_bytes(message)] {
      gateways_[trunk_id].worker.handle_trunk_message(now_, 1, bytes);
    });
    return true;
  }
  void close_trunk(TrunkId trunk_id) override { ADD_FAILURE() << "closed trunk " << trunk_id; }

  void receive_at_proxy(TrunkId trunk_id, ByteView bytes) {
    const TrunkMessage message = decode_trunk_message(bytes).value();
    if (const auto* status = std::get_if<GatewayStatus>(&message)) {
      proxy_.update_status(now_, trunk_id, *status);
    } else if (const auto* detoured = std::get_if<DetouredFrame>(&message)) {
      proxy_.forward_frame(*detoured);
    } else if (const auto* relayed = std::get_if<RelayedFrame>(&message)) {
      ByteReader reader(relayed->frame);
      const FrameList frames = read_frames(reader);
      const auto* ack = find_frame<AckFrame>(frames);
      if (ack != nullptr && ack->missing_fragments == 0) {
        acknowledged_number_ = ack->message_id.number;
        acknowledged_node_ = ack->core_node;
      }
      if (const auto* fragment = find_frame<FragmentFrame>(frames)) {
        phone_input_ = to_string_view(fragment->content);
      }
    }
  }

  void receive_at_node(Gateway& gateway, const sip::Peer& node, const CoreMessage& message) {
    if (message.id != 0)
      gateway.worker.complete_delivery(now_, message.id, DeliveryOutcome::kDelivered);
    const sip::Message parsed = sip::parse_message(to_string_view(message.content));
    if (message.is_probe) {
      const Bytes response = sip::make_response(parsed,
                                                node.address == refusing_node_
                                                    ? sip::Status{503, "Service Unavailable"}
                                                    : sip::Status{200, "OK"},
                                                "2");
      return gateway.worker.handle_core_frame(now_, node,
                                              {sip::FrameType::kMessage, to_string_view(response)});
    }
    last_core_message_ = parsed.text;
    last_core_input_at_ = now_;
    core_input_.push_back(fmt::format(
        "{} from gateway {} at node {}",
        parsed.is_request() ? std::string(parsed.method) : std::to_string(parsed.status_code),
        gateway.index, node.address.ip.bytes.back()));
  }

 protected:
  const std::shared_ptr<const KeyRing> key_ring_ = sip::make_key_ring({1});
  const EndpointId endpoint_ = make_endpoint_id("alice", {});
  sip::GatewayOptions sip_options_{"edge.example.net"};
  MonotonicTime now_{1h};
  std::vector<std::function<void()>> tasks_;
  proxy::GatewayTrunks proxy_{*this, [](const proxy::FragmentOutcome&) {}};
  std::deque<Gateway> gateways_;
  std::uint32_t proxy_count_ = 1;
  std::optional<SocketAddress> refusing_node_;  // It answers probes with 503.
  bool has_unread_input_ = false;
  bool names_gateway_ = true;
  std::uint64_t message_count_ = 0;
  std::uint64_t acknowledged_number_ = 0;
  CoreNodeId acknowledged_node_{};
  std::size_t named_gateway_index_ = 0;
  std::string phone_input_;  // The latest fragment.
  std::vector<std::string> core_input_;
  std::string last_core_message_;
  MonotonicTime last_core_input_at_;
};

class GatewayWorkerTest : public testing::Test, public GatewayCluster {};

}  // namespace sigedge::gateway
