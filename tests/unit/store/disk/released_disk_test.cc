#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>

#include "service/key_ring_file.h"
#include "store/disk/record_database.h"
#include "store/disk/record_listing.h"
#include "store/disk/time_files.h"
#include "support/temporary_directory.h"

namespace sigedge::store {
namespace {

TEST(ReleasedDiskTest, MapAndRecordOfFirstReleaseAreReadable) {
  namespace fs = std::filesystem;
  const test::TemporaryDirectory temporary_directory;
  const fs::path plan = temporary_directory.get_path("plan");
  fs::copy("tests/fixtures/release-0.1.0/plan", plan, fs::copy_options::recursive);
  const fs::path key_ring_path = plan / "credentials/cluster-keys.toml";
  fs::permissions(key_ring_path, fs::perms::owner_read);
  const auto key_ring = service::load_key_ring(key_ring_path);
  ASSERT_TRUE(key_ring);

  const std::string data_directory = plan / "data/store-1";
  const auto database = RecordDatabase::open(data_directory, RecordDatabase::Access::kReadWrite);
  ASSERT_TRUE(database);
  const DatabaseResult<StoredState> state = (*database)->load_state();
  ASSERT_TRUE(state && state->map);
  EXPECT_EQ(state->map->version, 6);
  EXPECT_EQ(state->map->nodes.size(), 4);
  EXPECT_EQ(state->digests.size(), 1);

  std::vector<std::string> identities;
  ASSERT_TRUE(list_records(data_directory, [&](const SealedRecord& sealed) {
    identities.push_back(open_record(**key_ring, sealed).value().identity);
  }));
  EXPECT_EQ(identities, std::vector<std::string>{"sip:alice@sigedge.test"});
}

TEST(ReleasedDiskTest, TimeFilesWithoutAGenerationAreReadable) {
  const test::TemporaryDirectory directory;
  std::ofstream(directory.get_path("time-bound"))
      << "past_time_s\t1800000000\nrecord_time_s\t1800007200\n";
  std::ofstream(directory.get_path("correct-time")).flush();
  const StoredTime expected{.record_time = ClusterTime(1'800'007'200s),
                            .past_time = ClusterTime(1'800'000'000s),
                            .is_correction = true};
  EXPECT_EQ(TimeFiles(directory.get_path("")).load_time(), expected);
}

}  // namespace
}  // namespace sigedge::store
