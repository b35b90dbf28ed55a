#include "control/revocation_records.h"

#include "control/admin_records.h"
#include "support/result_matchers.h"

namespace sigedge::control {
namespace {

RevocationChange make_revocation(const std::optional<std::string>& serial = {}) {
  return {{"a"}, serial, ClusterTime::max()};
}

RevocationChange make_restoration(const std::optional<std::string>& serial = {}) {
  return {{"a"}, serial, ClusterTime(5s)};
}

class RevocationRecordsTest : public testing::Test {
 protected:
  RevocationRecords prepare_change(const RevocationChange& change) {
    return make_change_records(records_.get_revocation_records(), change);
  }

  void merge_records(const RevocationRecords& records) {
    for (const auto& [key, record] : records) {
      ASSERT_THAT(records_.merge_value(std::string(kRevocationPrefix) + key,
                                       encode_revocation_record(record)),
                  Succeeds());
    }
  }

  Result<> check_change(const RevocationChange& change) {
    return check_change_applied(records_.make_revocations(), change);
  }

  AdminRecords records_{std::nullopt};
};

TEST_F(RevocationRecordsTest, ConcurrentChangesOfOneIdentityMergeInAnyOrder) {
  const std::array changes = {make_revocation(), make_revocation("1"), make_revocation("2"),
                              make_restoration("3")};
  std::array order = {0, 1, 2, 3};
  do {
    records_ = AdminRecords(std::nullopt);
    merge_records({{"a", {.version = 1, .serials = {"3", "4"}}}});
    std::array<RevocationRecords, 4> writes;
    for (const int index : order) writes.at(index) = prepare_change(changes.at(index));
    for (const RevocationRecords& write : writes) merge_records(write);
    for (const RevocationChange& change : changes) EXPECT_THAT(check_change(change), Succeeds());

    merge_records(make_corrected_summaries(records_.get_revocation_records(), changes[0]));
    const RevocationRecord& summary = records_.get_revocation_records().at("a");
    EXPECT_EQ(summary.revoked_until, ClusterTime::max());
    EXPECT_THAT(summary.serials, testing::ElementsAre("1", "2", "4"));
    EXPECT_TRUE(make_corrected_summaries(records_.get_revocation_records(), changes[0]).empty());
  } while (std::ranges::next_permutation(order).found);
}

TEST_F(RevocationRecordsTest, OnlyOneOfTwoOppositeChangesIsConfirmed) {
  const RevocationRecords revocation = prepare_change(make_revocation());
  RevocationRecords restoration = prepare_change(make_restoration());
  for (auto& [key, record] : restoration) record.version = revocation.at(key).version + 1;
  merge_records(restoration);
  merge_records(revocation);
  EXPECT_THAT(check_change(make_restoration()), Succeeds());
  EXPECT_THAT(check_change(make_revocation()), FailsWith("a concurrent command has restored"));
}

TEST_F(RevocationRecordsTest, LaterSummaryOfAnEarlierReleaseOverridesADecisionForGood) {
  merge_records(prepare_change(make_restoration()));
  merge_records({{"a", {records_.make_revocations().version + 1, ClusterTime::max()}}});
  EXPECT_THAT(check_change(make_revocation()), Succeeds());
  merge_records(prepare_change(make_revocation("1")));
  EXPECT_THAT(check_change(make_revocation()), Succeeds());
}

TEST_F(RevocationRecordsTest, DigestChangesWithARecordThatIsNotTheNewest) {
  merge_records({{"a", {2, ClusterTime::max()}}});
  const Revocations earlier = records_.make_revocations();
  merge_records({{"b", {1, ClusterTime::max()}}});
  EXPECT_EQ(records_.make_revocations().version, earlier.version);
  EXPECT_NE(records_.make_revocations().digest, earlier.digest);
}

}  // namespace
}  // namespace sigedge::control
