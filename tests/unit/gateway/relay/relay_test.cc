// A Relay with scripted proxies and phones, in virtual time.

#include "gateway/relay/relay.h"

#include <gmock/gmock.h>

#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "crypto/system_random.h"
#include "protocol/limits.h"
#include "support/revocations.h"

namespace sigedge::gateway {
namespace {

class RelayTest : public testing::Test, public RelayOutput {
 protected:
  static constexpr SendOptions kCallOptions{.timeout = 6s, .fails_fast = true};

  struct Proxy {
    TrunkId trunk_id = 0;  // 0 without a trunk.
    bool is_paused = false;
    bool is_busy = false;
    std::optional<Duration> ping_delay;   // It sends pings only with this.
    std::size_t unknown_proxy_count = 0;  // Of the proxies that its membership view lacks.
    std::set<ProxyId> live_proxies;       // As reported by the Relay.
    std::uint64_t revocation_digest = 0;
    Duration link_delay{};  // As the Relay measures it.
  };
  struct Phone {
    EndpointId endpoint;
    std::string identity;
    std::vector<ProxyId> holders;
    Duration rtt = 50ms;
    bool is_off = false;
    std::uint32_t certificate_tag = make_certificate_tag("01");
    int received_count = 0;
    std::vector<ProxyId>
        abandoned_holders;  // Of `holders`; the phone has left them without a CLOSE.
  };
  struct Completion {
    SendOutcome outcome{};
    Duration delay{};
  };

  void start_proxies(std::uint64_t count) {
    std::vector<Placement::Node> nodes;
    for (std::uint64_t number = 1; number <= count; ++number) {
      nodes.push_back({ProxyId{number}, get_zone(ProxyId{number})});
      proxies_[ProxyId{number}];
    }
    placement_ = Placement(nodes);
    for (const Placement::Node& node : nodes) open_trunk(node.proxy_id);
    advance_time(10ms);
  }

  static std::string get_zone(ProxyId proxy_id) {
    return std::to_string(static_cast<std::uint64_t>(proxy_id) % 3);
  }

  void open_trunk(ProxyId proxy_id) {
    proxies_[proxy_id].trunk_id = trunk_proxies_.size();
    trunk_proxies_.push_back(proxy_id);
    relay_.handle_trunk_open(now_, proxies_[proxy_id].trunk_id, proxy_id);
    send_status(proxy_id);
  }

  void kill_proxy(ProxyId proxy_id) {
    relay_.handle_trunk_close(now_, std::exchange(proxies_[proxy_id].trunk_id, 0));
  }

  Phone& add_phone(const std::string& identity, const InstanceId& instance = {}) {
    const EndpointId endpoint = make_endpoint_id(identity, instance);
    return phones_[endpoint] = {endpoint, identity,
                                placement_.rank_proxies(endpoint, route_count_)};
  }

  std::uint64_t start_call(const Phone& phone, const SendOptions& options = kCallOptions) {
    const std::uint64_t number = *relay_.send_message(now_, phone.endpoint, Bytes(300), options);
    submission_times_[number] = now_;
    return number;
  }

  Completion call_phone(const Phone& phone, const SendOptions& options = kCallOptions) {
    const std::uint64_t number = start_call(phone, options);
    while (!completions_.contains(number)) advance_time(1ms);
    return completions_[number];
  }

  void send_frame(const Phone& phone, ProxyId proxy_id, const Frame& frame) {
    Bytes encoding;
    ByteWriter writer(encoding);
    write_frame(writer, frame);
    send_to_relay(
        proxy_id,
        RelayedFrame{phone.endpoint, phone.identity, encoding, {}, {}, phone.certificate_tag});
  }

  FragmentFrame make_fragment(std::uint64_t number, std::uint8_t index = 0,
                              std::uint8_t count = 1) {
    return {{1, number}, get_cluster_time() + kSendTimeout, index, count, fragment_content_};
  }

  void advance_time(Duration duration) {
    for (const MonotonicTime end = now_ + duration; now_ < end;) {
      now_ += 1ms;
      if (now_.time_since_epoch() % timing::kTrunkHeartbeatInterval == 0s) {
        for (const auto& [proxy_id, proxy] : proxies_) send_status(proxy_id);
      }
      for (const auto& [proxy_id, proxy] : proxies_) {
        if (proxy.ping_delay && now_.time_since_epoch() % timing::kPingInterval == 0s) {
          send_to_relay(proxy_id, Ping{now_, timing::kPingInterval, *proxy.ping_delay});
        }
      }
      while (!tasks_.empty() && tasks_.begin()->first <= now_)
        tasks_.extract(tasks_.begin()).mapped()();
      relay_.handle_timeout(now_);
    }
  }

  [[nodiscard]] ClusterTime get_cluster_time() const {
    return ClusterTime(now_.time_since_epoch() + clock_offset_);
  }

  void send_status(ProxyId proxy_id) {
    const Proxy& proxy = proxies_[proxy_id];
    const ClusterSummary cluster{
        static_cast<std::uint32_t>(proxies_.size() - proxy.unknown_proxy_count), route_count_, 30s};
    send_to_relay(proxy_id, ProxyStatus{proxy_id, 0, 1, get_cluster_time(), get_zone(proxy_id),
                                        cluster, proxy.is_busy, proxy.revocation_digest});
  }

  void send_to_relay(ProxyId proxy_id, const TrunkMessage& message) {
    const Proxy& proxy = proxies_[proxy_id];
    if (proxy.trunk_id == 0 || proxy.is_paused) return;
    TrunkMessageBuffer buffer;
    relay_.handle_trunk_message(now_, proxy.trunk_id, encode_trunk_message(message, buffer));
  }

  [[nodiscard]] bool has_flow(ProxyId proxy_id, const EndpointId& endpoint) const {
    return std::ranges::count(phones_.at(endpoint).holders, proxy_id) != 0;
  }

  void relay_to_phone(ProxyId proxy_id, const RelayedFrame& relayed) {
    if (!has_flow(proxy_id, relayed.endpoint))
      return send_to_relay(proxy_id, make_absence_report(relayed));
    Phone& phone = phones_.at(relayed.endpoint);
    if (std::ranges::count(phone.abandoned_holders, proxy_id) != 0) {
      return send_to_relay(proxy_id,
                           PresenceReport{.endpoint = relayed.endpoint, .is_present = true});
    }
    ByteReader reader(relayed.frame);
    const FrameList frames = read_frames(reader);
    const auto* fragment = find_frame<FragmentFrame>(frames);
    if (fragment == nullptr || phone.is_off) return;
    ++phone.received_count;
    tasks_.emplace(now_ + phone.rtt, [this, &phone, proxy_id, id = fragment->message_id] {
      send_frame(phone, proxy_id, AckFrame{id});
    });
  }

  void receive_at_proxy(ProxyId proxy_id, const TrunkMessage& message) {
    Proxy& proxy = proxies_[proxy_id];
    if (const auto* relayed = std::get_if<RelayedFrame>(&message)) {
      relay_to_phone(proxy_id, *relayed);
    } else if (const auto* query = std::get_if<PresenceQuery>(&message)) {
      PresenceReport presence{query->endpoint, query->query_number,
                              has_flow(proxy_id, query->endpoint)};
      if (presence.is_present) {
        presence.identity = phones_.at(query->endpoint).identity;
        presence.certificate_tag = phones_.at(query->endpoint).certificate_tag;
      }
      send_to_relay(proxy_id, presence);
    } else if (const auto* report = std::get_if<ProxyReport>(&message)) {
      for (const ProxyId reported_id : report->proxy_ids) proxy.live_proxies.erase(reported_id);
      if (report->is_live)
        proxy.live_proxies.insert(report->proxy_ids.begin(), report->proxy_ids.end());
    }
  }

  bool send_trunk_message(TrunkId trunk_id, ByteView message) override {
    ++trunk_message_count_;
    tasks_.emplace(now_ + 1ms,
                   [this, proxy_id = trunk_proxies_[trunk_id], bytes = copy_bytes(message)] {
                     if (!proxies_[proxy_id].is_paused)
                       receive_at_proxy(proxy_id, decode_trunk_message(bytes).value());
                   });
    return true;
  }
  void close_trunk(TrunkId trunk_id) override { proxies_[trunk_proxies_[trunk_id]].trunk_id = 0; }
  [[nodiscard]] TrunkLoad get_trunk_load(TrunkId trunk_id) const override {
    return {.link_delay = proxies_.at(trunk_proxies_[trunk_id]).link_delay};
  }
  void deliver_message(const UplinkMessage& /*message*/) override { ++delivery_count_; }
  void complete_send(std::uint64_t number, SendOutcome outcome, Bytes /*message*/) override {
    completions_[number] = {outcome, now_ - submission_times_.at(number)};
  }

  MonotonicTime now_{1h};
  Duration clock_offset_ = 1000h;
  std::uint8_t route_count_ = 2;
  Placement placement_;
  std::map<ProxyId, Proxy> proxies_;
  std::vector<ProxyId> trunk_proxies_{ProxyId{}};  // By trunk ID.
  std::map<EndpointId, Phone> phones_;
  std::multimap<MonotonicTime, std::function<void()>> tasks_;
  Bytes fragment_content_ = Bytes(kFragmentSize);
  std::map<std::uint64_t, MonotonicTime> submission_times_;
  std::map<std::uint64_t, Completion> completions_;
  int delivery_count_ = 0;
  int trunk_message_count_ = 0;
  Relay relay_{get_system_random(), *this};
};

MATCHER_P2(EndsWithin, outcome, max_delay, "") {
  *result_listener << "outcome " << static_cast<int>(arg.outcome) << " after " << arg.delay / 1ms
                   << " ms";
  return arg.outcome == outcome && arg.delay <= max_delay;
}

TEST_F(RelayTest, FindsManyPhonesThatHaveLeftAllTheirRoutesWithoutAClose) {
  route_count_ = 3;
  start_proxies(24);
  constexpr int kCallCount = 2000;
  for (int index = 0; index < kCallCount; ++index) {
    Phone& phone = add_phone(std::to_string(index));
    phone.abandoned_holders = phone.holders;
    phone.holders = placement_.rank_proxies(phone.endpoint, 4);
    start_call(phone);
    advance_time(10ms);
  }
  advance_time(10s);
  EXPECT_EQ(std::ranges::count_if(completions_,
                                  [](const auto& entry) {
                                    return entry.second.outcome == SendOutcome::kAcknowledged &&
                                           entry.second.delay < 1s;
                                  }),
            kCallCount);
}

TEST_F(RelayTest, SendsNothingToRevokedDeviceThroughProxiesThatHaveOnlyAnotherRevocation) {
  start_proxies(3);
  for (auto& [proxy_id, proxy] : proxies_) proxy.revocation_digest = 1;
  relay_.set_revocations(test::make_revocations({{"bob"}}));
  Phone& stolen_phone = add_phone("alice");
  stolen_phone.certificate_tag = make_certificate_tag("5E");
  EXPECT_THAT(call_phone(stolen_phone), EndsWithin(SendOutcome::kAcknowledged, 60ms));

  relay_.set_revocations(test::make_revocations({{"bob"}, {"alice", "5E"}}));
  advance_time(2s);
  EXPECT_THAT(call_phone(stolen_phone), EndsWithin(SendOutcome::kUnreachable, 10ms));
  EXPECT_EQ(stolen_phone.received_count, 2);
}

TEST_F(RelayTest, SendsNothingToRevokedDeviceThroughProxiesThatMissedTheRevocation) {
  start_proxies(3);
  Phone& stolen_phone = add_phone("alice");
  stolen_phone.certificate_tag = make_certificate_tag("5E");
  const Phone& other_phone = add_phone("alice", {{1}});
  EXPECT_THAT(call_phone(stolen_phone), EndsWithin(SendOutcome::kAcknowledged, 60ms));

  relay_.set_revocations(test::make_revocations({{"alice", "5E"}}));
  advance_time(2s);
  EXPECT_THAT(call_phone(stolen_phone), EndsWithin(SendOutcome::kUnreachable, 10ms));
  EXPECT_EQ(stolen_phone.received_count, 2);
  EXPECT_THAT(call_phone(other_phone), EndsWithin(SendOutcome::kAcknowledged, 60ms));

  for (auto& [proxy_id, proxy] : proxies_) proxy.revocation_digest = 1;
  advance_time(1s);
  const Phone& new_phone = add_phone("bob");
  call_phone(new_phone);
  EXPECT_EQ(new_phone.received_count, 2);
}

TEST_F(RelayTest, DeliversWithoutDelayWhileEitherProxyIsPaused) {
  start_proxies(3);
  const Phone& phone = add_phone("alice");
  for (const ProxyId proxy_id : phone.holders) {
    proxies_[proxy_id].is_paused = true;
    EXPECT_THAT(call_phone(phone), EndsWithin(SendOutcome::kAcknowledged, phone.rtt + 1ms));
    proxies_[proxy_id].is_paused = false;
  }
}

TEST_F(RelayTest, UsesThirdRouteAtOnceAfterTwoProxiesCrash) {
  route_count_ = 3;
  start_proxies(9);
  const Phone& phone = add_phone("alice");
  for (const std::size_t index : {0, 1}) kill_proxy(phone.holders[index]);
  EXPECT_THAT(call_phone(phone), EndsWithin(SendOutcome::kAcknowledged, phone.rtt + 1ms));
}

TEST_F(RelayTest, UsesThirdRouteAtOnceAfterTwoProxiesMissAPing) {
  route_count_ = 3;
  start_proxies(3);
  for (auto& [proxy_id, proxy] : proxies_) proxy.ping_delay = 1ms;
  const Phone& phone = add_phone("alice");
  call_phone(phone);
  advance_time(1s);
  for (const std::size_t index : {0, 1}) proxies_[phone.holders[index]].is_paused = true;
  advance_time(2 * timing::kPingInterval + 1ms);
  EXPECT_THAT(call_phone(phone), EndsWithin(SendOutcome::kAcknowledged, phone.rtt + 1ms));
}

TEST_F(RelayTest, SendsNoCopyThroughSlowProxyWhileTwoOthersHaveTheFlow) {
  route_count_ = 3;
  start_proxies(3);
  const Phone& phone = add_phone("alice");
  for (const ProxyId proxy_id : phone.holders) proxies_[proxy_id].ping_delay = 1ms;
  proxies_[phone.holders[0]].ping_delay = 200ms;
  advance_time(1s);
  proxies_[phone.holders[0]].is_paused = true;  // It would lose its copy.
  call_phone(phone);
  EXPECT_EQ(phone.received_count, 2);
}

TEST_F(RelayTest, KeepsTwoCopiesWhenReturnedProxyLacksFlow) {
  start_proxies(3);
  Phone& phone = add_phone("alice");
  phone.holders[0] = placement_.rank_proxies(phone.endpoint, 3)[2];
  proxies_[phone.holders[1]].is_paused = true;
  EXPECT_THAT(call_phone(phone), EndsWithin(SendOutcome::kAcknowledged, phone.rtt + 2ms));
}

TEST_F(RelayTest, RetransmitsAtMostFirstMessageAtAnyRoundTripTime) {
  start_proxies(2);
  for (const auto& [rtt, expected_count] : {std::pair(300ms, 0), std::pair(700ms, 1)}) {
    Phone& phone = add_phone(std::to_string(expected_count));
    phone.rtt = rtt;
    for (int count = 0; count < 3; ++count) call_phone(phone);
    EXPECT_EQ(relay_.get_statistics().retransmission_count, expected_count);
  }
}

TEST_F(RelayTest, KeepsBothCopiesAfterTimeoutsThatPrecedeTheFirstRoundTripSample) {
  start_proxies(3);
  for (const std::size_t paused_index : {0, 1, 2}) {
    Phone& phone = add_phone(std::to_string(paused_index));
    phone.rtt = 700ms;
    for (int count = 0; count < 3; ++count) start_call(phone);
    advance_time(550ms);
    Proxy& proxy = proxies_[placement_.rank_proxies(phone.endpoint, 3)[paused_index]];
    proxy.is_paused = true;
    EXPECT_THAT(call_phone(phone), EndsWithin(SendOutcome::kAcknowledged, phone.rtt + 1ms));
    proxy.is_paused = false;
    advance_time(1s);
  }
}

TEST_F(RelayTest, SendsOneCopyThroughTheShorterOfTwoLongQueues) {
  start_proxies(2);
  Phone& phone = add_phone("alice");
  proxies_[phone.holders[0]].link_delay = 3s;
  proxies_[phone.holders[0]].is_paused = true;
  proxies_[phone.holders[1]].link_delay = 300ms;
  EXPECT_THAT(call_phone(phone), EndsWithin(SendOutcome::kAcknowledged, phone.rtt + 1ms));
  EXPECT_EQ(relay_.get_statistics().second_copy_count, 0);
}

TEST_F(RelayTest, PrefersBusyProxyToOneThatMissedHeartbeat) {
  start_proxies(2);
  const Phone& phone = add_phone("alice");
  proxies_[phone.holders[0]].is_paused = true;
  proxies_[phone.holders[1]].is_busy = true;
  advance_time(900ms);
  EXPECT_THAT(call_phone(phone), EndsWithin(SendOutcome::kAcknowledged, phone.rtt + 1ms));
}

TEST_F(RelayTest, DeliversDivertedMessageOnlyAfterItsSecondCopy) {
  start_proxies(2);
  const Phone& phone = add_phone("alice");
  const auto divert_fragment = [&](std::uint64_t number, std::size_t holder_index) {
    Bytes encoding;
    ByteWriter writer(encoding);
    write_frame(writer, make_fragment(number));
    send_to_relay(phone.holders[holder_index],
                  DivertedFrame{{.endpoint = phone.endpoint, .frame = encoding}});
    return std::exchange(delivery_count_, 0);
  };
  EXPECT_EQ(divert_fragment(1, 0), 0);
  EXPECT_EQ(divert_fragment(1, 0), 0);
  EXPECT_EQ(divert_fragment(1, 1), 1);
  EXPECT_EQ(divert_fragment(1, 1), 0);
}

TEST_F(RelayTest, ReportsClosedFlowAtOnceAfterProxyRestart) {
  start_proxies(30);
  Phone& phone = add_phone("alice");
  kill_proxy(phone.holders[0]);
  open_trunk(phone.holders[0]);
  const std::vector<ProxyId> holders = std::exchange(phone.holders, {});
  EXPECT_THAT(call_phone(phone), EndsWithin(SendOutcome::kUnreachable, 5ms));
  EXPECT_THAT(call_phone(phone), EndsWithin(SendOutcome::kUnreachable, 300ms));
  phone.holders = holders;
  EXPECT_THAT(call_phone(phone), EndsWithin(SendOutcome::kAcknowledged, 350ms));
}

TEST_F(RelayTest, SendsFewTrunkMessagesForManyCallsToClosedFlow) {
  start_proxies(3);
  Phone& phone = add_phone("alice");
  phone.holders.clear();
  for (int count = 0; count < 2000; ++count) {
    start_call(phone);
    advance_time(1ms);
  }
  advance_time(300ms);
  EXPECT_EQ(completions_.size(), 2000);
  EXPECT_LT(trunk_message_count_, 200);
}

TEST_F(RelayTest, WaitsForPhoneWhoseProxiesBothRestarted) {
  start_proxies(3);
  Phone& phone = add_phone("alice");
  for (const ProxyId proxy_id : phone.holders) {
    kill_proxy(proxy_id);
    open_trunk(proxy_id);
  }
  tasks_.emplace(now_ + 3s,
                 [&phone, holders = std::exchange(phone.holders, {})] { phone.holders = holders; });
  EXPECT_THAT(call_phone(phone), EndsWithin(SendOutcome::kAcknowledged, 4400ms));
}

TEST_F(RelayTest, ReportsMissingTrunkOnlyForUnsentMessage) {
  start_proxies(3);
  const Phone& phone = add_phone("alice");
  for (const ProxyId proxy_id : phone.holders) proxies_[proxy_id].is_paused = true;
  EXPECT_THAT(call_phone(phone), EndsWithin(SendOutcome::kTimedOut, 6s));
  EXPECT_THAT(call_phone(phone), EndsWithin(SendOutcome::kNoTrunk, 300ms));
  const Completion without_fast_failure = call_phone(phone, {});
  EXPECT_EQ(without_fast_failure.outcome, SendOutcome::kNoTrunk);
  EXPECT_EQ(without_fast_failure.delay, kSendTimeout);
}

TEST_F(RelayTest, ReportsMissingTrunkAtOnceForSuccessiveCalls) {
  start_proxies(3);
  const Phone& phone = add_phone("alice");
  for (const ProxyId proxy_id : phone.holders) kill_proxy(proxy_id);
  advance_time(2s);
  for (int count = 0; count < 20; ++count) {
    EXPECT_THAT(call_phone(phone), EndsWithin(SendOutcome::kNoTrunk, 20ms));
    advance_time(30ms);
  }
}

TEST_F(RelayTest, StaleProxyCountDoesNotHideAProxyThatHasYetToConnect) {
  start_proxies(2);
  Phone& phone = add_phone("alice");
  phone.holders = {ProxyId{3}};
  proxies_[ProxyId{3}];
  open_trunk(ProxyId{4});
  proxies_[ProxyId{1}].unknown_proxy_count = 1;
  send_status(ProxyId{1});
  EXPECT_THAT(call_phone(phone), EndsWithin(SendOutcome::kNoTrunk, 1400ms));

  proxies_.erase(ProxyId{3});
  advance_time(2s);
  EXPECT_THAT(call_phone(phone), EndsWithin(SendOutcome::kUnreachable, 300ms));
}

TEST_F(RelayTest, LastCopyUsesAProxyThatHasLoadedTheFlowSinceItWasTried) {
  start_proxies(3);
  Phone& phone = add_phone("alice");
  const std::vector<ProxyId> routes = placement_.rank_proxies(phone.endpoint, 3);
  phone.holders = {routes[0]};
  phone.is_off = true;
  tasks_.emplace(now_ + 5s, [&] {
    phone.is_off = false;
    phone.holders.push_back(routes[1]);
    for (const ProxyId proxy_id : phone.holders) send_frame(phone, proxy_id, make_fragment(1));
  });
  tasks_.emplace(now_ + 7s, [&] { proxies_[routes[2]].is_paused = true; });
  EXPECT_THAT(call_phone(phone, {}), EndsWithin(SendOutcome::kAcknowledged, 9s));
}

TEST_F(RelayTest, OverdueMessagesLeaveRetransmissionsForNewOnes) {
  start_proxies(3);
  // Their first retransmissions exceed the budget until they expire.
  for (int index = 0; index < 40'000; ++index) {
    Phone& phone = add_phone(std::to_string(index));
    phone.is_off = true;
    start_call(phone, {});
    if (index % 160 == 0) advance_time(1ms);
  }
  advance_time(4500ms);

  Phone& phone = add_phone("alice");
  phone.is_off = true;
  tasks_.emplace(now_ + 10ms, [&] { phone.is_off = false; });
  EXPECT_THAT(call_phone(phone), EndsWithin(SendOutcome::kAcknowledged, 600ms));
}

TEST_F(RelayTest, WaitsOneSecondForClosedTrunks) {
  start_proxies(2);
  const Phone& phone = add_phone("alice");
  for (const ProxyId proxy_id : phone.holders) kill_proxy(proxy_id);
  tasks_.emplace(now_ + 600ms, [&] { open_trunk(phone.holders[0]); });
  EXPECT_THAT(call_phone(phone), EndsWithin(SendOutcome::kAcknowledged, 1s));
  kill_proxy(phone.holders[0]);
  EXPECT_THAT(call_phone(phone), EndsWithin(SendOutcome::kNoTrunk, 1400ms));
}

TEST_F(RelayTest, UnreachablePhonesCostOthersNeitherRedundancyNorRetransmissions) {
  start_proxies(3);
  std::vector<const Phone*> unreachable_phones;
  for (int index = 0; index < 100; ++index) {
    Phone& phone = add_phone(std::to_string(index));
    phone.is_off = true;
    unreachable_phones.push_back(&phone);
  }
  // Their first retransmissions alone exceed the budget.
  for (int count = 0; count < 40'000; ++count) start_call(*unreachable_phones[count % 100]);
  advance_time(600ms);

  Phone& phone = add_phone("alice");
  proxies_[phone.holders[0]].is_paused = true;
  EXPECT_THAT(call_phone(phone), EndsWithin(SendOutcome::kAcknowledged, phone.rtt + 2ms));
  proxies_[phone.holders[0]].is_paused = false;
  phone.is_off = true;
  tasks_.emplace(now_ + 10ms, [&] { phone.is_off = false; });
  EXPECT_THAT(call_phone(phone), EndsWithin(SendOutcome::kAcknowledged, 220ms));
}

TEST_F(RelayTest, InstancesOfOneIdentityCannotFillReassemblyMemory) {
  start_proxies(3);
  for (int index = 0; index < 280; ++index) {
    const Phone& phone = add_phone("mallory", make_instance_id(std::to_string(index)));
    for (std::uint64_t number = 1; number <= 60; ++number) {
      send_frame(phone, phone.holders[0], make_fragment(number, 0, number < 30 ? 64 : 2));
    }
  }
  const Phone& phone = add_phone("alice");
  for (const std::uint8_t index : {0, 1})
    send_frame(phone, phone.holders[index], make_fragment(1, index, 2));
  EXPECT_EQ(delivery_count_, 1);
}

TEST_F(RelayTest, MakesNoSecondCopyThroughBusyProxyOrDuringOverload) {
  start_proxies(2);
  const Phone& phone = add_phone("alice");
  const auto makes_second_copy = [&] {
    const std::uint64_t previous_count = relay_.get_statistics().second_copy_count;
    EXPECT_EQ(call_phone(phone).outcome, SendOutcome::kAcknowledged);
    return relay_.get_statistics().second_copy_count != previous_count;
  };
  for (const bool is_busy : {true, false}) {
    proxies_[phone.holders[0]].is_busy = is_busy;
    advance_time(1s);
    EXPECT_EQ(makes_second_copy(), !is_busy);
  }
  for (const bool is_overloaded : {true, false}) {
    OverloadController controller;
    controller.update_level(now_, {.ordinary = is_overloaded ? 1s : 0s});
    relay_.publish_overload(now_, controller);
    EXPECT_EQ(makes_second_copy(), !is_overloaded);
  }
}

TEST_F(RelayTest, WaitsForAcknowledgementsThatQueueAtBusyProxies) {
  start_proxies(2);
  int phone_count = 0;
  const auto count_retransmissions = [&](Duration rtt) {
    const std::uint64_t previous_count = relay_.get_statistics().retransmission_count;
    for (int index = 0; index < 200; ++index) {
      Phone& phone = add_phone(std::to_string(++phone_count));
      phone.rtt = rtt;
      start_call(phone);
    }
    advance_time(5s);
    return relay_.get_statistics().retransmission_count - previous_count;
  };
  count_retransmissions(1500ms);
  EXPECT_EQ(count_retransmissions(1500ms), 400);
  for (auto& [proxy_id, proxy] : proxies_) proxy.is_busy = true;
  advance_time(1s);
  EXPECT_EQ(count_retransmissions(1500ms), 0);
  count_retransmissions(100ms);
  EXPECT_EQ(count_retransmissions(600ms), 200);
}

TEST_F(RelayTest, MakesNoSecondCopyAfterLateAcknowledgementsOfManyIdentities) {
  start_proxies(2);
  for (const int identity_count : {10, 200}) {
    for (int index = 0; index < 200; ++index) {
      Phone& phone = add_phone(std::to_string(index % identity_count),
                               make_instance_id(std::to_string(identity_count + index)));
      phone.rtt = 600ms;
      start_call(phone);
    }
    advance_time(700ms);
    const std::uint64_t previous_count = relay_.get_statistics().second_copy_count;
    call_phone(add_phone("alice"));
    EXPECT_EQ(relay_.get_statistics().second_copy_count - previous_count,
              identity_count == 10 ? 1 : 0);
  }
}

TEST_F(RelayTest, ReportsLiveProxiesAndTheirChanges) {
  using testing::ElementsAre;
  start_proxies(3);
  EXPECT_THAT(proxies_[ProxyId{3}].live_proxies, ElementsAre(ProxyId{1}, ProxyId{2}, ProxyId{3}));
  kill_proxy(ProxyId{1});
  proxies_[ProxyId{2}].is_paused = true;
  advance_time(1ms);
  EXPECT_THAT(proxies_[ProxyId{3}].live_proxies, ElementsAre(ProxyId{2}, ProxyId{3}));
  open_trunk(ProxyId{1});
  advance_time(3200ms);
  EXPECT_THAT(proxies_[ProxyId{3}].live_proxies, ElementsAre(ProxyId{1}, ProxyId{3}));
}

TEST_F(RelayTest, KeepsTrunkAfterUnknownMessageAndClosesItAfterFalseName) {
  start_proxies(1);
  send_to_relay(ProxyId{1}, UnknownTrunkMessage{to_byte_view("\x7f")});
  EXPECT_TRUE(relay_.has_trunk());
  kill_proxy(ProxyId{1});
  relay_.handle_trunk_open(now_, proxies_[ProxyId{1}].trunk_id = 1, ProxyId{2});
  send_status(ProxyId{1});
  EXPECT_EQ(relay_.get_statistics().trunk_count, 0);
}

TEST_F(RelayTest, ReceivesAgainAfterClusterTimeIsCorrectedByTwoHours) {
  start_proxies(2);
  const Phone& phone = add_phone("alice");
  send_frame(phone, phone.holders[0], make_fragment(1));
  advance_time(11s);
  clock_offset_ -= 2h;
  advance_time(22s);
  ASSERT_FALSE(relay_.has_trunk());
  open_trunk(phone.holders[0]);
  send_frame(phone, phone.holders[0], make_fragment(2));
  EXPECT_EQ(delivery_count_, 2);
}

}  // namespace
}  // namespace sigedge::gateway
