// The GatewayWorkers of several cells, with scripted proxies and core nodes, in virtual time.
#pragma once

#include <gmock/gmock.h>

#include <deque>
#include <map>
#include <set>

#include "crypto/system_random.h"
#include "gateway/worker/gateway_worker.h"
#include "protocol/limits.h"
#include "unit/sip/rules_helpers.h"

namespace sigedge::gateway {

// Cell i is in region i % 3, and its partner is the same slot of the next region. Each cell has
// one proxy and two gateways, and each region one core node. Links have a round trip of 80 ms.
class CellDeployment {
 public:
  static constexpr std::size_t kRegionCount = 3;
  static constexpr Duration kLinkDelay = 40ms;

  enum class Phone : std::uint8_t {
    kAbsent,
    kPresent,
    kSilent,
    kStale,    // The proxy discards messages, but answers a query as present.
    kOverdue,  // The proxy forwards messages, and reports that the phone may have left.
  };

  struct Received {
    std::string text;
    std::size_t cell = 0;
    MonotonicTime time;
  };

  struct Gateway final : GatewayWorkerOutput, CellLinkOutput {
    Gateway(CellDeployment& owner, std::size_t gateway_index)
        : test(owner),
          index(gateway_index),
          worker(test.now_, {.id = {index + 1}, .sip = {"edge.example.net"}}, test.key_ring_,
                 get_system_random(), metrics, *this) {}

    [[nodiscard]] std::size_t get_cell() const { return index / 2; }
    // The task waits while the gateway is paused.
    void post_task(Duration delay, std::function<void()> task) {
      tasks.emplace(test.now_ + delay, std::move(task));
    }

    bool send_trunk_message(TrunkId /*trunk_id*/, ByteView message) override {
      post_task(trunk_delay,
                [this, bytes = copy_bytes(message)] { test.receive_at_proxy(*this, bytes); });
      return true;
    }
    void close_trunk(TrunkId /*trunk_id*/) override { has_trunk = false; }
    void send_to_core(const sip::Peer& node, std::size_t, CoreMessage message) override {
      EXPECT_EQ(node.address.ip, get_core_node(get_cell()).address.ip) << "outside the pool";
      if (is_cut_from_core) return;
      post_task(1ms, [=, this] { test.receive_at_core(*this, message); });
    }
    void send_response(const sip::ReturnPath& path, CoreMessage response) override {
      send_to_core(path.source, 0, std::move(response));
    }
    void maintain_connections(const SocketAddress&, std::size_t) override {}
    void release_connections(const SocketAddress&) override {}
    [[nodiscard]] std::uint32_t count_lost_connections(const SocketAddress&) const override {
      return 0;
    }
    void fail_unsent_messages(const SocketAddress&) override {}
    void reset_connections(Duration, const Error&) override {}
    void discard_datagrams() override {}
    void share_probe_response(const ProbeResponse&) override {}
    CellLinkOutput& get_cell_links() override { return *this; }

    CellLinkId open_link(CellId /*cell*/, const CellNode& node) override {
      const CellLinkId id = ++test.last_link_id_;
      Gateway& peer = test.gateways_[std::stoul(node.name)];
      peers[id] = &peer;
      peer.post_task(5 * kLinkDelay, [=, this, &peer] {
        if (!peers.contains(id)) return;
        peer.peers[id] = this;
        if (peer.refuses_links) return peer.close_link(id);
        peer.worker.handle_link_accept(test.now_, id, static_cast<CellId>(get_cell()));
      });
      return id;
    }
    bool send_link_message(CellLinkId id, ByteView message) override {
      if (std::holds_alternative<CellRequest>(decode_cell_message(message).value())) {
        test.link_requests_.push_back(
            {std::string(to_string_view(message)), peers.at(id)->get_cell()});
      }
      Gateway& peer = *peers.at(id);
      peer.post_task(kLinkDelay, [id, &peer, bytes = copy_bytes(message)] {
        if (peer.peers.contains(id)) peer.worker.handle_link_message(peer.test.now_, id, bytes);
      });
      return true;
    }
    void close_link(CellLinkId id) override {
      const auto entry = peers.extract(id);
      if (!entry) return;
      entry.mapped()->post_task(kLinkDelay, [id, &peer = *entry.mapped()] {
        if (peer.peers.erase(id) != 0) peer.worker.handle_link_close(peer.test.now_, id);
      });
    }
    [[nodiscard]] std::size_t get_link_queue_size(CellLinkId) const override {
      return test.link_queue_size_;
    }

    CellDeployment& test;
    const std::size_t index;
    bool is_paused = false;
    bool refuses_links = false;
    bool is_cut_from_core = false;
    bool has_trunk = false;
    bool has_unread_input = false;
    bool has_path_watch = false;
    Duration trunk_delay = 1ms;  // Towards the proxy.
    MonotonicTime heartbeat_at;
    std::multimap<MonotonicTime, std::function<void()>> tasks;
    std::map<CellLinkId, Gateway*> peers;
    service::MetricsRegistry metrics;
    GatewayWorker worker;
  };

  static sip::Peer get_core_node(std::size_t cell) {
    return sip::make_peer(fmt::format("192.0.2.{}:5060", cell % kRegionCount), Transport::kTcp);
  }

  void start_cells(std::size_t count = kRegionCount) {
    for (std::size_t index = 0; index < count; ++index) {
      const std::size_t region = index % kRegionCount;
      Cell& cell = cells_.emplace_back(
          Cell{.id = static_cast<CellId>(index),
               .name = fmt::format("cell-{}", index),
               .region = fmt::format("region-{}", region),
               .partner = static_cast<CellId>(index - region + (region + 1) % kRegionCount)});
      const auto make_node = [](std::size_t number) {
        return CellNode{std::to_string(number),
                        "zone",
                        {*parse_socket_address(fmt::format("192.0.2.9:{}", number + 1))}};
      };
      cell.proxies = {make_node(1000 + index)};
      cell.stores = {make_node(2000 + index)};
      cell.gateways = {make_node(2 * index), make_node(2 * index + 1)};
    }
    phones_.resize(count);
    for (std::size_t index = 0; index < 2 * count; ++index) {
      gateways_.emplace_back(*this, index)
          .worker.set_core_members(now_, std::array{CoreMember{get_core_node(index / 2).address}});
    }
    reload_cell_map();
    advance_time(12s);
  }

  [[nodiscard]] std::shared_ptr<const CellMap> make_cell_map(std::size_t cell) const {
    const auto map = CellMap::create(cells_, static_cast<CellId>(cell));
    EXPECT_TRUE(map) << map.error().message;
    return std::make_shared<CellMap>(*map);
  }

  void reload_cell_map() {
    for (Gateway& gateway : gateways_) {
      if (gateway.get_cell() >= cells_.size()) continue;
      gateway.worker.set_cell_map(now_, make_cell_map(gateway.get_cell()));
    }
  }

  void set_cell_paused(std::size_t cell, bool is_paused) {
    gateways_[2 * cell].is_paused = gateways_[2 * cell + 1].is_paused = is_paused;
  }

  // Other cells see what they would of a crash.
  void reset_links(Gateway& gateway) {
    for (const auto& [id, peer] : std::map(gateway.peers)) {
      gateway.close_link(id);
      gateway.worker.handle_link_close(now_, id);
    }
  }

  void advance_time(Duration duration) {
    for (const MonotonicTime end = now_ + duration; now_ < end; now_ += 2ms) {
      for (Gateway& gateway : gateways_) {
        if (!gateway.is_paused) run_gateway(gateway);
      }
    }
  }

  [[nodiscard]] std::string make_route(std::size_t home,
                                       std::string_view parameters = ";ob") const {
    const auto cell = static_cast<CellId>(home);
    return fmt::format("<sip:{}@edge.example.net;lr{}>",
                       sip::make_endpoint_token(*key_ring_, endpoint_, {cell, cell}), parameters);
  }

  // Each request has a transaction of its own. With `to_parameters`, it is in a dialog.
  std::string make_request(std::string_view method, std::string_view route,
                           std::string_view to_parameters = {}, std::string_view headers = {}) {
    return fmt::format(
        "{0} sip:user@example.net SIP/2.0\r\nVia: SIP/2.0/TCP "
        "192.0.2.200:5060;branch=z9hG4bK{1}\r\n"
        "{2}From: <sip:a@example.net>;tag=1\r\nTo: <sip:b@example.net>{3}\r\n{4}"
        "Call-ID: 1\r\nCSeq: {1} {0}\r\nContent-Length: 0\r\n\r\n",
        method, ++request_count_, route.empty() ? "" : fmt::format("Route: {}\r\n", route),
        to_parameters, headers);
  }

  void send_from_core(std::size_t cell, std::string_view text) {
    gateways_[2 * cell].worker.handle_core_frame(now_, get_core_node(cell),
                                                 {sip::FrameType::kMessage, text});
    sent_at_ = now_;
  }

  // Retransmits each second, through the cell's second gateway. Returns whether the message was
  // acknowledged.
  bool send_from_phone(std::size_t cell, std::string_view text,
                       std::optional<CellId> guest_home = {}) {
    sent_at_ = now_;
    const FragmentFrame fragment{{1, ++message_count_},
                                 get_cluster_time(cell) + timing::kSendTimeout,
                                 0,
                                 1,
                                 to_byte_view(text)};
    for (int count = 0; count < 10 && acknowledged_number_ != message_count_; ++count) {
      send_frame(gateways_[2 * cell + 1], fragment,
                 {.is_first_transmission = count == 0, .guest_home = guest_home});
      advance_time(1s);
    }
    return acknowledged_number_ == message_count_;
  }

  void wake_phone(std::size_t cell) {
    phones_[cell] = Phone::kPresent;
    for (Gateway& gateway : gateways_) {
      if (gateway.get_cell() != cell || !std::exchange(gateway.has_path_watch, false)) continue;
      send_from_proxy(gateway, RelayedFrame{endpoint_, "alice", {}, {}, SocketAddress{}});
    }
  }

  // Returns each message's method or status, with any Sigedge-Reason.
  static std::vector<std::string> list_summaries(const std::vector<Received>& messages) {
    std::vector<std::string> summaries;
    for (const Received& received : messages) {
      const sip::Message message = sip::parse_message(received.text);
      const sip::Header* reason = message.find_header("Sigedge-Reason");
      summaries.push_back(fmt::format(
          "{}{}{} in {}",
          message.is_request() ? std::string(message.method) : std::to_string(message.status_code),
          reason != nullptr ? " " : "", reason != nullptr ? reason->value : "", received.cell));
    }
    return summaries;
  }

 protected:
  const std::shared_ptr<const KeyRing> key_ring_ = sip::make_key_ring({1});
  EndpointId endpoint_ = make_endpoint_id("alice", {});
  MonotonicTime now_{1h};
  MonotonicTime sent_at_;
  std::vector<Cell> cells_;
  std::vector<Phone> phones_;  // What each cell's proxy has of `endpoint_`.
  std::deque<Gateway> gateways_;
  std::vector<Received> phone_input_;
  std::vector<Received> core_input_;
  std::vector<Received> link_requests_;
  std::set<std::uint64_t> message_numbers_;  // Of the fragments that reached a proxy.
  std::size_t link_queue_size_ = 0;
  CellLinkId last_link_id_ = 0;

 private:
  // The cells' clocks differ by an hour.
  [[nodiscard]] ClusterTime get_cluster_time(std::size_t cell) const {
    return ClusterTime(now_.time_since_epoch() + 1h * static_cast<int>(cell));
  }

  void run_gateway(Gateway& gateway) {
    while (!gateway.tasks.empty() && gateway.tasks.begin()->first <= now_) {
      gateway.tasks.extract(gateway.tasks.begin()).mapped()();
    }
    if (gateway.worker.get_next_deadline() <= now_) gateway.worker.handle_timeout(now_);
    if (now_ >= gateway.heartbeat_at) {
      gateway.heartbeat_at = now_ + timing::kTrunkHeartbeatInterval;
      if (!gateway.has_trunk) gateway.worker.handle_trunk_open(now_, 1);
      gateway.has_trunk = true;
      send_from_proxy(gateway, ProxyStatus{ProxyId{1}, 0, 1, get_cluster_time(gateway.get_cell()),
                                           "", ClusterSummary{1, 2, 30s}});
    }
    gateway.worker.finish_batch(now_, gateway.has_unread_input);
  }

  void send_from_proxy(Gateway& gateway, const TrunkMessage& message) {
    TrunkMessageBuffer buffer;
    if (!gateway.has_trunk) return;
    gateway.worker.handle_trunk_message(now_, 1, encode_trunk_message(message, buffer));
  }

  void send_frame(Gateway& gateway, const Frame& frame, RelayedFrame relayed = {}) {
    Bytes encoding;
    ByteWriter writer(encoding);
    write_frame(writer, frame);
    relayed.endpoint = endpoint_;
    relayed.identity = "alice";
    relayed.frame = encoding;
    send_from_proxy(gateway, relayed);
  }

  void receive_at_proxy(Gateway& gateway, ByteView bytes) {
    const TrunkMessage message = decode_trunk_message(bytes).value();
    const Phone phone = phones_[gateway.get_cell()];
    gateway.has_path_watch |= std::holds_alternative<PathWatch>(message);
    if (const auto* query = std::get_if<PresenceQuery>(&message)) {
      send_from_proxy(gateway,
                      PresenceReport{query->endpoint, query->query_number,
                                     query->endpoint == endpoint_ && phone != Phone::kAbsent});
    }
    const auto* relayed = std::get_if<RelayedFrame>(&message);
    if (relayed == nullptr) return;
    ByteReader reader(relayed->frame);
    const FrameList frames = read_frames(reader);
    if (const auto* ack = find_frame<AckFrame>(frames))
      acknowledged_number_ = ack->message_id.number;
    const auto* fragment = find_frame<FragmentFrame>(frames);
    if (fragment == nullptr) return;
    message_numbers_.insert(fragment->message_id.number);
    if (phone == Phone::kSilent) return;
    if (phone == Phone::kOverdue)
      return send_from_proxy(gateway, PresenceReport{endpoint_, 0, true});
    if (phone != Phone::kPresent || relayed->endpoint != endpoint_) {
      return send_from_proxy(gateway, make_absence_report(*relayed));
    }
    phone_input_.push_back(
        {std::string(to_string_view(fragment->content)), gateway.get_cell(), now_});
    send_frame(gateway, AckFrame{fragment->message_id});
  }

  void receive_at_core(Gateway& gateway, const CoreMessage& message) {
    if (message.id != 0)
      gateway.worker.complete_delivery(now_, message.id, DeliveryOutcome::kDelivered);
    const std::string_view text = to_string_view(message.content);
    if (!message.is_probe)
      return core_input_.push_back({std::string(text), gateway.get_cell(), now_});
    const Bytes response = sip::make_response(sip::parse_message(text), {200, "OK"}, "2");
    gateway.worker.handle_core_frame(now_, get_core_node(gateway.get_cell()),
                                     {sip::FrameType::kMessage, to_string_view(response)});
  }

  int request_count_ = 0;
  std::uint64_t message_count_ = 0;
  std::uint64_t acknowledged_number_ = 0;
};

}  // namespace sigedge::gateway
