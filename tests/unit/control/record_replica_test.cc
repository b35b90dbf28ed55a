#include "control/revocations/record_replica.h"

#include <list>
#include <random>

#include "control/revocations/legacy_records.h"
#include "control/revocations/record_exchange.h"
#include "support/result_matchers.h"
#include "support/temporary_directory.h"

namespace sigedge::control {
namespace {

using enum net::NodeRole;

constexpr ClusterTime kRevoked = ClusterTime::max();

RevocationEntry make_entry(std::string_view identity, std::uint64_t version,
                           ClusterTime revoked_until = kRevoked, std::string_view serial = "",
                           std::uint32_t expiry_s = UINT32_MAX) {
  return {make_identity_digest(identity), serial, version, revoked_until, expiry_s};
}

std::set<std::string_view> list_serials(const Revocations& revocations, std::string_view identity) {
  std::set<std::string_view> serials;
  for (const RevocationEntry& entry : revocations.list_entries(make_identity_digest(identity))) {
    if (!entry.serial.empty()) serials.insert(entry.serial);
  }
  return serials;
}

class RecordReplicaTest : public testing::Test {
 protected:
  struct Node {
    Node(const RecordPeer& self, const PublicKey& key) : peer(self), replica(self.name, key) {}

    RecordPeer peer;
    RecordReplica replica;
    AdminRecords& records = replica.get_records();
    const Revocations& revocations = records.get_revocations();
  };

  Node& add_node(const std::string& name, net::NodeRole role = kStore) {
    return nodes_.emplace_back(RecordPeer{name, role}, public_key_);
  }

  // Returns the signed batches.
  std::vector<std::string> write_entries(Node& node, const std::vector<RevocationEntry>& entries,
                                         std::uint32_t now_s = 0) {
    std::vector<std::string> batches = make_revocation_batches(node.revocations, entries, now_s);
    for (std::string& batch : batches) {
      batch = sign_admin_bytes(signing_key_, batch);
      EXPECT_THAT(node.records.merge_value("", batch), Succeeds());
    }
    return batches;
  }

  Result<bool> merge_named(Node& node, const std::string& name, const RevocationRecord& record) {
    return node.records.merge_value(
        name, sign_admin_value(signing_key_, name, encode_revocation_record(record)));
  }

  // Returns the number of bytes sent.
  std::size_t synchronize(Node& client, Node& server, int round_count = 3) {
    std::size_t byte_count = 0;
    Bytes request = client.replica.make_request();
    for (int round = 0; round < round_count; ++round) {
      const Bytes reply = server.replica.handle_message(client.peer, request).value().message;
      byte_count += request.size() + reply.size();
      request = client.replica.handle_message(server.peer, reply).value().message;
    }
    for (Node* node : {&client, &server}) node->replica.update_current(stores_, etcd_state_);
    return byte_count;
  }

  SecretKey signing_key_{Bytes(32, 1)};
  PublicKey public_key_ = derive_public_key(signing_key_);
  std::vector<StoreNode> stores_ = {{"a", "0"}, {"b", "1"}, {"c", "2"}};
  RecordReplica::EtcdState etcd_state_ = RecordReplica::EtcdState::kRead;
  std::list<Node> nodes_;
};

TEST_F(RecordReplicaTest, RandomConcurrentChangesMergeInAnyOrder) {
  // These identities share a bucket.
  std::vector<std::string> identities;
  for (int index = 0; identities.size() < 3; ++index) {
    if (make_identity_digest(std::to_string(index))[0] == 0)
      identities.push_back(std::to_string(index));
  }
  for (unsigned seed = 0; seed < 30; ++seed) {
    std::mt19937 random(seed);
    const std::array writers = {&add_node("x"), &add_node("y"), &add_node("z")};
    std::map<std::pair<std::string, std::string>, bool> expected;
    std::vector<std::string> batches;
    for (std::uint64_t version = 1; version <= 12; ++version) {
      const std::string& identity = identities[random() % 3];
      const char* const serial = std::array{"", "1", "2"}[random() % 3];
      const bool is_revoked = expected[{identity, serial}] = random() % 3 != 0;
      Node& writer = *writers[random() % 3];
      if (random() % 3 == 0) synchronize(writer, *writers[random() % 3]);
      const auto entry =
          make_entry(identity, version, is_revoked ? kRevoked : ClusterTime(), serial);
      std::ranges::copy(write_entries(writer, {entry}), std::back_inserter(batches));
    }
    std::set<std::uint64_t> digests;
    for (int order = 0; order < 3; ++order) {
      std::ranges::shuffle(batches, random);
      Node& reader = add_node("reader");
      for (const std::string& batch : batches)
        ASSERT_THAT(reader.records.merge_value("", batch), Succeeds());
      digests.insert(reader.records.get_digest());
      for (const auto& [key, is_revoked] : expected) {
        const auto& [identity, serial] = key;
        ASSERT_EQ(serial.empty() ? reader.revocations.is_blocked(identity)
                                 : reader.revocations.is_certificate_revoked(identity, serial),
                  is_revoked)
            << "seed " << seed;
      }
      write_entries(reader, {});
      ASSERT_EQ(reader.records.get_records().size(), 1);
    }
    ASSERT_EQ(digests.size(), 1) << "seed " << seed;
  }
}

TEST_F(RecordReplicaTest, SendsOnlyTheChangedBatchOfALargeSet) {
  Node &a = add_node("a"), &b = add_node("b");
  std::vector<RevocationEntry> entries;
  entries.reserve(50'000);
  for (int index = 0; index < 50'000; ++index)
    entries.push_back(make_entry(std::to_string(index), 1));
  write_entries(a, entries);
  synchronize(b, a, /*round_count=*/2);
  EXPECT_FALSE(b.replica.has_answer("a")) << "one page is not the whole set";
  synchronize(b, a);
  EXPECT_TRUE(b.replica.has_answer("a"));
  EXPECT_TRUE(b.revocations.is_blocked("49999"));
  EXPECT_FALSE(b.revocations.is_blocked("50000"));

  write_entries(b, {make_entry("alice", 2)});
  EXPECT_LT(synchronize(b, a), 20'000);
  EXPECT_TRUE(a.revocations.is_blocked("alice"));
  EXPECT_LT(synchronize(b, a, /*round_count=*/1), 30);
}

TEST_F(RecordReplicaTest, RejectsEveryAlteredOrTruncatedBatch) {
  const std::string batch = write_entries(add_node("a"), {make_entry("x", 1, kRevoked, "5E")})[0];
  Node& b = add_node("b");
  for (std::size_t index = 0; index < batch.size(); ++index) {
    std::string altered = batch;
    altered[index] ^= 1;
    EXPECT_FALSE(b.records.merge_value("", altered)) << index;
    EXPECT_FALSE(b.records.merge_value("", batch.substr(0, index))) << index;
  }
  EXPECT_TRUE(b.records.get_records().empty());
}

TEST_F(RecordReplicaTest, SerialEndsWithItsCertificateAndNoReplayBringsItBack) {
  Node& a = add_node("a");
  const std::string old_batch =
      write_entries(a, {make_entry("x", 1, kRevoked, "1", 100), make_entry("x", 1, kRevoked, "2"),
                        make_entry("x", 1, kRevoked, "3", 101)})[0];
  EXPECT_TRUE(write_entries(a, {}, /*now_s=*/99).empty());
  write_entries(a, {}, /*now_s=*/100);
  EXPECT_FALSE(*a.records.merge_value("", old_batch));
  EXPECT_THAT(list_serials(a.revocations, "x"), testing::ElementsAre("2", "3"));

  write_entries(a, {make_entry("x", 2, kRevoked, "4", 50)});
  EXPECT_TRUE(a.revocations.is_certificate_revoked("x", "4"));
}

TEST_F(RecordReplicaTest, IsCurrentOnlyWithEveryZoneOrAProcessThatWasCurrent) {
  Node &a = add_node("a"), &b = add_node("b"), &c = add_node("c");
  Node& gateway = add_node("gateway", kGateway);
  synchronize(a, b);
  synchronize(gateway, a);
  EXPECT_FALSE(a.replica.is_current() || b.replica.is_current() || gateway.replica.is_current());
  synchronize(a, c);
  synchronize(gateway, a);
  EXPECT_TRUE(a.replica.is_current() && gateway.replica.is_current());

  write_entries(gateway, {make_entry("x", 1)});
  Node& restarted = add_node("a");
  synchronize(gateway, restarted);
  EXPECT_FALSE(restarted.replica.is_current()) << "one zone may lack the gateway's exclusion";
  synchronize(restarted, add_node("b"));
  EXPECT_TRUE(restarted.replica.is_current());
  EXPECT_TRUE(restarted.revocations.is_blocked("x"));
}

TEST_F(RecordReplicaTest, TwoZonesSufficeOnlyWithEtcdAndIntactDisks) {
  using enum RecordReplica::EtcdState;
  for (const auto etcd_state : {kAwaited, kSilent, kRead}) {
    for (const int intact_count : {0, 1, 2}) {
      etcd_state_ = etcd_state;
      Node &a = add_node("a"), &b = add_node("b");
      if (intact_count > 0) a.replica.set_intact();
      if (intact_count > 1) b.replica.set_intact();
      synchronize(a, b);
      EXPECT_EQ(a.replica.is_current(), etcd_state == kRead && intact_count == 2);
    }
  }
}

TEST_F(RecordReplicaTest, ExcludedOrLostNodeMakesNoStoreCurrent) {
  Node &a = add_node("a"), &b = add_node("b"), &gateway = add_node("gateway", kGateway);
  Node& lost_store = add_node("d");
  stores_.push_back({.name = "d", .zone = "0", .state = StoreState::kLost});
  ASSERT_THAT(merge_named(b, "exclusion/gateway", {}), Succeeds());
  for (Node* node : {&gateway, &lost_store}) {
    node->replica.set_current();
    synchronize(*node, a);
  }
  synchronize(a, b);
  EXPECT_FALSE(a.replica.is_current());
}

TEST_F(RecordReplicaTest, StoresThatAllLackTheLatestRevocationWaitForIt) {
  Node &a = add_node("a"), &admin = add_node("", kAdmin);
  ASSERT_THAT(merge_named(a, std::string(kRevocationVersionName), {7}), Succeeds());
  synchronize(a, add_node("b"));
  synchronize(a, add_node("c"));
  EXPECT_FALSE(a.replica.is_current());
  write_entries(admin, {make_entry("x", 7)});
  synchronize(admin, a);
  EXPECT_TRUE(a.replica.is_current());
}

TEST_F(RecordReplicaTest, NodeThatCannotVerifyABatchIsNotCurrent) {
  Node& a = add_node("a");
  write_entries(a, {make_entry("x", 1)});
  a.replica.set_current();
  public_key_ = derive_public_key(SecretKey());
  Node& proxy = add_node("proxy", kProxy);
  synchronize(proxy, a);
  EXPECT_FALSE(proxy.replica.is_current());
}

TEST_F(RecordReplicaTest, RecordsOfEarlierReleasesKeepTheirEffectInBatches) {
  const std::map<std::string, RevocationRecord> records = {
      {"revocation/sip:a@Example.org", {1, kRevoked}},
      {"revocation/a@example.org", {2, ClusterTime(5s)}},  // It restores only its own spelling.
      {"revocation/b", {9, kRevoked, {"1", "2"}, 3}},
      {"revocation/\t\tb", {4, ClusterTime(5s)}},
      {"revocation/\t1\tb", {5, ClusterTime()}},
      {"revocation/\t3\tb", {6, kRevoked}}};
  Node& a = add_node("a");
  for (const auto& [name, record] : records) EXPECT_TRUE(*merge_named(a, name, record));
  const auto check_effect = [&] {
    EXPECT_TRUE(a.revocations.is_blocked("sips:a@example.org"));
    EXPECT_TRUE(a.revocations.is_revoked("b", ClusterTime(5s - 1us)));
    EXPECT_FALSE(a.revocations.is_revoked("b", ClusterTime(5s)));
    EXPECT_THAT(list_serials(a.revocations, "b"), testing::ElementsAre("2", "3"));
  };
  check_effect();
  write_entries(a, {});
  for (const auto& [name, record] : records) EXPECT_FALSE(*merge_named(a, name, record));
  EXPECT_TRUE(a.records.get_values().empty());
  check_effect();
}

TEST_F(RecordReplicaTest, ReleasedNodeGetsEveryPageButNothingIfItWouldMissARevocation) {
  Node &a = add_node("a"), &proxy = add_node("proxy", kProxy);
  for (int index = 0; index < 40; ++index)
    ASSERT_THAT(merge_named(a, fmt::format("revocation/{:05000}", index), {1}), Succeeds());
  LegacyFetch fetch;
  const auto answer = [&](net::NodeRole role) {
    return answer_legacy_fetch(a.replica, role, fetch.make_request());
  };
  EXPECT_TRUE(answer(kProxy).empty() && answer(kGateway).empty());
  EXPECT_FALSE(answer(kStore).empty());
  a.replica.set_current();
  int page_count = 1;
  while (fetch.handle_reply(proxy.replica, a.peer, answer(kProxy))) ++page_count;
  EXPECT_GT(page_count, 2);
  EXPECT_TRUE(proxy.records.get_values() == a.records.get_values());
  proxy.replica.update_current(stores_, RecordReplica::EtcdState::kAwaited);
  EXPECT_TRUE(proxy.replica.is_current());

  write_entries(a, {make_entry("x", 2)});
  EXPECT_TRUE(answer(kProxy).empty() && answer(kStore).empty());
}

TEST_F(RecordReplicaTest, DamagedFileIsIgnoredAndWrittenAgain) {
  const test::TemporaryDirectory directory;
  const std::string path = directory.get_path("admin-records");
  Node& a = add_node("a");
  const auto save = [&] { return save_records(path, a.records.get_values(), a.revocations); };
  const auto load_digest = [&] {
    Node& reader = add_node("reader");
    EXPECT_THAT(load_records(path, reader.records), Succeeds());
    return reader.records.get_digest();
  };
  for (const std::uint64_t version : {1, 2}) {
    write_entries(a, {make_entry("x", version)});
    ASSERT_THAT(save(), Succeeds());
  }
  const std::vector<std::filesystem::path> files(
      std::filesystem::directory_iterator(directory.get_path("revocations")), {});
  ASSERT_EQ(files.size(), 1);
  std::filesystem::resize_file(files[0], 70);
  EXPECT_EQ(load_digest(), 0);
  ASSERT_THAT(save(), Succeeds());
  EXPECT_EQ(load_digest(), a.records.get_digest());
}

}  // namespace
}  // namespace sigedge::control
