// Operations share packets and commits under load, and do not wait without it.
#include <gtest/gtest.h>

#include "store/client/write_batcher.h"
#include "store/disk/recent_records.h"
#include "unit/store/test_cluster.h"

namespace sigedge::store {
namespace {

ReceivedRequest make_write(std::uint64_t number, ClusterTime created_at = kTestStartTime) {
  return {0, {1, {}, WriteRequest{{number}, {make_test_record(number, created_at)}}}};
}

class WriteBatcherTest : public testing::Test {
 protected:
  void add_writes(std::size_t count) {
    for (std::size_t index = 0; index < count; ++index)
      ASSERT_TRUE(batcher_.add_write(start_time_, make_write(0)));
  }

  const MonotonicTime start_time_ = net::read_monotonic_time();
  net::EventLoop loop_;
  std::vector<std::size_t> batch_sizes_;
  WriteBatcher batcher_{loop_,
                        [this](const auto& writes) { batch_sizes_.push_back(writes.size()); }};
};

TEST_F(WriteBatcherTest, OnlyInfrequentWritesAndFullBatchesSkipTheWait) {
  add_writes(10);
  loop_.run_once();
  add_writes(2);
  loop_.run_once();
  ASSERT_EQ(batch_sizes_.size(), 1);
  const MonotonicTime flush_time = net::read_monotonic_time();
  batcher_.flush_writes();
  add_writes(WriteBatcher::kFullRecordCount);
  ASSERT_TRUE(loop_.run_until([&] { return batch_sizes_.size() == 3; }, 30s));
  EXPECT_GE(net::read_monotonic_time() - flush_time, WriteBatcher::kMinInterval);
  EXPECT_EQ(batch_sizes_, (std::vector<std::size_t>{10, 2, WriteBatcher::kFullRecordCount}));
}

TEST_F(WriteBatcherTest, RefusesWritesPastItsLimit) {
  add_writes(WriteBatcher::kMaxRecordCount);
  EXPECT_FALSE(batcher_.add_write(net::read_monotonic_time(), make_write(0)));
  loop_.run_once();
  add_writes(1);
}

TEST(RecentRecordsTest, KeepsTheLatestCommitsUntilASegmentExpires) {
  const auto make_commit = [](std::uint64_t first_number, std::size_t count) {
    auto commit = std::make_shared<Commit>();
    while (commit->records.size() < count)
      commit->records.push_back(make_test_record(first_number + commit->records.size()));
    return commit;
  };
  using Records = std::vector<std::optional<SealedRecord>>;
  const std::array flow_ids{make_test_record(0).flow_id, make_test_record(1).flow_id};
  RecentRecords recent;
  recent.add_commit(make_commit(0, 1));
  EXPECT_EQ(recent.find_records(flow_ids), (Records{make_test_record(0), std::nullopt}));
  recent.add_commit(make_commit(1, RecentRecords::kMaxRecordCount));
  EXPECT_EQ(recent.find_records(flow_ids), (Records{std::nullopt, make_test_record(1)}));
  recent.add_commit(std::make_shared<Commit>(Commit{.expired_segment = 0}));
  EXPECT_EQ(recent.find_records(flow_ids), Records(2));
}

class BatchingTest : public testing::Test, public TestCluster {
 protected:
  void SetUp() override {
    start_stores({0, 1, 2});
    ASSERT_TRUE(wait_until_ready());
    record_ = write_records(1).at(0);
    run_for(1s);
  }

  // Starts `count` reads at each of `step_count` times, `interval` apart. Returns the number of
  // requests.
  std::size_t count_requests(int step_count, Duration interval, int count = 1) {
    std::size_t request_count = 0;
    for (int step = 0; step < step_count; ++step) {
      for (int index = 0; index < count; ++index)
        client.read_record(now, record_.flow_id,
                           [this](const ReadResult& result) { found_count_ += result ? 1 : 0; });
      client.handle_timeout(now);
      for (const auto& [index, connection] : client_connections.by_store) {
        request_count += std::ranges::count_if(connection.requests, [](const Bytes& request) {
          return std::holds_alternative<ReadRequest>(decode_request(request).value().body);
        });
      }
      run_for(interval);
    }
    return request_count;
  }

  SealedRecord record_;
  std::size_t found_count_ = 0;
};

TEST_F(BatchingTest, ReadsShareRequestsOnlyAtAHighRate) {
  EXPECT_EQ(count_requests(100, 10ms), 100);
  EXPECT_LT(count_requests(400, kStep), 120);
  EXPECT_GE(count_requests(10, kStep, /*count=*/128), 10) << "a full batch does not wait";
  run_for(20ms);
  EXPECT_EQ(found_count_, 100 + 400 + 1280);
}

TEST_F(BatchingTest, FrequentWritesAreSentJustBeforeEachCommitTime) {
  std::vector<ClusterTime> send_times;
  for (int step = 0; step < 500; ++step) {
    if (step % 5 == 0) client.write_record(now, make_record(), [](const Result<>&) {});
    client.handle_timeout(now);
    for (const Bytes& request : client_connections.by_store.at(0).requests) {
      if (std::holds_alternative<WriteRequest>(decode_request(request).value().body))
        send_times.push_back(*stores[0].replica->get_cluster_time(now));
    }
    run_for(kStep);
  }
  ASSERT_GT(send_times.size(), 25);
  EXPECT_LT(send_times.size(), 32);
  EXPECT_GE(send_times.back().time_since_epoch() % kCommitInterval, kCommitInterval - 8ms);
}

TEST_F(BatchingTest, WritesThatArriveTogetherShareACommit) {
  ASSERT_TRUE(run_until([&] { return !stores[0].storage->has_pending_commit(); }));
  stores[0].replica->handle_requests(
      now, {make_write(100, get_true_time()), make_write(101, get_true_time())});
  EXPECT_EQ(stores[0].storage->get_pending_commit().records.size(), 2);
}

}  // namespace
}  // namespace sigedge::store
