#include <gmock/gmock.h>

#include "cluster/plan/cell_files.h"
#include "load/generator/timer_wheel.h"
#include "load/network/access_network.h"
#include "load/network/delay_line.h"
#include "load/network/segmenting_sender.h"
#include "load/scenario/scenario_events.h"
#include "load/traffic/test_message.h"
#include "load/traffic/zipf_sampler.h"
#include "protocol/flow_id.h"
#include "protocol/wire/datagram.h"
#include "proxy/sockets/phone_socket.h"

namespace sigedge::load {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

Result<Scenario> parse_with_suffix(const std::string& suffix) {
  return parse_scenario("run.duration_s = 100\ncluster.proxies = 4\nphones.count = 10\n" + suffix,
                        "test.toml");
}

TEST(ScenarioTest, ZoneHasProxiesStoreAndControlButNoGateway) {
  const auto scenario =
      parse_with_suffix(R"(event = [{at_s = 1.5, action = "kill", target = "zone:0"}])");
  ASSERT_TRUE(scenario) << scenario.error().message;
  EXPECT_EQ(scenario->events[0].time, 1500ms);
  EXPECT_THAT(scenario->events[0].nodes,
              ElementsAre(NodeId{Role::kProxy, 0}, NodeId{Role::kProxy, 3}, NodeId{Role::kStore, 0},
                          NodeId{Role::kControl, 0}));
}

TEST(ScenarioTest, ZoneInFromIncludesItsCoreNodes) {
  const auto scenario = parse_with_suffix(R"(calls = {rate_per_s = 1, core_nodes = 5}
      [[event]]
      at_s = 1
      action = "isolate"
      target = "gateway:0"
      from = ["zone:1", "core:0"]
      direction = "inbound"
      duration_s = 1)");
  ASSERT_TRUE(scenario) << scenario.error().message;
  const Event& event = scenario->events[0];
  EXPECT_THAT(event.peer_core_indexes, ElementsAre(1, 4, 0));
  EXPECT_EQ(event.link_direction, LinkDirection::kInbound);
  // The gateway still has other proxies, but the proxy has no other gateway.
  const auto lost_peers = list_lost_peers(event, scenario->topology);
  EXPECT_EQ(lost_peers.at({Role::kGateway, 0}), 0);
  EXPECT_EQ(lost_peers.at({Role::kProxy, 1}), checker::kCorePeers);
}

TEST(ScenarioTest, LaterEventCanTargetAddedNode) {
  const auto scenario =
      parse_with_suffix(R"(event = [{at_s = 2, action = "kill", target = "proxy:4"},
                                               {at_s = 1, action = "add", target = "proxy:4"}])");
  ASSERT_TRUE(scenario) << scenario.error().message;
  EXPECT_EQ(scenario->topology.node_counts[Role::kProxy], 5);
  EXPECT_EQ(scenario->cluster.initial_node_counts[Role::kProxy], 4);
}

TEST(ScenarioTest, TargetsSelectNodesOfTheirRegionCellOrZone) {
  const auto scenario = parse_with_suffix("cluster.regions = 3\ncluster.cells_per_region = 2");
  ASSERT_TRUE(scenario) << scenario.error().message;
  const auto list_proxies = [&](std::string_view target) {
    std::vector<std::size_t> indexes;
    for (const NodeId& node : resolve_target(target, scenario->topology)) {
      if (node.role == Role::kProxy) indexes.push_back(node.index);
    }
    return indexes;
  };
  EXPECT_THAT(list_proxies("region:1"), ElementsAre(4, 5, 6, 7, 16, 17, 18, 19));
  EXPECT_THAT(list_proxies("cell:5"), ElementsAre(20, 21, 22, 23));
  EXPECT_THAT(list_proxies("zone:3"), ElementsAre(4, 7));
  EXPECT_THAT(list_proxies("region:3"), ElementsAre());
  for (const cluster::CellOptions& cell : cluster::make_cell_ring(3, 2)) {
    EXPECT_EQ(scenario->topology.find_partner(static_cast<std::size_t>(cell.id)),
              static_cast<std::size_t>(cell.partner.value()));
  }
}

TEST(ScenarioTest, CellSharesFollowTheFinalWeights) {
  const auto scenario = parse_with_suffix(R"(cluster.regions = 2
      cluster.cells_per_region = 2
      cluster.weights = [100, 100, 0, 300]
      event = [{at_s = 1, action = "set_weight", target = "cell:2", weight = 100}])");
  ASSERT_TRUE(scenario) << scenario.error().message;
  EXPECT_THAT(describe_scenario(*scenario).cell_shares, ElementsAre(0.25, 0.125, 0.25, 0.375));
}

TEST(ScenarioTest, ErrorNamesInvalidKey) {
  const std::pair<std::string, std::string> cases[] = {
      {"phones.cuont = 1", "cuont"},
      {"cluster.overrides = ['proxy.workers=2']", "proxy_workers"},
      {"phones.rtt_ms = [60, 40]", "rtt_ms"},
      {"traffic.uplink_per_s = 5001", "uplink_per_s"},
      {"traffic.sizes = [[500, 0]]", "sizes"},
      {"cluster.regions = 2\ncluster.weights = [1]", "weights"},
      {"expect.cells.min_guests = 1", "one cell"},
      {R"(event = [{at_s = 1, action = "set_weight", target = "cell:0", weight = 1}])",
       "several cells"},
      {"[[event]]\nat_s = 1\naction = 'isolate'\nduration_s = 1\ntarget = 'zone:0'\nfrom = "
       "'regions'",
       "region:INDEX"},
      {R"(event = [{at_s = 101, action = "kill", target = "proxy:0"}])", "at_s"},
      {R"(event = [{at_s = 1, action = "explode", target = "proxy:0"}])", "explode"},
      {R"(event = [{at_s = 1, action = "kill", target = "proxy:4"}])", "proxy:4"},
      {R"(event = [{at_s = 1, action = "pause", target = "proxy:0"}])", "duration_s"},
      {R"(event = [{at_s = 1, action = "drain", target = "store:0"}])", "at least 3 stores"},
      {"[[event]]\nat_s = 1\naction = 'replay_flood'\nrate_per_s = 1\nduration_s = 1\n"
       "target = 'store:0'",
       "store:0"}};
  for (const auto& [suffix, expected_text] : cases) {
    const auto scenario = parse_with_suffix(suffix);
    ASSERT_FALSE(scenario) << suffix;
    EXPECT_THAT(scenario.error().message, HasSubstr(expected_text));
  }
}

TEST(ScenarioTest, RandomFaultsDependOnlyOnSeed) {
  const auto describe_faults = [](int seed) {
    const auto scenario =
        parse_with_suffix(fmt::format("run.seed = {}\nrandom_faults.mean_gap_s = 5", seed));
    std::string text;
    for (const auto& event : describe_scenario(*scenario).events) text += event.description;
    return text;
  };
  EXPECT_EQ(describe_faults(1), describe_faults(1));
  EXPECT_NE(describe_faults(1), describe_faults(2));
}

TEST(ZipfSamplerTest, LaneRatesAddUpToTotalRate) {
  for (const double exponent : {0.0, 0.99, 1.0, 4.0}) {
    for (const std::size_t phone_count : {50, 12'000'000}) {
      double total_rate = 0;
      for (std::size_t index = 0; index < 7; ++index) {
        total_rate += ZipfSampler({phone_count, exponent, 25'000, 500}, {index, 7}).get_lane_rate();
      }
      EXPECT_NEAR(total_rate, 25'000, 1) << exponent << " " << phone_count;
    }
  }
}

TEST(ZipfSamplerTest, CapsBusiestPhonesAndFollowsPowerLawBelowCap) {
  constexpr int kRate = 200'000;
  const ZipfSampler sampler({100'000, 1, kRate, 5000}, {});
  SeededRandom random(1, 0);
  std::vector<int> counts(100'000);
  for (int index = 0; index < kRate; ++index) ++counts[sampler.sample_phone_index(random)];
  EXPECT_NEAR(counts[0], 5000, 250);
  EXPECT_NEAR(counts[1], 5000, 250);
  // At exponent 1, every decade of ranks has the same share.
  const auto sum_decade = [&](int first) {
    return std::accumulate(counts.begin() + first, counts.begin() + 10 * first, 0.0);
  };
  EXPECT_NEAR(sum_decade(10'000) / sum_decade(20), 1, 0.04);
}

TEST(NatTest, FilteringUncontactedProxyIsNotLostMapping) {
  Nat nat(NatType::kPortRestricted, 30s, 50ms, 0);
  const std::size_t socket_index = nat.translate_outbound(0ms, 1).port;
  EXPECT_EQ(nat.filter_inbound(1s, 1, socket_index), NatDecision::kPass);
  EXPECT_EQ(nat.filter_inbound(1s, 2, socket_index), NatDecision::kFiltered);
  EXPECT_EQ(nat.translate_outbound(20s, 2).port, socket_index);
  EXPECT_EQ(nat.filter_inbound(31s, 1, socket_index), NatDecision::kLostMapping);
  EXPECT_EQ(nat.filter_inbound(31s, 2, socket_index), NatDecision::kPass);
  nat.translate_outbound(32s, 2);
  EXPECT_EQ(nat.filter_inbound(33s, 1, socket_index), NatDecision::kLostMapping);
}

TEST(NatTest, SymmetricNatHasOneAddressPerProxy) {
  Nat nat(NatType::kSymmetric, 30s, 50ms, 0);
  const std::size_t socket_index = nat.translate_outbound(0ms, 1).port;
  EXPECT_NE(nat.translate_outbound(0ms, 2).port, socket_index);
  EXPECT_EQ(nat.translate_outbound(1s, 1).port, socket_index);
  EXPECT_EQ(nat.filter_inbound(1s, 2, socket_index), NatDecision::kFiltered);
}

TEST(NatTest, LostMappingEndsThreeRoundTripsAfterPhoneSends) {
  for (const NatType type : {NatType::kNone, NatType::kPortRestricted, NatType::kSymmetric}) {
    Nat nat(type, 30s, 50ms, 0);
    const std::size_t old_index = nat.translate_outbound(0ms, 1).port;
    nat.rebind_mappings();
    EXPECT_EQ(nat.filter_inbound(9s, 1, old_index), NatDecision::kLostMapping);
    const std::size_t new_index = nat.translate_outbound(10s, 1).port;
    EXPECT_EQ(nat.filter_inbound(10'149ms, 1, old_index), NatDecision::kLostMapping);
    EXPECT_EQ(nat.filter_inbound(10'150ms, 1, old_index), NatDecision::kFiltered);
    EXPECT_EQ(nat.filter_inbound(10'150ms, 1, new_index), NatDecision::kPass);
  }
}

TEST(TimerWheelTest, ExpiresOnceAtLatestDeadlineAlsoBeyondOneRevolution) {
  const MonotonicTime start(1h);
  TimerWheel wheel(4, start);
  wheel.set_deadline(0, start + 1500us);
  wheel.set_deadline(1, start + 5ms);
  wheel.set_deadline(1, start + 70s);
  wheel.set_deadline(2, start + 5ms);
  wheel.set_deadline(2, kNoDeadline);
  wheel.set_deadline(3, {});
  std::vector<std::pair<std::uint32_t, std::int64_t>> expirations;
  while (wheel.get_next_tick_time() < start + 140s) {
    const std::int64_t time_ms = (wheel.get_next_tick_time() - start) / 1ms;
    for (const std::uint32_t index : wheel.advance_tick()) expirations.emplace_back(index, time_ms);
  }
  EXPECT_EQ(expirations, (decltype(expirations){{3, 1}, {0, 2}, {1, 70'000}}));
}

TEST(DelayLineTest, ReleasesInTimeOrderAndNeverEarly) {
  const MonotonicTime start(1h);
  DelayLine line(start);
  const auto release_texts = [&](MonotonicTime time) {
    std::vector<std::string> texts;
    for (const Transit& transit : line.release_datagrams(time)) {
      texts.push_back(fmt::format("{} {}", transit.phone_index, to_string_view(transit.datagram)));
    }
    return texts;
  };
  line.release_datagrams(start + 8s);
  line.push_datagram(start + 9s + 1us, {.phone_index = 3, .datagram = to_byte_view("d")});
  line.push_datagram(start + 8500ms, {.phone_index = 1, .datagram = to_byte_view("bbb")});
  line.push_datagram(start + 8500ms, {.phone_index = 2, .datagram = to_byte_view("c")});
  line.push_datagram(start, {.phone_index = 0, .datagram = to_byte_view("a")});
  EXPECT_THAT(release_texts(start + 9s), ElementsAre("0 a", "1 bbb", "2 c"));
  EXPECT_THAT(release_texts(line.get_next_release_time()), ElementsAre("3 d"));
}

TEST(SegmentingSenderTest, DeliversEachFlowsDatagramsUnchangedAndInOrderToItsWorkersSockets) {
  constexpr std::size_t kWorkerCount = 3;
  constexpr std::size_t kDatagramCount = 150;
  const SocketAddress loopback{IpAddress::from_ipv4({127, 0, 0, 1})};
  const auto socket = net::UdpSocket::bind(loopback);
  const std::array proxy_addresses = {net::UdpSocket::bind(loopback)->get_local_address()};
  const auto workers = proxy::bind_worker_sockets(proxy_addresses[0], kWorkerCount,
                                                  {.receive_buffer_size = 1 << 20});
  ASSERT_TRUE(workers) << workers.error().message;
  SegmentingSender sender(*socket, proxy_addresses, kWorkerCount, net::kMaxUdpSegmentCount);
  net::UdpReceiver receiver(net::kMaxUdpPayloadSize);
  SeededRandom random(1, 0);

  // With 4 flows, one worker gets half of the datagrams, which exceeds both limits of a group.
  const std::pair<std::size_t, std::vector<std::size_t>> cases[] = {
      {4, {200}},
      {4, {kMaxDatagramSize - 1}},
      {4, {72}},
      {40, {72, 200, 200, 201, 500, kMaxDatagramSize}}};
  for (const auto& [flow_count, sizes] : cases) {
    // By socket index and shard.
    std::map<std::pair<std::size_t, int>, std::vector<Bytes>> expected, received;
    for (std::size_t count = 0; count < kDatagramCount; ++count) {
      const int shard = random.generate_index(flow_count);
      Bytes datagram(random.choose_element(sizes), shard);
      datagram.front() =
          static_cast<std::uint8_t>(Direction::kUplink) + 2 * random.generate_index(2);
      std::fill_n(&datagram[kDatagramHeaderSize - 8], 4, 0);  // A valid sequence number.
      datagram.back() = count;
      sender.queue_datagram(0, datagram);
      const std::size_t first_index =
          kWorkerCount * static_cast<std::size_t>(get_traffic_class(datagram));
      expected[{first_index + select_worker(shard, kWorkerCount), shard}].push_back(datagram);
    }
    sender.flush();

    const MonotonicTime deadline = net::read_monotonic_time() + 10s;
    for (std::size_t count = 0; count < kDatagramCount && net::read_monotonic_time() < deadline;) {
      for (std::size_t index = 0; index < kWorkerCount * kTrafficClassCount; ++index) {
        const net::UdpSocket& input = (*workers)[index % kWorkerCount][index / kWorkerCount];
        for (const net::ReceivedDatagram& datagram : receiver.receive_batch(input)) {
          const int shard = datagram.payload[kDatagramFlowIdOffset + kFlowIdShardOffset];
          received[{index, shard}].push_back(copy_bytes(datagram.payload));
          ++count;
        }
      }
    }
    EXPECT_TRUE(received == expected) << flow_count << " flows, first size " << sizes[0];
  }
}

TEST(TestMessageTest, HasRequestedSizeAndDetectsEveryAlteredBodyByte) {
  const MessageTag tag{3, 12345};
  Bytes message = make_test_message({tag, "sip:a@load.test", "phone.invalid"}, 501);
  ASSERT_EQ(message.size(), 501);
  const auto parse = [&] { return sip::parse_message(to_string_view(message)); };
  EXPECT_EQ(verify_test_message(parse()), tag);
  for (std::size_t offset = message.size() - parse().body.size(); offset < message.size();
       ++offset) {
    message[offset] ^= 1;
    EXPECT_FALSE(verify_test_message(parse())) << offset;
    message[offset] ^= 1;
  }
}

}  // namespace
}  // namespace sigedge::load
