#include "protocol/wire/trunk_messages.h"

#include <gtest/gtest.h>

#include <string>

#include "protocol/wire/trunk_writer.h"

namespace sigedge {
namespace {

constexpr EndpointId kTrunkEndpoint{{0xe1}};
constexpr ByteArray<2> kTrunkFrame{0xf1, 0xf2};
constexpr ClusterTime kTrunkTime{Duration(0x0102)};

// `hex` may contain spaces, and "E" for kTrunkEndpoint.
Bytes parse_trunk_hex(std::string hex) {
  std::erase(hex, ' ');
  if (const std::size_t index = hex.find('E'); index != std::string::npos) {
    hex.replace(index, 1, to_string(kTrunkEndpoint));
  }
  return decode_hex(hex).value();
}

Bytes encode_message(const TrunkMessage& message) {
  TrunkMessageBuffer buffer;
  return copy_bytes(encode_trunk_message(message, buffer));
}

void expect_encoding(const TrunkMessage& message, const std::string& header,
                     const std::string& body) {
  const Bytes encoding = parse_trunk_hex(header + body);
  EXPECT_EQ(encode_message(message), encoding);
  EXPECT_EQ(encode_message(decode_trunk_message(encoding).value()), encoding);
}

TEST(TrunkFormatTest, EncodesStatuses) {
  expect_encoding(
      ProxyStatus{ProxyId{9}, 1, 2, kTrunkTime, "a", ClusterSummary{24, 2, 30s, 3}, true, 5},
      "91 0021 01 09 00000018 02 00007530 02 04 00000000 0f 02 0003 06 00 22 08 0000000000000005",
      "0000000000000009 0001 0002 0000000000000102 61");
  expect_encoding(GatewayStatus{7, {}, kTrunkTime, {8, 1, 2}}, "92 0002 08 00",
                  "0000000000000007 0000000000000000 0000000000000102 0000000000000008 0001 0002");
}

TEST(TrunkFormatTest, EncodesFrames) {
  const RelayedFrame relayed{kTrunkEndpoint, "ab", kTrunkFrame, kTrunkTime};
  expect_encoding(relayed, "93 000c 0a 00 03 08 0000000000000102", "E 02 6162 f1f2");
  expect_encoding(RelayedFrame{kTrunkEndpoint, "", kTrunkFrame}, "13", "E 00 f1f2");
  expect_encoding(RelayedFrame{kTrunkEndpoint, "", kTrunkFrame, {}, SocketAddress{{{0xfd}}, 5060}},
                  "93 0014 07 12 fd000000000000000000000000000000 13c4", "E 00 f1f2");
}

TEST(TrunkFormatTest, EncodesQueriesAndReports) {
  expect_encoding(PathWatch{kTrunkEndpoint, ClusterTime(5us)}, "38", "E 0000000000000005");
  expect_encoding(PresenceQuery{kTrunkEndpoint, 5}, "14", "E 00000005");
  expect_encoding(PresenceReport{kTrunkEndpoint, 5, true, "ab"}, "95 0004 04 02 6162",
                  "E 00000005 01");
  expect_encoding(PresenceReport{.endpoint = kTrunkEndpoint, .discarded_message_number = 3},
                  "95 000a 05 08 0000000000000003", "E 00000000 00");
  expect_encoding(ProxyReport{true, {ProxyId{1}, ProxyId{2}}}, "17",
                  "01 0000000000000001 0000000000000002");
}

TEST(TrunkFormatTest, EncodesMessagesOfListeners) {
  expect_encoding(LocationNotice{kTrunkEndpoint, ProxyId{1}, kTrunkTime}, "28",
                  "E 0000000000000001 0000000000000102");
  expect_encoding(LocationNotice{kTrunkEndpoint, ProxyId{1}, kTrunkTime, ProxyId{2}}, "28",
                  "E 0000000000000001 0000000000000102 0000000000000002");
  expect_encoding(GatewayTime{7, kTrunkTime}, "29", "0000000000000007 0000000000000102");
  expect_encoding(PresenceReport{.endpoint = kTrunkEndpoint, .holder = ProxyId{3}},
                  "95 000a 48 08 0000000000000003", "E 00000000 00");
}

TEST(TrunkFormatTest, EncodesDiversionsDetoursAndProbes) {
  expect_encoding(
      GatewayStatus{7, {}, kTrunkTime, {8, 1, 2}, "a", {CoreNodeId{5}, CoreNodeId{6}}, 3},
      "92 0013 08 01 61 0c 02 0003 09 04 00000005 09 04 00000006",
      "0000000000000007 0000000000000000 0000000000000102 0000000000000008 0001 0002");
  expect_encoding(DivertedFrame{{kTrunkEndpoint, "ab", kTrunkFrame}}, "98 0002 0a 00",
                  "E 02 6162 f1f2");
  expect_encoding(RelayedFrame{.endpoint = kTrunkEndpoint, .needs_live_path = true},
                  "93 0002 0b 00", "E 00");
  const Detour detour{GatewayId{1}, CoreNodeId{2}};
  expect_encoding(DetourReport{{detour}}, "19", "00000001 00000002");
  expect_encoding(DetouredFrame{detour, {kTrunkEndpoint, "", kTrunkFrame}}, "1a",
                  "00000001 00000002 E 00 f1f2");
  expect_encoding(AdmissionLevel{{0xffff, 3, 2, 1}, 30ms}, "1c", "ffff 0003 0002 0001 001e");
  expect_encoding(DelayProbe{9, 30ms, true, 50ms}, "1b", "00000009 001e 01 0032");
}

TEST(TrunkFormatTest, EncodesPingsAndReturnedFrames) {
  const MonotonicTime sent_at(kTrunkTime.time_since_epoch());
  expect_encoding(Ping{sent_at, 400ms, 2ms}, "1d", "0000000000000102 00000190 00000002");
  expect_encoding(DemotionReport{{{GatewayId{1}, true}, {GatewayId{2}, false}}}, "22",
                  "00000001 01 00000002 00");
  const ReturnRequest request{sent_at, GatewayId{7}, 2, MessagePriority::kNewRequest};
  expect_encoding(ReturnedFrame{{.endpoint = kTrunkEndpoint, .return_request = request}},
                  "9e 0010 0e 0e 0000000000000102 00000007 02 01", "E 00");
}

TEST(TrunkFormatTest, EncodesFenceAndSuccession) {
  expect_encoding(
      ProxyStatus{
          .worker_count = 1, .epoch = ShortEpoch{6}, .fences = {{GatewayId{7}, {}, kTrunkTime}}},
      "91 003b 01 09 00000000 01 00000000 02 04 00000000 0f 02 0000 22 08 0000000000000000 "
      "58 04 00000006 59 14 00000007 0000000000000000 0000000000000102",
      "0000000000000000 0000 0001 0000000000000000");
  const ReturnRequest request{.succession = Succession::make(GatewayId{0x0300}, ShortEpoch{6})};
  expect_encoding(DivertedFrame{{.endpoint = kTrunkEndpoint, .return_request = request}},
                  "98 0014 0e 12 0000000000000000 00000000 00 00 00000306", "E 00");
}

TEST(TrunkFormatTest, IgnoresUnknownExtensionAndAppendedField) {
  const Bytes encoding = parse_trunk_hex("93 000f 7f 02 aaaa 03 09 0000000000000102 bb E 00 f1f2");
  EXPECT_EQ(encode_message(decode_trunk_message(encoding).value()),
            parse_trunk_hex("93 000a 03 08 0000000000000102 E 00 f1f2"));
}

TEST(TrunkFormatTest, AcceptsUnknownMessageType) {
  for (const char* hex : {"7f", "7f aabb", "ff 0002 7f 00 aa"}) {
    EXPECT_TRUE(std::holds_alternative<UnknownTrunkMessage>(
        decode_trunk_message(parse_trunk_hex(hex)).value()))
        << hex;
  }
}

TEST(TrunkFormatTest, RejectsMalformedMessage) {
  for (const char* hex : {"", "14 E 000000", "14 E 00000005 00", "94 0000 E 00000005",
                          "94 ffff E 00000005", "94 0002 7f 01 E 00000005", "93 0003 03 01 00 E 00",
                          "17 01 00", "22 00000001 00 00000001 00"}) {
    EXPECT_FALSE(decode_trunk_message(parse_trunk_hex(hex))) << hex;
  }
}

class TrunkWriterTest : public testing::Test, public TrunkOutput {
 protected:
  bool send_trunk_message(TrunkId /*trunk_id*/, ByteView message) override {
    queued_byte_count_ += message.size();
    return true;
  }
  void close_trunk(TrunkId /*trunk_id*/) override {}
  [[nodiscard]] TrunkLoad get_trunk_load(TrunkId /*trunk_id*/) const override {
    return {queued_byte_count_, link_delay_, send_delay_};
  }

  bool send_frame(std::uint64_t identity) {
    ByteWriter(MutableByteView(frame_)).write_u64(++frame_number_);
    return writer_.send_message(RelayedFrame{.frame = frame_}, IdentityHash{identity});
  }

  std::size_t queued_byte_count_ = 0;
  Duration link_delay_{};
  Duration send_delay_{};
  std::uint64_t frame_number_ = 0;
  Bytes frame_ = Bytes(1000);
  TrunkWriter writer_{*this, 1};
};

TEST_F(TrunkWriterTest, LimitsOneIdentityInBacklogUntilQueueDrains) {
  while (queued_byte_count_ < kMaxTrunkQueueSize && send_frame(1)) {
  }
  EXPECT_LT(queued_byte_count_, kMaxTrunkQueueSize / 10);
  EXPECT_TRUE(send_frame(2));
  EXPECT_TRUE(writer_.send_message(GatewayStatus{}));
  queued_byte_count_ /= 2;
  EXPECT_TRUE(send_frame(1));
}

TEST_F(TrunkWriterTest, LimitsOneIdentityToOneLargeMessageWhileTheSocketIsSlow) {
  send_delay_ = 300ms;
  while (send_frame(1)) {
  }
  EXPECT_GT(queued_byte_count_, 80'000);
  EXPECT_LT(queued_byte_count_, 100'000);
  EXPECT_TRUE(send_frame(2));
}

TEST_F(TrunkWriterTest, OmitsRetransmissionWhileItsOriginalCrossesASlowLink) {
  link_delay_ = 1s;
  RelayedFrame relayed{.frame = frame_, .is_first_transmission = true};
  relayed.return_request.emplace();
  const auto is_queued = [&] {
    const std::size_t previous_count = queued_byte_count_;
    EXPECT_TRUE(writer_.send_message(relayed, IdentityHash{1}));
    return queued_byte_count_ != previous_count;
  };
  EXPECT_TRUE(is_queued());
  relayed.is_first_transmission = false;
  relayed.return_request->sent_at += 500ms;
  EXPECT_FALSE(is_queued());
  queued_byte_count_ = 0;
  EXPECT_TRUE(is_queued());
  relayed.return_request.reset();  // As after the gateway has returned it.
  EXPECT_TRUE(is_queued());
}

TEST_F(TrunkWriterTest, TimeoutGrowsWithTheDelayOfTheLinkButNotWithItsOwnQueue) {
  send_delay_ = 2s;
  EXPECT_FALSE(writer_.has_timed_out(2500ms));
  EXPECT_TRUE(writer_.has_timed_out(2501ms));
  link_delay_ = 3s;
  EXPECT_FALSE(writer_.has_timed_out(11s));
  link_delay_ = 1h;
  EXPECT_TRUE(writer_.has_timed_out(33s));
}

TEST_F(TrunkWriterTest, OmitsFrameOnlyWhileIdenticalOneWaitsInBacklog) {
  for (std::uint64_t identity = 0; identity < 5000; ++identity) send_frame(identity);
  queued_byte_count_ /= 2;
  for (const auto& [number, is_waiting] : {std::pair(4000, true), std::pair(2000, false)}) {
    const std::size_t previous_count = queued_byte_count_;
    frame_number_ = number;
    EXPECT_TRUE(send_frame(1));
    EXPECT_EQ(queued_byte_count_ == previous_count, is_waiting);
  }
}

}  // namespace
}  // namespace sigedge
