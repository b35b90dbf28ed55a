#include "store/disk/record_database.h"

#include <gtest/gtest.h>

#include <fstream>

#include "store/disk/digest_index.h"
#include "store/disk/record_listing.h"
#include "support/temporary_directory.h"
#include "unit/store/test_records.h"

namespace sigedge::store {
namespace {

namespace fs = std::filesystem;

class RecordDatabaseTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(reopen_database()); }

  DatabaseResult<StoredState> reopen_database() {
    database.reset();
    auto opened = RecordDatabase::open(directory, RecordDatabase::Access::kReadWrite);
    if (!opened) return opened.error();
    database = *std::move(opened);
    return database->load_state();
  }

  // Each call must use another creation slot.
  Commit write_records(std::size_t count, ClusterTime created_at) {
    Commit commit;
    for (std::size_t number = 0; number < count; ++number) {
      const SealedRecord& record =
          commit.records.emplace_back(make_test_record(number, created_at));
      commit.digests[get_home_bucket(record)].add_digest(compute_record_digest(record));
    }
    EXPECT_TRUE(database->write_commit(commit));
    return commit;
  }

  // Returns the largest file whose name contains `text`.
  [[nodiscard]] fs::path find_file(std::string_view text) const {
    fs::path largest;
    for (const fs::directory_entry& file : fs::directory_iterator(get_database_path(directory))) {
      if (file.path().filename().string().find(text) == std::string::npos) continue;
      if (largest.empty() || file.file_size() > fs::file_size(largest)) largest = file;
    }
    return largest;
  }

  [[nodiscard]] std::size_t count_listed_records() const {
    std::size_t record_count = 0;
    EXPECT_TRUE(list_records(directory, [&](const SealedRecord&) { ++record_count; }));
    return record_count;
  }

  test::TemporaryDirectory temporary_directory;
  std::string directory = temporary_directory.get_path("");
  std::unique_ptr<RecordDatabase> database;
};

// The key of its first digest is also the start of a deleted range.
TEST_F(RecordDatabaseTest, KeepsDigestsOfFirstSlotOfSegment) {
  constexpr Duration kSegmentDuration = kSlotsPerSegment * kCreationSlotDuration;
  const Commit commit =
      write_records(5000, kTestStartTime - kTestStartTime.time_since_epoch() % kSegmentDuration);
  ASSERT_EQ(commit.digests.begin()->first.bucket % kBucketsPerSegment, 0);
  const auto state = reopen_database();
  ASSERT_TRUE(state) << state.error().message;
  EXPECT_EQ(state->digests, commit.digests);
}

TEST_F(RecordDatabaseTest, RecordsDigestsAndMapSurviveReopening) {
  const Commit commit = write_records(100, kTestStartTime);
  const auto map = std::make_shared<const PartitionMap>(make_test_map(4));
  ASSERT_TRUE(database->write_commit({.map = map}));
  EXPECT_EQ(count_listed_records(), 100);

  const auto state = reopen_database();
  ASSERT_TRUE(state) << state.error().message;
  EXPECT_EQ(state->digests, commit.digests);
  EXPECT_EQ(*state->map, *map);
  const std::array flow_ids{commit.records[7].flow_id, make_test_record(100).flow_id};
  const auto records = database->read_records(flow_ids);
  EXPECT_EQ(records->at(0), commit.records[7]);
  EXPECT_FALSE(records->at(1));
}

TEST_F(RecordDatabaseTest, ExpiryDeletesTheSegmentsFileAndRewritesNoOther) {
  const Commit live = write_records(2000, kTestStartTime + 1h);
  ASSERT_TRUE(reopen_database());
  const fs::path live_file = find_file(".sst");
  const Commit expired = write_records(4000, kTestStartTime);
  ASSERT_TRUE(reopen_database());
  ASSERT_NE(find_file(".sst"), live_file);

  ASSERT_TRUE(database->write_commit({.expired_segment = get_segment(expired.records[0].flow_id)}));
  EXPECT_EQ(reopen_database()->digests, live.digests);
  database.reset();
  EXPECT_EQ(find_file(".sst"), live_file);
  EXPECT_EQ(count_listed_records(), 2000);
}

TEST_F(RecordDatabaseTest, ReadOfAlteredBlockIsAnErrorAndNotAbsence) {
  const Commit commit = write_records(2000, kTestStartTime);
  ASSERT_TRUE(reopen_database());
  std::fstream(find_file(".sst"), std::ios::in | std::ios::out).seekp(10'000) << "altered";

  const auto records = database->read_records(list_flow_ids(commit.records));
  ASSERT_FALSE(records);
  EXPECT_EQ(records.error().kind, DatabaseError::Kind::kCorrupt);
}

TEST_F(RecordDatabaseTest, TruncatedManifestNeverYieldsDigestsWithoutRecords) {
  write_records(100, kTestStartTime);
  ASSERT_TRUE(reopen_database());
  database.reset();
  const fs::path manifest = find_file("MANIFEST");
  const fs::path original = fs::path(directory) / "original";
  fs::copy(get_database_path(directory), original);
  for (std::uintmax_t size = fs::file_size(manifest); size > 20; size -= 20) {
    database.reset();
    fs::remove_all(get_database_path(directory));
    fs::copy(original, get_database_path(directory));
    fs::resize_file(manifest, size);
    if (const auto state = reopen_database()) {
      EXPECT_EQ(count_listed_records(), state->digests.empty() ? 0 : 100) << size;
    } else {
      EXPECT_EQ(state.error().kind, DatabaseError::Kind::kCorrupt) << state.error().message;
    }
  }
}

TEST_F(RecordDatabaseTest, MissingFileIsCorruption) {
  write_records(100, kTestStartTime);
  ASSERT_TRUE(reopen_database());
  database.reset();
  for (const char* name : {".sst", "MANIFEST"}) {
    fs::remove(find_file(name));
    const auto state = reopen_database();
    EXPECT_EQ(state.error().kind, DatabaseError::Kind::kCorrupt) << state.error().message;
  }
}

TEST_F(RecordDatabaseTest, DatabaseInUseIsNotMistakenForCorrupt) {
  const auto second = RecordDatabase::open(directory, RecordDatabase::Access::kReadWrite);
  EXPECT_EQ(second.error().kind, DatabaseError::Kind::kOther);
}

}  // namespace
}  // namespace sigedge::store
