#include "control/control_admin.h"
#include "control/control_client.h"
#include "control/etcd/etcd_client.h"
#include "control/membership/member_tracker.h"
#include "support/result_matchers.h"
#include "unit/control/etcd_cluster.h"

namespace sigedge::control {
namespace {

using net::NodeRole;

ProxyMember make_proxy(const std::string& name, std::uint8_t epoch_byte = 1) {
  return {name, "zone-a", {*parse_socket_address("[2001:db8::1]:7400")}, {{epoch_byte}}};
}

PartitionMap make_partition_map(std::uint64_t version, const std::string& name_prefix = "store") {
  std::vector<StoreNode> nodes;
  for (std::uint16_t index = 1; index <= 3; ++index) {
    const std::string name = name_prefix + std::to_string(index);
    nodes.push_back({name, name, {*parse_ip_address("192.0.2.1"), index}});
  }
  PartitionMap map = *make_initial_partition_map(nodes);
  map.version = version;
  return map;
}

class MemberTrackerTest : public testing::Test {
 protected:
  // Each character is a node's name. Returns the names in the view.
  std::string update_view(Duration time, std::string_view registered,
                          std::string_view exited = "") {
    std::map<std::string, std::string> values;
    for (const char name : registered) values[{name}] = encode_node_record({make_proxy({name})});
    for (const char name : exited) values[{name}] = "";
    tracker_.update_members(MonotonicTime(time), {values.begin(), values.end()});
    std::string names;
    for (const ProxyMember& proxy : tracker_.get_members<ProxyMember>()) names += proxy.name;
    return names;
  }

  MemberTracker tracker_{
      10s, [](std::string_view, std::string_view encoded) { return decode_node_record(encoded); }};
};

TEST_F(MemberTrackerTest, RemovesExitedMemberAtOnceAndExpiredMemberAfterGracePeriod) {
  update_view(0s, "abcd");
  EXPECT_EQ(update_view(1s, "ab", "c"), "abd");
  EXPECT_EQ(tracker_.get_next_deadline(), MonotonicTime(6s));
  EXPECT_EQ(update_view(5s, "ab"), "abd");
  EXPECT_EQ(update_view(6s, "ab"), "ab");
}

TEST_F(MemberTrackerTest, KeepsExpiredMajorityLonger) {
  update_view(0s, "abc");
  update_view(1s, "a");
  EXPECT_EQ(update_view(60s, "a"), "abc");
  EXPECT_EQ(update_view(61s, "a"), "a");
}

TEST_F(MemberTrackerTest, KeepsAllMembersAfterTotalExpiryUntilMostHaveReturned) {
  update_view(0s, "abcd");
  update_view(1s, "");
  EXPECT_EQ(tracker_.get_next_deadline(), kNoDeadline);
  EXPECT_EQ(update_view(1000s, "a"), "abcd");
  EXPECT_EQ(update_view(1010s, "ab"), "abcd");
  EXPECT_EQ(update_view(1015s, "abc"), "abc");
}

TEST_F(MemberTrackerTest, IgnoresMalformedRegistration) {
  update_view(0s, "a");
  EXPECT_FALSE(tracker_.update_members({}, {{"a", "{"}, {"b", R"({"role": "proxy"})"}}));
  EXPECT_EQ(tracker_.get_members<ProxyMember>(), std::vector{make_proxy("a")});
}

TEST_F(MemberTrackerTest, IgnoresReplayOfEarlierRegistration) {
  const std::string earlier = encode_node_record({.member = make_proxy("a", 1), .sequence = 1});
  const std::string later = encode_node_record({.member = make_proxy("a", 2), .sequence = 2});
  EXPECT_TRUE(tracker_.update_members({}, {{"a", later}}));
  EXPECT_FALSE(tracker_.update_members(MonotonicTime(1s), {{"a", earlier}}));
  // No running process has replaced it, so it is from one whose clock was set back.
  EXPECT_TRUE(tracker_.update_members(MonotonicTime(6s), {{"a", earlier}}));
}

TEST_F(MemberTrackerTest, AcceptsOnlyMemberThatRestartsWithAnEarlierClock) {
  const std::string first = encode_node_record({.member = make_proxy("a", 1), .sequence = 2});
  const std::string second = encode_node_record({.member = make_proxy("a", 2), .sequence = 1});
  tracker_.update_members({}, {{"a", first}});
  for (MonotonicTime now(1s); now <= MonotonicTime(6s); now = tracker_.get_next_deadline()) {
    tracker_.update_members(now, {{"a", second}});
  }
  EXPECT_EQ(tracker_.get_members<ProxyMember>(), std::vector{make_proxy("a", 2)});
}

// Has one client, the observer, whose latest views it records.
class ControlTest : public testing::Test {
 protected:
  explicit ControlTest(std::size_t member_count = 1) : etcd_(directory_, member_count) {
    observer_->watch_proxies([this](const auto& view) {
      if (view->size() < proxies_.size()) ++removal_count_;
      proxies_ = *view;
    });
    observer_->watch_revocations([this](auto view) { revocations_ = std::move(view); });
    observer_->watch_partition_map([this](auto view) { partition_map_ = std::move(view); });
    EXPECT_TRUE(wait_until([this] { return revocations_ != nullptr; }));
  }

  std::unique_ptr<ControlClient> create_client(const std::string& name,
                                               NodeRole role = NodeRole::kProxy) {
    return std::make_unique<ControlClient>(
        loop_, service::NodeConfig{.role = role, .name = name, .control = config_}, tls_context_);
  }

  std::unique_ptr<ControlClient> start_proxy(const std::string& name) {
    auto client = create_client(name);
    client->register_member(make_proxy(name));
    EXPECT_TRUE(wait_until([&] { return has_proxy(make_proxy(name)); }));
    return client;
  }

  [[nodiscard]] bool has_proxy(const ProxyMember& proxy) const {
    return std::count(proxies_.begin(), proxies_.end(), proxy) == 1;
  }

  bool wait_until(const std::function<bool()>& condition, Duration timeout = 30s) {
    return loop_.run_until(condition, timeout);
  }

  // Without `admin_public_key`, revocations are in etcd.
  Result<> write_revocation(const std::string& identity, ClusterTime revoked_until) {
    const Result<> result = admin_.read_records();
    return result ? admin_.write_revocations({{identity, "", revoked_until}}) : result;
  }

  const AdminRecords& read_records() {
    EXPECT_THAT(admin_.read_records(), Succeeds());
    return admin_.get_records();
  }

  bool wait_until_revoked(std::string_view identity, Duration timeout = 30s) {
    return wait_until([&] { return revocations_->is_revoked(identity, ClusterTime()); }, timeout);
  }

  test::CertificateDirectory directory_;
  test::EtcdCluster etcd_;
  std::shared_ptr<net::TlsContext> tls_context_ = directory_.create_node_context(NodeRole::kProxy);
  service::ControlConfig config_{.endpoints = etcd_.get_endpoints(), .lease_ttl = 3s};
  ControlAdmin admin_{config_, tls_context_};
  net::EventLoop loop_;
  std::unique_ptr<ControlClient> observer_ = create_client("observer");

  std::vector<ProxyMember> proxies_;
  int removal_count_ = 0;
  std::shared_ptr<const Revocations> revocations_;
  std::shared_ptr<const PartitionMap> partition_map_;
};

TEST_F(ControlTest, ViewFollowsUpdateCleanExitAndCrash) {
  const auto updated = start_proxy("a");
  auto exiting = start_proxy("b");
  auto crashing = start_proxy("c");
  updated->register_member(make_proxy("a", 2));
  exiting->unregister_member([&] { exiting.reset(); });
  EXPECT_TRUE(wait_until([&] { return !exiting && proxies_.size() == 2; }, config_.lease_ttl));
  EXPECT_EQ(admin_.read_nodes()->size(), 2);
  crashing.reset();
  EXPECT_TRUE(wait_until([&] { return proxies_ == std::vector{make_proxy("a", 2)}; }));
}

TEST_F(ControlTest, PublishesGatewaysAndStoresAndDeliversDrainRequestOnce) {
  const GatewayMember gateway{"node", {*parse_socket_address("192.0.2.1:1")}};
  const StoreRegistration store{"node", "zone-b", *parse_socket_address("192.0.2.2:2")};
  const auto gateway_client = create_client("node", NodeRole::kGateway);
  const auto store_client = create_client("node", NodeRole::kStore);
  gateway_client->register_member(gateway);
  store_client->register_member(store);
  std::vector<GatewayMember> gateways;
  observer_->watch_gateways([&](const auto& view) { gateways = *view; });
  ASSERT_TRUE(wait_until(
      [&] { return gateways == std::vector{gateway} && store_client->has_registered(); }));
  EXPECT_EQ(admin_.read_nodes()->back().member, Member(store));

  int drain_count = 0;
  gateway_client->watch_drain_request([&] { ++drain_count; });
  store_client->watch_drain_request([] { ADD_FAILURE(); });
  EXPECT_THAT(admin_.request_drain(NodeRole::kProxy, "node"), FailsWith("no proxy named"));
  EXPECT_THAT(admin_.request_drain(NodeRole::kGateway, "node"), Succeeds());
  EXPECT_TRUE(wait_until([&] { return drain_count == 1; }));
  EXPECT_FALSE(wait_until([&] { return drain_count > 1; }, 200ms));
}

TEST_F(ControlTest, PartitionMapWriteFailsAfterConcurrentChange) {
  EXPECT_EQ(*admin_.read_partition_map(), std::nullopt);
  std::vector<PartitionMap> written_maps;
  int result_count = 0;
  for (const PartitionMap& map : {make_partition_map(1, "a"), make_partition_map(1, "b")}) {
    observer_->write_partition_map(map, [&, map](const Result<>& result) {
      if (result) written_maps.push_back(map);
      ++result_count;
    });
  }
  ASSERT_TRUE(wait_until([&] { return result_count == 2 && partition_map_; }));
  EXPECT_EQ(written_maps, std::vector{*partition_map_});
  EXPECT_THAT(admin_.write_partition_map(*partition_map_), Succeeds());
  EXPECT_THAT(admin_.write_partition_map(make_partition_map(1)), FailsWith("stored version is 1"));
}

TEST_F(ControlTest, KeepsViewsDuringOutageAndAllocatesDistinctGenerationsAfterIt) {
  const auto proxy = start_proxy("a");
  etcd_.kill_members();
  std::set<std::uint32_t> generations;
  for (ControlClient* client : {proxy.get(), observer_.get()}) {
    client->allocate_generation([&](std::uint32_t generation) { generations.insert(generation); });
  }
  proxy->register_member(make_proxy("a", 2));
  EXPECT_THAT(admin_.read_nodes(), FailsWith("Connection refused"));
  EXPECT_FALSE(wait_until([&] { return !has_proxy(make_proxy("a")); }, 2 * config_.lease_ttl));
  EXPECT_FALSE(proxy->is_connected());

  etcd_.start_members();
  EXPECT_TRUE(wait_until([&] { return generations.size() == 2 && has_proxy(make_proxy("a", 2)); }));
  EXPECT_THAT(generations, testing::ElementsAre(1, 2));
  EXPECT_EQ(removal_count_, 0);
}

TEST_F(ControlTest, RemovesOnlyDeadProxyWhenAllLeasesExpire) {
  const auto first = start_proxy("a");
  const auto second = start_proxy("b");
  start_proxy("dead");
  etcd_.run_command("etcdctl lease list | tail -n +2 | xargs -n 1 etcdctl lease revoke");
  ASSERT_TRUE(wait_until([&] { return removal_count_ > 0; }));
  EXPECT_THAT(proxies_, testing::ElementsAre(make_proxy("a"), make_proxy("b")));
  EXPECT_EQ(admin_.read_nodes()->size(), 2);
}

TEST_F(ControlTest, DeliversRevocationPromptlyAndAfterCompaction) {
  ASSERT_THAT(write_revocation("sip:a@example.org", ClusterTime::max()), Succeeds());
  ASSERT_TRUE(wait_until_revoked("sip:a@example.org", 1s));
  // The observer's loop does not run from here until the history is compacted.
  etcd_.kill_members();
  etcd_.start_members();
  etcd_.run_command("etcdctl put unrelated 1");
  ASSERT_THAT(write_revocation("b/\"c\"", ClusterTime::max()), Succeeds());
  ASSERT_THAT(write_revocation("sip:a@example.org", ClusterTime(5s)), Succeeds());
  etcd_.run_command("etcdctl compact 5");
  EXPECT_TRUE(wait_until_revoked("b/\"c\""));
  EXPECT_FALSE(revocations_->is_revoked("sip:a@example.org", ClusterTime(5s)));
  EXPECT_EQ(read_records().get_revocations().digest, revocations_->digest);
}

TEST_F(ControlTest, RewritesStateLostInSnapshotRestore) {
  const auto first = start_proxy("a");
  ASSERT_THAT(admin_.write_partition_map(make_partition_map(1)), Succeeds());
  etcd_.save_snapshot();
  first->register_member(make_proxy("a", 2));
  const auto second = start_proxy("b");
  ASSERT_THAT(admin_.write_partition_map(make_partition_map(2)), Succeeds());
  ASSERT_THAT(write_revocation("before", ClusterTime::max()), Succeeds());
  ASSERT_TRUE(wait_until_revoked("before"));

  // The new history passes the observer's revision before the observer reconnects.
  etcd_.restore_snapshot();
  etcd_.run_command("etcdctl get unrelated");
  ASSERT_THAT(write_revocation("after", ClusterTime::max()), Succeeds());
  etcd_.run_command("seq 6 | xargs -n 1 etcdctl put unrelated");
  ASSERT_EQ((*admin_.read_partition_map())->version, 1);

  EXPECT_TRUE(wait_until_revoked("after"));
  EXPECT_TRUE(wait_until([&] {
    EXPECT_EQ(partition_map_->version, 2);
    EXPECT_TRUE(revocations_->is_revoked("before", ClusterTime()));
    const std::vector<NodeRecord> nodes = *admin_.read_nodes();
    return nodes.size() == 2 && nodes[0].member == Member(make_proxy("a", 2)) &&
           read_records().get_revocations().digest == revocations_->digest &&
           *admin_.read_partition_map() == *partition_map_;
  }));
}

TEST_F(ControlTest, ListsMoreThanOnePageAndDisconnectsWhenEtcdIsFull) {
  etcd_.run_command(
      R"(for batch in $(seq 9); do { echo; seq 125 | )"
      R"(sed "s|.*|put /sigedge/shared/revocation/$batch-& {\"version\":1,\"revoked_until_us\":1}|";)"
      R"( echo; echo; } | etcdctl txn; done)");
  EXPECT_EQ(read_records().get_records().size(), 1125);

  etcd_.kill_members();
  etcd_.start_members("--quota-backend-bytes 1");
  etcd_.run_command("etcdctl get unrelated");
  EtcdClient client(loop_, config_.endpoints, tls_context_);
  std::optional<Result<EtcdResponse>> response;
  client.send_request(make_get_request("key"), [&](auto result) { response = std::move(result); });
  ASSERT_TRUE(wait_until([&] { return response.has_value(); }));
  EXPECT_THAT(*response, FailsWith("database space exceeded"));
  EXPECT_FALSE(client.is_connected());
  EXPECT_TRUE(client.is_answering());
}

TEST(EtcdResponseTest, ReadsErrorsOfEveryEtcdVersion) {
  for (const char* text : {R"({"error":"cause","code":5})", R"({"error":{"message":"cause"}})",
                           R"({"code":5,"message":"cause"})"}) {
    EXPECT_EQ(parse_etcd_response(text).error().message, "cause");
  }
}

TEST(EtcdResponseTest, QuotesPlainTextThatEndsInAnyTwoBytes) {
  for (int suffix = 0; suffix <= UINT16_MAX; ++suffix) {
    const std::string text{'x', static_cast<char>(suffix >> 8), static_cast<char>(suffix)};
    ASSERT_THAT(parse_etcd_response(text), FailsWith("etcd answered \"x"));
  }
}

TEST_F(ControlTest, ConvergesAfterBurstOfChanges) {
  std::vector<std::unique_ptr<ControlClient>> clients;
  for (int index = 0; index < 60; ++index) {
    clients.push_back(create_client(std::to_string(index)));
    clients.back()->register_member(make_proxy(std::to_string(index)));
  }
  ASSERT_TRUE(wait_until([&] { return proxies_.size() == 60; }));
  clients.resize(30);
  EXPECT_TRUE(wait_until([&] { return proxies_.size() == 30; }));
}

class ThreeMemberControlTest : public ControlTest {
 protected:
  ThreeMemberControlTest() : ControlTest(3) {}
};

// Pausing each member in turn includes the leader and the observer's member.
TEST_F(ThreeMemberControlTest, WatchMovesAwayFromSilentMember) {
  for (std::size_t index = 0; index < 3; ++index) {
    const std::string identity = std::to_string(index);
    kill(etcd_.get_process_id(index), SIGSTOP);
    ASSERT_TRUE(wait_until(
        [&] { return static_cast<bool>(write_revocation(identity, ClusterTime::max())); }));
    EXPECT_TRUE(wait_until_revoked(identity));
    kill(etcd_.get_process_id(index), SIGCONT);
  }
}

}  // namespace
}  // namespace sigedge::control
