// An identity's share of the replay floors, and of the reads of records.

#include <set>

#include "proxy/handshake/flow_issuer.h"
#include "unit/proxy/worker_fixture.h"

namespace sigedge::proxy {
namespace {

class IdentityShareTest : public WorkerTest {
 protected:
  void read_record(const FlowId& flow_id) override {
    WorkerTest::read_record(flow_id);
    read_flow_ids_.push_back(flow_id);
  }

  FlowId issue_flow_id(const std::string& identity) {
    const IssueResult result =
        FlowIssuer({}, random_)
            .issue_flow(now_, kWorkerStartTime,
                        {.key_ring = view_.key_ring,
                         .route_planner = view_.route_planner,
                         .revocations = view_.revocations},
                        {.identity = identity, .certificate_expires_at = kWorkerStartTime + 1h},
                        [](const FlowId&) { return SecretKey(); });
    return std::get<IssuedFlow>(result).grant.flow_id;
  }

  bool try_load_flow(const std::string& identity) {
    const std::size_t flow_count = worker_->get_statistics().flow_count;
    replace_phone(identity);
    send_from_phone(seal_frame(KeepaliveFrame{}));
    return worker_->get_statistics().flow_count > flow_count;
  }

  std::vector<FlowId> read_flow_ids_;
};

TEST_F(IdentityShareTest, SixteenIdentitiesCannotForceANewEpoch) {
  // Scaled down from the defaults, so that one identity's share fills a sixteenth per cycle.
  start_worker({.idle_timeout = 1s, .max_flows_per_identity = 4, .max_replay_floor_count = 64});
  const Epoch epoch = worker_->get_epoch();
  for (int cycle = 0; cycle < 2; ++cycle) {
    for (int index = 0; index < 64; ++index) {
      replace_phone(fmt::format("user{}", index % 16));
      send_from_phone(seal_frame(KeepaliveFrame{}));
    }
    advance_time(1min);
    ASSERT_EQ(worker_->get_statistics().flow_count, 0);
  }
  EXPECT_EQ(worker_->get_epoch(), epoch);
}

TEST_F(IdentityShareTest, RefusesOnlyTheIdentityWithItsShareOfFloorsAndOnlyUntilTheyExpire) {
  start_worker(
      {.idle_timeout = 100ms, .max_flows_per_identity = 4, .max_replay_floor_count = 1024});
  for (int cycle = 0; cycle < 64; ++cycle) {
    for (int index = 0; index < 4; ++index) ASSERT_TRUE(try_load_flow("alice")) << cycle;
    advance_time(1s);
  }
  EXPECT_FALSE(try_load_flow("alice"));
  EXPECT_TRUE(try_load_flow("bob"));
  advance_time(10min);
  record_.expires_at += 1h;
  EXPECT_TRUE(try_load_flow("alice"));
}

TEST_F(IdentityShareTest, NewEpochReleasesTheShareOfFloors) {
  start_worker(
      {.idle_timeout = 100ms, .max_flows_per_identity = 4, .max_replay_floor_count = 1024});
  for (int cycle = 0; cycle < 64; ++cycle) {
    for (int index = 0; index < 4; ++index) try_load_flow("alice");
    advance_time(1s);
  }
  ASSERT_FALSE(try_load_flow("alice"));
  worker_->handle_tick(now_ += 10s);  // A pause.
  ASSERT_EQ(worker_->get_statistics().replay_floor_count, 0);
  EXPECT_TRUE(try_load_flow("alice"));
}

TEST_F(IdentityShareTest, ForgedSourcesDoNotDelayAnotherPhonesLoad) {
  start_worker({.max_concurrent_reads = 1});
  for (std::uint8_t number = 0; number <= 200; ++number) {
    record_.flow_id = issue_flow_id(number < 200 ? "alice" : "bob");
    const PhonePath source{{IpAddress::from_ipv4({192, 0, 2, number}), 1}};
    worker_->handle_datagram(now_, source, seal_frame());
  }
  // The first read was in progress when the other phone's datagram arrived.
  for (int count = 0; count < 2; ++count) {
    worker_->handle_read_failure(now_, FlowId(read_flow_ids_.back()), ReadFailure::kAbsent);
  }
  EXPECT_EQ(read_flow_ids_.back(), record_.flow_id);
}

TEST_F(IdentityShareTest, FlowIdsShowTheirCommonIdentityOnlyWithTheClusterKey) {
  std::vector<FlowId> flow_ids{issue_flow_id("alice")};
  set_cluster_keys({ClusterKey{}, ClusterKey{1, SecretKey(Bytes(32, 1))}});
  while (flow_ids.size() < 20) flow_ids.push_back(issue_flow_id("alice"));
  std::set<IdentityTag> tags;
  for (const FlowId& flow_id : flow_ids) {
    tags.insert(decode_identity_tag(*view_.key_ring, flow_id, kWorkerStartTime).value());
  }
  EXPECT_EQ(tags.size(), 1);
  for (std::size_t index = kFlowIdShardOffset + 1; index < FlowId::kSize; ++index) {
    std::set<std::uint8_t> values;
    for (const FlowId& flow_id : flow_ids) values.insert(flow_id.bytes[index]);
    EXPECT_GT(values.size(), 5) << index;
  }
}

}  // namespace
}  // namespace sigedge::proxy
