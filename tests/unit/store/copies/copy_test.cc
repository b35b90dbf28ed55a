#include <gtest/gtest.h>

#include <random>

#include "protocol/limits.h"
#include "store/copies/guest_pacer.h"
#include "unit/store/test_cluster.h"

namespace sigedge::store {
namespace {

// The fixture is the home, cell 1.
class CopyTest : public testing::Test, protected TestCluster {
 protected:
  struct UncheckedRecord {
    SealedRecord record;
    MonotonicTime written_at;
  };

  void SetUp() override {
    cell_id = CellId{1};
    partner.cell_id = CellId{2};
    start_stores({0, 1, 2});
    ASSERT_TRUE(wait_until_ready());
  }

  void start_partner(std::size_t seed_count = 3) {
    partner.start_stores({0, 1, 2});
    set_partner(partner, seed_count);
    ASSERT_TRUE(wait_for_low_lag());
  }

  void add_records(std::size_t count) {
    std::ranges::move(write_records(count), std::back_inserter(records));
  }

  // Writes 200 records a second, and checks that the lag covers each record that is not copied.
  void run_load(Duration duration) {
    for (const MonotonicTime end = now + duration; now < end; run_for(100ms)) {
      add_records(20);
      for (const SealedRecord& record : std::span(records).last(20))
        unchecked.push_back({record, now});
      const MonotonicTime copied_until = now - get_lag();
      std::erase_if(unchecked, [&](const UncheckedRecord& entry) {
        if (entry.written_at >= copied_until) return false;
        EXPECT_GE(partner.count_copies(entry.record), min_copy_count)
            << to_string(entry.record.flow_id);
        return true;
      });
      max_lag = std::max(max_lag, get_lag());
    }
  }

  [[nodiscard]] Duration get_lag() const {
    Duration lag{};
    for (const Store& store : stores) {
      if (store.replica) lag = std::max(lag, store.replica->get_copy_lag(now));
    }
    return lag;
  }

  [[nodiscard]] bool wait_for_low_lag() {
    return run_until([&] { return get_lag() < 1500ms; });
  }

  [[nodiscard]] std::size_t count_missing_records(std::size_t copy_count = 2) const {
    return std::ranges::count_if(records, [&](const SealedRecord& record) {
      return partner.count_copies(record) < copy_count;
    });
  }

  [[nodiscard]] bool wait_until_copied(std::size_t copy_count = 2) {
    for (const MonotonicTime end = now + 30s; now < end; run_for(100ms)) {
      if (count_missing_records(copy_count) == 0) return true;
    }
    return false;
  }

  static std::uint64_t sum_counter(const TestCluster& cell,
                                   std::uint64_t ReplicaCounters::*counter) {
    std::uint64_t sum = 0;
    for (const Store& store : cell.stores)
      sum += store.replica ? store.replica->get_counters().*counter : 0;
    return sum;
  }

  TestCluster partner;
  std::vector<SealedRecord> records;
  std::vector<UncheckedRecord> unchecked;
  std::size_t min_copy_count = 2;
  Duration max_lag{};
};

TEST_F(CopyTest, SendsEachRecordOnceAndCountsItApartFromWrites) {
  start_partner();
  run_load(12s);
  run_for(500ms);
  EXPECT_LT(max_lag, 1500ms);
  EXPECT_EQ(count_missing_records(3), 0);
  EXPECT_EQ(sum_counter(*this, &ReplicaCounters::sent_copy_count), records.size());
  EXPECT_EQ(sum_counter(partner, &ReplicaCounters::guest_write_count), 3 * records.size());
  EXPECT_EQ(sum_counter(partner, &ReplicaCounters::new_write_count), 0);
  EXPECT_EQ(partner.stores[0].replica->count_records(now), 0);
  EXPECT_EQ(partner.stores[0].replica->count_guest_records(now), records.size());
  EXPECT_EQ(*partner.read_record(records.back().flow_id), records.back());
}

TEST_F(CopyTest, SendsOlderRecordsToEachNewPartner) {
  add_records(3000);
  run_for(10s);
  EXPECT_EQ(get_lag(), 0s);
  start_partner();
  EXPECT_EQ(count_missing_records(), 0);
  EXPECT_EQ(sum_counter(*this, &ReplicaCounters::sent_copy_count), records.size());

  TestCluster second_partner;
  second_partner.cell_id = CellId{3};
  second_partner.start_stores({0, 1, 2});
  set_partner(second_partner);
  EXPECT_EQ(get_lag(), kMaxFlowLifetime);
  ASSERT_TRUE(wait_for_low_lag());
  for (const SealedRecord& record : records) ASSERT_GE(second_partner.count_copies(record), 2);
}

TEST_F(CopyTest, DoesNotSendGuestsRecordsOnward) {
  const SealedRecord old_guest = make_test_record(1'000'001, get_true_time(), 6h, CellId{7});
  ASSERT_TRUE(write_record(old_guest));
  add_records(1000);
  start_partner();
  const SealedRecord new_guest = make_test_record(1'000'002, get_true_time(), 6h, CellId{7});
  ASSERT_TRUE(write_record(new_guest));
  run_for(20s);
  EXPECT_EQ(count_missing_records(), 0);
  EXPECT_EQ(partner.count_copies(old_guest) + partner.count_copies(new_guest), 0);
  EXPECT_EQ(sum_counter(*this, &ReplicaCounters::sent_copy_count), records.size());
}

TEST_F(CopyTest, LagGrowsWhileCutOffAndWritesContinue) {
  start_partner();
  run_load(2s);
  is_partner_cut_off = true;
  run_load(15s);
  EXPECT_GE(get_lag(), 15s);
  EXPECT_LT(get_lag(), 17s);
  is_partner_cut_off = false;
  run_load(4s);
  EXPECT_LT(get_lag(), 1500ms);
  EXPECT_LT(sum_counter(*this, &ReplicaCounters::sent_copy_count), records.size() * 3 / 2);
}

TEST_F(CopyTest, ContinuesWithoutAnyOneStoreOfEachCell) {
  start_partner();
  for (std::size_t index = 0; index < 3; ++index) {
    kill_store(index);
    partner.kill_store(index);
    run_load(4s);
    EXPECT_LT(get_lag(), 1500ms) << index;
    stores[index].disk = {};
    partner.stores[index].disk = {};
    start_stores({index});
    partner.start_stores({index});
    ASSERT_TRUE(wait_until_ready());
    run_load(4s);
  }
  EXPECT_TRUE(wait_until_copied(3));
}

TEST_F(CopyTest, PeerTakesOverFromStoreThatCannotReachThePartner) {
  start_partner();
  stores[1].partner_connections.is_blocked = true;
  run_load(8s);
  EXPECT_LT(get_lag(), 1500ms);
  EXPECT_LT(max_lag, 7s);
}

TEST_F(CopyTest, AvoidsPartnerStoreThatCannotReachItsPeers) {
  start_partner();
  partner.stores[1].connections.is_blocked = true;
  run_load(30s);
  EXPECT_LT(max_lag, 5s);
  EXPECT_LT(sum_counter(*this, &ReplicaCounters::sent_copy_count), records.size() * 3 / 2);
}

TEST_F(CopyTest, LagCoversRecordsThatMissedTheirSender) {
  start_partner();
  client_connections.by_store.at(0).id.reset();
  client_connections.by_store.at(0).next_attempt_at = kNoDeadline;
  add_records(100);
  run_for(2s);
  EXPECT_TRUE(get_lag() >= 2s || count_missing_records() == 0);
  run_load(12s);
  EXPECT_GT(max_lag, 2s);
  run_for(11s);
  EXPECT_EQ(count_missing_records(), 0);
  EXPECT_LT(get_lag(), 1s);
}

TEST_F(CopyTest, RefillsPartnerThatLostAllDisks) {
  start_partner();
  run_load(1s);
  run_for(60s);
  for (std::size_t index = 0; index < 3; ++index) {
    partner.kill_store(index);
    partner.stores[index].disk = {};
  }
  partner.start_stores({0, 1, 2});
  EXPECT_TRUE(run_until([&] { return get_lag() > 60s; }));
  ASSERT_TRUE(wait_for_low_lag());
  EXPECT_EQ(count_missing_records(), 0);
}

TEST_F(CopyTest, FollowsMovesInBothCellsFromOneSeed) {
  start_partner(1);
  add_records(2000);
  for (TestCluster* cell : {static_cast<TestCluster*>(this), &partner}) {
    cell->start_stores({3});
    cell->publish_map(add_store_node(*cell->map, make_test_node(3)));
    cell->publish_map(remove_store_node(*cell->map, "store:0", StoreState::kDraining));
  }
  run_load(12s);
  ASSERT_FALSE(map->find_node("store:0") || partner.map->find_node("store:0"));
  kill_store(0);
  partner.kill_store(0);
  run_load(3s);
  EXPECT_LT(get_lag(), 1500ms);
  EXPECT_TRUE(wait_until_copied(3));
}

TEST_F(CopyTest, CopiesFromTheFutureLeaveThePartnersTimeAlone) {
  partner.clock_error = -9min;
  start_partner();
  run_load(1s);
  run_for(kTimeToEstablish);
  EXPECT_EQ(count_missing_records(), 0);
  partner.start_stores({0, 1, 2});
  ASSERT_TRUE(run_until([&] { return partner.is_ready(0); }, 5s));
  EXPECT_LT(abs(*partner.stores[0].replica->get_cluster_time(now) - partner.get_true_time()), 1s);
}

TEST_F(CopyTest, PartnerWhoseClockIsAheadKeepsCopiesForTheirLifetime) {
  partner.clock_error = 9min;
  start_partner();
  const SealedRecord record = make_record(90s);
  ASSERT_TRUE(write_record(record));
  run_for(90s);
  EXPECT_EQ(partner.count_copies(record), 3);
  EXPECT_EQ(sum_counter(*this, &ReplicaCounters::sent_copy_count), 1);
  run_for(65s);
  EXPECT_EQ(partner.count_copies(record), 0);
}

TEST_F(CopyTest, PartnerRefusesCopiesThatWouldNeverExpire) {
  partner.clock_error = -48h;
  start_partner();
  run_load(5s);
  EXPECT_EQ(count_missing_records(1), records.size());
  EXPECT_GE(get_lag(), 5s);
}

TEST_F(CopyTest, GuestLeavesHalfOfTheFreeSpaceToThePartner) {
  for (Store& store : partner.stores) store.disk.free_byte_count = 200 * kMaxRecordSize;
  start_partner();
  run_load(5s);
  EXPECT_LT(partner.stores[0].disk.records.size(), 300);
  EXPECT_GT(get_lag(), 3s);
  EXPECT_GT(sum_counter(partner, &ReplicaCounters::refused_copy_count), 0);
  EXPECT_TRUE(partner.write_record(make_test_record(1'000'001, get_true_time(), 6h, CellId{2})));
  for (Store& store : partner.stores) store.disk.free_byte_count = UINT64_MAX;
  set_partner(partner);
  EXPECT_TRUE(wait_until_copied());
}

class RandomCopyTest : public CopyTest, public testing::WithParamInterface<unsigned> {};

TEST_P(RandomCopyTest, LagCoversEveryMissingRecordAndCopiesConverge) {
  std::mt19937 random(GetParam());
  partner_delay = 2ms * (random() % 80);
  start_partner(1 + random() % 3);
  min_copy_count = 1;  // One of a quorum's disks can be lost.
  const std::array<TestCluster*, 2> cells{this, &partner};
  for (int round = 0; round < 6 && !HasFatalFailure(); ++round) {
    is_partner_cut_off = random() % 4 == 0;
    std::array<Store*, 2> victims{};
    for (std::size_t side = 0; side < cells.size(); ++side) {
      TestCluster& cell = *cells.at(side);
      const std::size_t index = random() % 3;
      Store& store = *(victims.at(side) = &cell.stores.at(index));
      switch (random() % 8) {
        case 0:
          store.is_paused = true;
          break;
        case 1:
          store.is_disk_full = true;
          break;
        case 2:
          store.is_disk_stalled = true;
          break;
        case 3:
          store.partner_connections.is_blocked = true;
          break;
        case 4:
          store.connections.is_blocked = true;
          break;
        case 5:
          cell.start_stores({index});
          break;
        case 6:
          store.disk = {};
          cell.start_stores({index});
          break;
        default:
          if (const std::size_t count = cell.map->nodes.size(); count < kMaxStores) {
            cell.start_stores({count});
            cell.publish_map(add_store_node(*cell.map, make_test_node(count)));
          }
      }
    }
    run_load(100ms * (1 + random() % 50));
    is_partner_cut_off = false;
    for (Store* store : victims) {
      store->is_paused = store->is_disk_full = store->is_disk_stalled = false;
      store->partner_connections.is_blocked = store->connections.is_blocked = false;
    }
    // Repair restores the third copies before the next disk is lost.
    run_for(12s);
    EXPECT_LT(get_lag(), 2s) << "round " << round;
  }
  EXPECT_TRUE(wait_until_copied(3));
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomCopyTest, testing::Range(0U, 3U));

TEST(GuestRequestTest, PermitsOnlyStatusesDigestsAndOwnRecords) {
  const auto is_permitted = [](Request::Body body) {
    return decode_guest_request(encode_request({.body = std::move(body)}), CellId{1}).has_value();
  };
  const SealedRecord own = make_test_record(1, kTestStartTime, 6h, CellId{1});
  const SealedRecord other = make_test_record(2, kTestStartTime, 6h, CellId{2});
  EXPECT_TRUE(is_permitted(StatusRequest{}));
  EXPECT_TRUE(is_permitted(DigestRequest{}));
  EXPECT_TRUE(is_permitted(CopyRequest{1, {own}}));
  EXPECT_FALSE(is_permitted(CopyRequest{1, {own, other}}));
  EXPECT_FALSE(is_permitted(WriteRequest{{1}, {own}}));
  EXPECT_FALSE(is_permitted(ReadRequest{{1}, {own.flow_id}}));
  EXPECT_FALSE(is_permitted(FetchRequest{}));
  EXPECT_FALSE(is_permitted(MapOffer{std::make_shared<PartitionMap>(make_test_map(3))}));
  EXPECT_FALSE(is_permitted(SavedMapRequest{}));
  EXPECT_FALSE(
      decode_permitted_request(encode_request({.body = CopyRequest{1, {own}}}), Requester::kStore));
}

TEST(GuestPacerTest, LimitsEachCellByItself) {
  GuestPacer pacer(1000);
  const MonotonicTime now(100s);
  EXPECT_LT(pacer.charge_message(now, CellId{1}, 0, 100), now);
  EXPECT_EQ(pacer.charge_message(now, CellId{1}, 0, 1100), now + 1s);
  EXPECT_EQ(pacer.charge_message(now, CellId{1}, 256'000, 0), now + 2s);
  EXPECT_EQ(pacer.charge_message(now, CellId{1}, 0, 0), now + 2016ms);
  EXPECT_LT(pacer.charge_message(now, CellId{2}, 0, 100), now);
}

}  // namespace
}  // namespace sigedge::store
