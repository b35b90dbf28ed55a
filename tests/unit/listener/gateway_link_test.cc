#include "listener/gateway_link.h"

#include <gtest/gtest.h>

#include "crypto/system_random.h"
#include "protocol/listener_endpoint.h"

namespace sigedge::listener {
namespace {

constexpr TrunkId kTrunk{1};
constexpr ProxyId kOwnId{10};
constexpr ProxyId kFirstHolder{20};
constexpr ProxyId kSecondHolder{30};
constexpr MonotonicTime kNow{100s};
constexpr ClusterTime kClusterTime{1000s};

class GatewayLinkTest : public testing::Test, public TrunkOutput, public EndpointHost {
 protected:
  GatewayLinkTest() {
    link_.set_view({1, 3, std::make_shared<Revocations>()});
    link_.handle_trunk_open(kNow, kTrunk);
    receive_message(GatewayTime{7, kClusterTime});
  }

  // Returns the link's answers, which are valid until the next call.
  std::vector<TrunkMessage> receive_message(const TrunkMessage& message) {
    sent_messages_.clear();
    TrunkMessageBuffer buffer;
    link_.handle_trunk_message(kNow, kTrunk, encode_trunk_message(message, buffer));
    std::vector<TrunkMessage> answers;
    for (const Bytes& sent : sent_messages_) answers.push_back(decode_trunk_message(sent).value());
    return answers;
  }

  TrunkMessage receive_downlink() {
    ByteArray<100> buffer;
    ByteWriter writer(buffer);
    FragmentFrame fragment;
    fragment.message_id = {7, 1};
    fragment.deadline = kClusterTime + 5s;
    fragment.count = 1;
    fragment.content = to_byte_view("hi");
    write_frame(writer, fragment);
    return receive_message(RelayedFrame{endpoint_, "", writer.get_written()}).at(0);
  }

  bool send_trunk_message(TrunkId /*trunk_id*/, ByteView message) override {
    sent_messages_.push_back(copy_bytes(message));
    return true;
  }
  void close_trunk(TrunkId /*trunk_id*/) override { ADD_FAILURE() << "the trunk was closed"; }
  const SenderInfo* find_sender(const EndpointId& /*endpoint*/) const override { return &sender_; }
  std::optional<ClusterTime> find_attachment_time(const EndpointId& /*endpoint*/) const override {
    return attached_at_;
  }
  bool deliver_message(const EndpointId& /*endpoint*/, ByteView /*message*/) override {
    ++delivery_count_;
    return true;
  }
  void detach_endpoint(const EndpointId& /*endpoint*/) override {
    standby_time_ = std::exchange(attached_at_, std::nullopt);
  }
  std::optional<ClusterTime> find_standby_time(const EndpointId& /*endpoint*/) const override {
    return standby_time_;
  }
  void promote_standby(const EndpointId& /*endpoint*/) override {
    attached_at_ = std::exchange(standby_time_, std::nullopt);
  }

  const EndpointId endpoint_ =
      make_listener_endpoint(EndpointKind::kCertificateClient, ByteArray<16>{1});
  SenderInfo sender_{.identity = "sip:a@b"};
  std::optional<ClusterTime> attached_at_;
  std::optional<ClusterTime> standby_time_;
  int delivery_count_ = 0;
  std::vector<Bytes> sent_messages_;
  GatewayLink link_{{kOwnId, "a"}, get_system_random(), *this, *this};
};

TEST_F(GatewayLinkTest, AbsenceReportNamesTheHolder) {
  EXPECT_EQ(std::get<PresenceReport>(receive_downlink()).holder, std::nullopt);
  EXPECT_TRUE(receive_message(LocationNotice{endpoint_, kFirstHolder, kClusterTime}).empty());
  EXPECT_EQ(std::get<PresenceReport>(receive_downlink()).holder, kFirstHolder);
}

TEST_F(GatewayLinkTest, LateNoticeOfOlderConnectionLosesAndItsHolderIsTold) {
  receive_message(LocationNotice{endpoint_, kSecondHolder, kClusterTime + 1s});
  const auto notice = std::get<LocationNotice>(
      receive_message(LocationNotice{endpoint_, kFirstHolder, kClusterTime}).at(0));
  EXPECT_EQ(notice.recipient, kFirstHolder);
  EXPECT_EQ(notice.holder, kSecondHolder);
  EXPECT_EQ(std::get<PresenceReport>(receive_downlink()).holder, kSecondHolder);
}

TEST_F(GatewayLinkTest, OnlyLaterConnectionDetachesTheEndpoint) {
  attached_at_ = kClusterTime;
  receive_message(LocationNotice{endpoint_, kFirstHolder, kClusterTime - 1s, kOwnId});
  EXPECT_TRUE(attached_at_);
  receive_message(LocationNotice{endpoint_, kFirstHolder, kClusterTime + 1s, kOwnId});
  EXPECT_FALSE(attached_at_);
}

TEST_F(GatewayLinkTest, CopyIsAcknowledgedButNotDeliveredAgain) {
  attached_at_ = kClusterTime;
  EXPECT_TRUE(std::holds_alternative<RelayedFrame>(receive_downlink()));
  EXPECT_TRUE(std::holds_alternative<RelayedFrame>(receive_downlink()));
  EXPECT_EQ(delivery_count_, 1);
}

}  // namespace
}  // namespace sigedge::listener
