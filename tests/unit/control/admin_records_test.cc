#include "control/revocations/admin_records.h"

#include <future>

#include "support/certificate_directory.h"
#include "support/result_matchers.h"

namespace sigedge::control {
namespace {

class AdminRecordsTest : public testing::Test {
 protected:
  Result<bool> merge_signed(std::string_view name, const std::string& object) {
    return records_.merge_value(name, sign_admin_value(signing_key_, name, object));
  }

  SecretKey signing_key_{Bytes(32, 1)};
  AdminRecords records_{derive_public_key(signing_key_)};
  std::string revoked_object_ = encode_revocation_record({1, ClusterTime::max()});
};

TEST_F(AdminRecordsTest, RejectsValueThatIsUnsignedAlteredOrSignedForAnotherName) {
  std::string altered_value = sign_admin_value(signing_key_, "revocation/a", revoked_object_);
  altered_value[altered_value.find('9')] = '8';
  for (const std::string& value :
       {revoked_object_, altered_value,
        sign_admin_value(signing_key_, "revocation/b", revoked_object_),
        sign_admin_value(SecretKey(), "revocation/a", revoked_object_)}) {
    EXPECT_THAT(records_.merge_value("revocation/a", value), FailsWith("signature"));
  }
  EXPECT_THAT(records_.merge_value("exclusion/a", R"(,"signature":"})"), FailsWith("signature"));
  EXPECT_TRUE(records_.get_records().empty());
}

TEST_F(AdminRecordsTest, IgnoresReplayOfOlderVersion) {
  EXPECT_TRUE(*merge_signed("revocation/a", revoked_object_));
  EXPECT_TRUE(*merge_signed("revocation/a", encode_revocation_record({2, ClusterTime(5s)})));
  const std::uint64_t digest = records_.get_digest();
  EXPECT_FALSE(*merge_signed("revocation/a", revoked_object_));
  EXPECT_FALSE(records_.get_revocations().is_blocked("a"));
  EXPECT_EQ(records_.get_digest(), digest);
}

TEST_F(AdminRecordsTest, SupersedesHighestVersionWithoutSignatures) {
  AdminRecords records(std::nullopt);
  EXPECT_TRUE(*records.merge_value("revocation/a", encode_revocation_record({UINT64_MAX})));
  EXPECT_TRUE(*records.merge_value("revocation/a", revoked_object_));
  EXPECT_FALSE(*records.merge_value("exclusion/proxy:0", "{}"));
}

TEST_F(AdminRecordsTest, MatchesOnlySpellingsOfTheSameUser) {
  ASSERT_THAT(merge_signed("revocation/bob@example.org", revoked_object_), Succeeds());
  const Revocations revocations = records_.get_revocations();
  for (const char* identity : {"SIP:%62ob@Example.org;user=ip", "sips:bob@example.org"}) {
    EXPECT_TRUE(revocations.is_blocked(identity)) << identity;
  }
  for (const char* identity :
       {"sip:Bob@example.org", "%62ob@example.org", "bob", "sip:%@", "tel:"}) {
    EXPECT_FALSE(revocations.is_blocked(identity)) << identity;
  }
}

TEST_F(AdminRecordsTest, StoresChangeOnlyAsTheAdministratorListedThem) {
  const PartitionMap initial{.version = 1, .nodes = {{"a"}, {"b"}}};
  PartitionMap draining{.version = 2, .nodes = initial.nodes};
  draining.nodes[1].state = StoreState::kDraining;
  const PartitionMap drained{.version = 3, .nodes = {{"a"}}};
  const auto check_map = [&](const PartitionMap& map) {
    return records_.get_store_list()->check_map(map);
  };
  ASSERT_THAT(merge_signed(make_store_list_name({}), encode_store_list_record({1, initial.nodes})),
              Succeeds());
  EXPECT_THAT(check_map(draining), FailsWith("changes b"));
  EXPECT_THAT(check_map(drained), FailsWith("removes b"));

  ASSERT_THAT(merge_signed(make_store_list_name({}), encode_store_list_record({2, draining.nodes})),
              Succeeds());
  for (const PartitionMap& map : {initial, draining, drained})
    EXPECT_THAT(check_map(map), Succeeds());
  EXPECT_THAT(check_map({.version = 3}), FailsWith("removes a"));
  EXPECT_THAT(check_map({.version = 3, .nodes = initial.nodes}), FailsWith("changes b"));
  for (const std::uint64_t version : {3 + StoreList::kMaxVersionsByStores, UINT64_MAX}) {
    EXPECT_THAT(check_map({.version = version, .nodes = drained.nodes}),
                FailsWith("map version is"));
  }
}

TEST(StateFilesTest, FailedWriteIsConfirmedOnlyAfterARetrySucceeds) {
  const test::TemporaryDirectory directory;
  const std::string path = directory.get_path("state");
  std::promise<void> confirmation;
  const std::future<void> confirmed = confirmation.get_future();
  StateFiles files(path);
  files.write_values("records", {{"name", "value"}}, [&] { confirmation.set_value(); });
  EXPECT_EQ(confirmed.wait_for(100ms), std::future_status::timeout);

  std::filesystem::create_directory(path);
  ASSERT_EQ(confirmed.wait_for(30s), std::future_status::ready);
  EXPECT_EQ(files.read_values("records"), (NamedValues{{"name", "value"}}));
}

TEST(NodeRecordTest, AcceptsOnlyTheSignatureOfTheNodeItself) {
  const test::CertificateDirectory directory;
  const auto proxy_context = directory.create_node_context(net::NodeRole::kProxy);
  const auto store_context = directory.create_node_context(net::NodeRole::kStore);
  const auto verify_proxy = [&](const net::TlsContext& signer, const std::string& name) {
    return verify_node_record({PublicKey(), store_context}, net::NodeRole::kProxy, name,
                              sign_node_record(signer, {ProxyMember{name}}));
  };
  EXPECT_THAT(verify_proxy(*proxy_context, "proxy:0"), Succeeds());
  EXPECT_THAT(verify_proxy(*proxy_context, "proxy:1"), FailsWith(R"(expected "proxy:1")"));
  EXPECT_THAT(verify_proxy(*store_context, "store:0"), FailsWith("is store, expected proxy"));
  store_context->exclude_nodes({"proxy:0"});
  EXPECT_THAT(verify_proxy(*proxy_context, "proxy:0"), FailsWith("excluded"));
}

}  // namespace
}  // namespace sigedge::control
