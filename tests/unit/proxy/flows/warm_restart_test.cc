#include <filesystem>
#include <fstream>

#include "proxy/flows/hint_file.h"
#include "support/revocations.h"
#include "support/temporary_directory.h"
#include "unit/proxy/worker_fixture.h"

namespace sigedge::proxy {
namespace {

class WarmRestartTest : public WorkerTest {
 protected:
  WarmRestartTest() { validate_first_path(); }

  bool query_presence() {
    send_from_gateway(PresenceQuery{endpoint_, 1});
    return reports_.back().is_present;
  }
};

TEST_F(WarmRestartTest, CalledPhoneIsPromptedAndGetsFrameOnlyAfterValidation) {
  start_worker({});
  EXPECT_TRUE(query_presence());
  send_downlink_ack();
  finish_read();
  ASSERT_EQ(replies_.size(), 1);
  EXPECT_EQ(replies_[0].path, kFirstPath);
  EXPECT_EQ(replies_[0].plaintext.size(), 8 + kFrameHeaderSize + sizeof(ProxyId));
  EXPECT_TRUE(replies_[0].get_frame<RouteAlertFrame>());

  send_from_phone(seal_frame(KeepaliveFrame{}), kSecondPath);
  ASSERT_EQ(replies_.size(), 2);
  answer_challenge(replies_[1]);
  EXPECT_TRUE(replies_.at(2).get_frame<AckFrame>());
  EXPECT_EQ(replies_[2].path, kSecondPath);
  ASSERT_EQ(hints_.size(), 1);
  EXPECT_EQ(hints_[0].value().path, kSecondPath);
}

TEST_F(WarmRestartTest, OnlyQueriesPromptAPhoneAndAtLimitedRate) {
  start_worker({});
  for (int count = 0; count < 600; ++count) {
    send_downlink_ack();
    advance_time(100ms);
    EXPECT_FALSE(is_reading_);
  }
  EXPECT_TRUE(replies_.empty());
  for (int count = 0; count < 20; ++count) {
    query_presence();
    finish_read();
    advance_time(50ms);
  }
  EXPECT_EQ(replies_.size(), 2);
}

TEST_F(WarmRestartTest, HintSurvivesAnotherRestartButExpiresOneIdleTimeoutAfterTheFirst) {
  start_worker({});
  advance_time(60s);
  start_worker({});
  advance_time(39s);
  EXPECT_TRUE(query_presence());
  advance_time(2s);
  EXPECT_FALSE(query_presence());
  EXPECT_FALSE(hints_.at(0));
}

TEST_F(WarmRestartTest, CloseErasesHint) {
  send_from_phone(seal_frame(CloseFrame{}));
  start_worker({});
  EXPECT_FALSE(query_presence());

  validate_first_path();
  start_worker({});
  send_from_phone(seal_frame(CloseFrame{}));
  EXPECT_FALSE(query_presence());
}

TEST_F(WarmRestartTest, RenewalReplacesHintOfItsEndpoint) {
  record_.created_at += 1s;
  record_.flow_id = generate_flow_id(*view_.key_ring, endpoint_, kWorkerStartTime, random_);
  validate_first_path();
  ASSERT_EQ(hints_.size(), 1);
  EXPECT_EQ(hints_[0].value().flow_id, record_.flow_id);
}

TEST_F(WarmRestartTest, HintGivesNoFrameToAnotherEndpointsFlow) {
  endpoint_ = hints_.at(0)->endpoint = make_endpoint_id("bob", {});
  start_worker({});
  query_presence();
  send_downlink_ack();
  send_from_phone(seal_frame(KeepaliveFrame{}));
  answer_challenge(replies_.at(0));
  EXPECT_EQ(replies_.size(), 1);
  EXPECT_FALSE(query_presence());
}

TEST_F(WarmRestartTest, RevokedPhoneIsNotPrompted) {
  view_.revocations = test::make_revocations({{"alice"}});
  start_worker({});
  query_presence();
  finish_read();
  EXPECT_TRUE(replies_.empty());
  EXPECT_FALSE(query_presence());
}

TEST_F(WarmRestartTest, QueryPromptsResidentFlowOfAnEarlierEpochUntilItResyncs) {
  worker_->adopt_epoch(acquire_epoch());
  advance_time(2s);
  EXPECT_TRUE(replies_.empty());
  EXPECT_TRUE(query_presence());
  ASSERT_EQ(replies_.size(), 1);
  EXPECT_EQ(replies_[0].header.epoch, worker_->get_epoch());
  send_from_phone(seal_frame());
  advance_time(10s);
  EXPECT_TRUE(query_presence());
  EXPECT_EQ(replies_.size(), 1);
}

TEST_F(WarmRestartTest, OverloadDoesNotDeferThePromptOfAWaitingMessage) {
  start_worker({});
  worker_->set_backlog(now_, TrafficClass::kKeepalive, true);
  advance_time(5s);
  query_presence();
  finish_read();
  EXPECT_EQ(replies_.size(), 1);
}

TEST(HintFileTest, RetriesFailedWrites) {
  const test::TemporaryDirectory directory;
  net::EventLoop loop;
  LocalAddresses addresses;
  HintFile file(directory.get_path("state/hints"), loop, addresses);
  const auto flush_hints = [&] {
    file.flush_hints();
    loop.run_once(1s);
    return !file.is_failing();
  };
  file.queue_hint(0, AddressHint{.path = kFirstPath});
  EXPECT_FALSE(flush_hints());
  std::filesystem::create_directory(directory.get_path("state"));
  EXPECT_TRUE(flush_hints());
  EXPECT_EQ(file.read_hints(kWorkerStartTime, 100).at(0).value().path, kFirstPath);
}

TEST_F(WarmRestartTest, FileRestoresAllButErasedCorruptAndTruncatedSlots) {
  const test::TemporaryDirectory directory;
  const std::string path = directory.get_path("hints");
  const IpAddress local_ip = *parse_ip_address("192.0.2.9");
  const SocketAddress phone_address = *parse_socket_address("[2001:db8::1]:5");
  net::EventLoop loop;
  LocalAddresses old_addresses;
  old_addresses.find_or_add_index(phone_address.ip);
  HintFile file(path, loop, old_addresses);
  const PhonePath phone_path{.address = phone_address,
                             .local_address_index = old_addresses.find_or_add_index(local_ip)};
  for (const HintIndex index : {0, 1, 2, 4}) {
    file.queue_hint(
        index, AddressHint{record_.flow_id, EndpointId{{8}}, phone_path, kWorkerStartTime + 100s});
  }
  file.queue_hint(1, std::nullopt);
  file.flush_hints();
  loop.run_once(1s);
  std::fstream(path).seekp(40).put('x');
  std::filesystem::resize_file(path, std::filesystem::file_size(path) - 1);

  LocalAddresses new_addresses;
  const HintSlots hints = HintFile(path, loop, new_addresses).read_hints(kWorkerStartTime, 100);
  EXPECT_EQ(std::ranges::count(hints, true, &std::optional<AddressHint>::has_value), 1);
  const AddressHint& hint = hints.at(2).value();
  EXPECT_EQ(hint.flow_id, record_.flow_id);
  EXPECT_EQ(hint.endpoint, EndpointId{{8}});
  EXPECT_EQ(hint.expires_at, kWorkerStartTime + 100s);
  EXPECT_EQ(hint.path.address, phone_address);
  EXPECT_EQ(new_addresses.get_address(hint.path.local_address_index), local_ip);
}

}  // namespace
}  // namespace sigedge::proxy
