#pragma once

#include <gtest/gtest.h>

#include "unit/store/test_cluster.h"

namespace sigedge::store {

class TimeFixture : public testing::Test, public TestCluster {
 protected:
  [[nodiscard]] std::int64_t get_time_error_s(std::size_t index) const {
    const ClusterTime time = stores[index].replica->get_cluster_time(now).value();
    return std::chrono::round<std::chrono::seconds>(time - get_true_time()).count();
  }

  [[nodiscard]] TimeLabel get_label(std::size_t index) const {
    return stores[index].replica->get_snapshot().time_label;
  }

  // Returns the reply, as the requester decodes it.
  StatusReply deliver_request(std::size_t index, const StatusRequest& request) {
    std::vector<Bytes>& replies = stores[index].unsent_replies[0];
    stores[index].replica->handle_request(now, 0, {1, now, request});
    return std::get<StatusReply>(decode_reply(replies.back()).value().body);
  }

  // Runs one proxy with `label` for each of `time_errors`, which ignores the replies.
  void run_proxies(const std::vector<Duration>& time_errors, const TimeLabel& label,
                   Duration duration) {
    for (const MonotonicTime end = now + duration; now < end; run_for(500ms)) {
      for (std::size_t index = 0; index < kMaxStores; ++index) {
        if (!stores[index].replica) continue;
        for (std::size_t proxy = 0; proxy < time_errors.size(); ++proxy) {
          deliver_request(index, {get_true_time() + time_errors[proxy],
                                  fmt::format("proxy:{}", proxy), false, label});
        }
      }
    }
  }

  // Answers the status requests of store `index` in the name of store `peer_index`, which is down.
  void run_false_store(std::size_t index, std::size_t peer_index, Duration time_error,
                       const TimeLabel& label, Duration duration) {
    for (const MonotonicTime end = now + duration; now < end; run_for(250ms)) {
      const StatusReply status{
          {.has_cluster_time = true}, get_true_time() + time_error, nullptr, label};
      stores[index].replica->get_links().handle_reply(now, make_test_node(peer_index).name,
                                                      encode_reply({1, now, status}));
    }
  }

  // The label of a time that started a day ago.
  [[nodiscard]] TimeLabel make_established_label(TimeGeneration generation = {}) const {
    return {get_true_time() - 24h, std::move(generation)};
  }

  void request_correction(std::initializer_list<std::size_t> indexes = {0, 1}) {
    for (const std::size_t index : indexes) stores[index].disk.state.time.is_correction = true;
  }

  // Restarts stores 0 and 1, which reach store 2 only after they have started a time.
  void restart_majority(Duration wall_clock_error) {
    stores[0].wall_clock_error = stores[1].wall_clock_error = wall_clock_error;
    stores[2].connections.network_side = 1;
    start_stores({0, 1});
    run_for(10s);
    EXPECT_EQ(get_time_error_s(0), wall_clock_error / 1s);
    stores[2].connections.network_side = 0;
    run_for(20s);
  }

  // Restarts every store without a client, and runs until their time is established.
  void restart_all_stores(Duration wall_clock_error) {
    client_connections.network_side = 2;
    for (Store& store : stores) store.wall_clock_error = wall_clock_error;
    start_stores({0, 1, 2});
    run_for(70s);
    EXPECT_EQ(get_time_error_s(2), wall_clock_error / 1s);
  }

  SealedRecord write_record_with_clock_error(Duration wall_clock_error) {
    for (Store& store : stores) store.wall_clock_error = wall_clock_error;
    start_stores({0, 1, 2});
    run_for(kTimeToEstablish);
    SealedRecord record = make_test_record(1, get_true_time() + wall_clock_error, 6h);
    EXPECT_TRUE(wait_until_ready() && write_record(record));
    run_for(5s);
    return record;
  }

  void expect_true_time(std::initializer_list<std::size_t> indexes = {0, 1, 2}) {
    for (const std::size_t index : indexes)
      EXPECT_EQ(get_time_error_s(index), 0) << "store " << index;
  }
};

}  // namespace sigedge::store
