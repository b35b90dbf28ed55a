#include "gateway/relay/endpoint_locator.h"

#include <gtest/gtest.h>

#include <string>

namespace sigedge::gateway {
namespace {

class CountingTrunkOutput final : public TrunkOutput {
 public:
  bool send_trunk_message(TrunkId /*trunk_id*/, ByteView /*message*/) override {
    ++message_count;
    return true;
  }
  void close_trunk(TrunkId /*trunk_id*/) override {}

  std::size_t message_count = 0;
};

class EndpointLocatorTest : public testing::Test {
 protected:
  static constexpr std::size_t kProxyCount = 1000;

  EndpointLocatorTest() {
    for (TrunkId id = 1; id <= kProxyCount; ++id) {
      const std::string zone = std::to_string(id % 3);
      trunks_.add_trunk(now_, id);
      trunks_.identify_trunk(
          now_, id,
          {.proxy_id = make_proxy_id(std::to_string(id)), .worker_count = 1, .zone = zone});
    }
  }

  std::size_t count_search_queries(const EndpointId& endpoint) {
    output_.message_count = 0;
    locator_.start_search(now_, endpoint);
    return output_.message_count;
  }

  // Each of 1,000 endpoints exhausts its routes once per second, as under congestion.
  std::size_t count_queries_during_timeouts(Duration duration) {
    std::size_t query_count = 0;
    for (std::int64_t index = 0; index < duration / 1ms; ++index) {
      now_ += 1ms;
      query_count += count_search_queries(make_endpoint_id(std::to_string(index % 1000), {}));
    }
    return query_count;
  }

  void report_absence_from_candidates(const EndpointId& endpoint) {
    for (const ProxyId proxy_id : locator_.rank_proxies(now_, endpoint).proxies) {
      EXPECT_EQ(locator_.handle_report(now_, proxy_id, {endpoint}), SearchResult::kUndecided);
    }
  }

  MonotonicTime now_{1h};
  CountingTrunkOutput output_;
  ProxyTrunks trunks_{output_};
  EndpointLocator locator_{trunks_, trunks_};
  EndpointId endpoint_ = make_endpoint_id("sip:alice@example.com", {});
};

TEST_F(EndpointLocatorTest, AsksEveryProxyInSecondSearchAfterTimeouts) {
  EXPECT_EQ(count_search_queries(endpoint_), 24);
  now_ += 1s;
  EXPECT_EQ(count_search_queries(endpoint_), kProxyCount);
}

TEST_F(EndpointLocatorTest, LimitsQueriesWhileManyEndpointsTimeOut) {
  count_queries_during_timeouts(2s);  // Uses up the burst.
  EXPECT_LE(count_queries_during_timeouts(10s), 6000);
}

TEST_F(EndpointLocatorTest, SearchesForAbsentEndpointWhileOthersTimeOut) {
  for (const std::size_t expected_count : {std::size_t{24}, kProxyCount}) {
    count_queries_during_timeouts(5s);
    report_absence_from_candidates(endpoint_);
    EXPECT_EQ(count_search_queries(endpoint_), expected_count);
  }
}

}  // namespace
}  // namespace sigedge::gateway
