#include "gateway/worker/unaddressed_requests.h"

#include <gmock/gmock.h>

namespace sigedge::gateway {
namespace {

using testing::ElementsAre;

class UnaddressedRequestsTest : public testing::Test {
 protected:
  static constexpr ClusterTime kFlowCreationTime{1h};

  bool hold_request(std::uint64_t number, std::string_view identity = "alice",
                    std::size_t size = 1) {
    const Bytes content(size, 'x');
    return requests_.try_hold_request(now_, {.key = {make_endpoint_id(identity, {}), {1, number}},
                                             .identity = identity,
                                             .content = content,
                                             .time_to_deadline = 10s,
                                             .flow_created_at = kFlowCreationTime});
  }

  std::vector<std::uint64_t> release_requests(ClusterTime flow_created_at,
                                              std::optional<MessageId> message_id = {}) {
    std::vector<std::uint64_t> numbers;
    const PathReport path{make_endpoint_id("alice", {}), flow_created_at, {.port = 5}, message_id};
    requests_.release_requests(now_, path, [&](const UplinkMessage& message) {
      EXPECT_EQ(message.phone_address, path.address);
      EXPECT_EQ(message.identity, "alice");
      numbers.push_back(message.key.id.number);
    });
    return numbers;
  }

  MonotonicTime now_{1h};
  UnaddressedRequests requests_;
};

TEST_F(UnaddressedRequestsTest, ReleasesEachRequestOnceAndOnlyForItsFlowOrItsOwnCopy) {
  for (const std::uint64_t number : {1, 2, 3}) ASSERT_TRUE(hold_request(number));
  ASSERT_TRUE(hold_request(4, "bob"));
  EXPECT_THAT(release_requests(kFlowCreationTime - 1s), ElementsAre());
  EXPECT_THAT(release_requests(kFlowCreationTime, MessageId{1, 2}), ElementsAre(2));
  EXPECT_THAT(release_requests(kFlowCreationTime), ElementsAre(1, 3));
  EXPECT_THAT(release_requests(kFlowCreationTime), ElementsAre());
}

TEST_F(UnaddressedRequestsTest, ExpiredRequestIsCancelledAndNeverReleased) {
  ASSERT_TRUE(hold_request(1));
  now_ += 600ms;
  ASSERT_TRUE(hold_request(2));
  now_ += 600ms;
  EXPECT_THAT(release_requests(kFlowCreationTime), ElementsAre(2));
  std::vector<MessageKey> keys;
  requests_.remove_expired(now_ + 1s, keys);
  ASSERT_EQ(keys.size(), 1);
  EXPECT_EQ(keys.front().id.number, 1);
}

TEST_F(UnaddressedRequestsTest, OneIdentityCannotExcludeAnother) {
  std::uint64_t number = 0;
  while (hold_request(++number, "alice", 60'000)) ASSERT_LT(number, 100);
  EXPECT_TRUE(hold_request(1, "bob", 60'000));
}

}  // namespace
}  // namespace sigedge::gateway
