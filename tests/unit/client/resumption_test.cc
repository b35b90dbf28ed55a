#include <gmock/gmock.h>

#include "client/client.h"
#include "fault_model/seeded_random.h"

namespace sigedge::client {
namespace {

constexpr Epoch kProxyEpoch{{1}};
constexpr ClusterTime kSaveTime{1'800'000'000s};
// The wall clock is a day behind the cluster's.
constexpr DeviceTime kSavedAt{MonotonicTime(100h), kSaveTime - 24h};
constexpr Digest kOwner{1};

SavedFlow make_saved_flow() {
  return {.grant = {.issued_at = kSaveTime,
                    .expires_at = kSaveTime + 6h,
                    .routes = {1, {{ProxyId{1}, {.port = 1}, kProxyEpoch}}}},
          .saved_at = kSavedAt,
          .was_time_confirmed = true,
          .renew_at = kSaveTime + 4h,
          .routes = {{.offer = GatewayOfferFrame{.gateway_ids = {GatewayId{7}}}}}};
}

class ResumptionTest : public testing::Test, public ClientOutput {
 protected:
  struct Uplink {
    DatagramHeader header;
    std::optional<FragmentFrame> fragment;  // Without its content.
  };

  void send_datagram(const SocketAddress& /*destination*/, Transport /*transport*/,
                     ByteView datagram) override {
    Uplink& uplink = uplinks_.emplace_back(Uplink{decode_datagram_header(datagram).value()});
    const DatagramHeader& header = uplink.header;
    PlaintextBuffer buffer;
    ByteReader reader(open_datagram(derive_traffic_key({}, header.direction, {}, header.epoch,
                                                       header.client_epoch),
                                    datagram, buffer)
                          .value_or(ByteView()));
    const FrameList frames = read_frames(reader);
    if (const auto* fragment = find_frame<FragmentFrame>(frames)) uplink.fragment = *fragment;
  }
  void start_handshake(const HandshakeRequest& /*request*/) override { ++handshake_count_; }
  void deliver_message(ByteView /*message*/) override {}
  void complete_send(std::uint64_t /*message_number*/, SendOutcome /*outcome*/) override {}

  Result<> restart_client(Duration monotonic_elapsed, Duration wall_elapsed) {
    now_ = kSavedAt.monotonic + monotonic_elapsed;
    uplinks_.clear();
    client_.emplace(options_, random_, *this);
    return client_->resume_flow({now_, kSavedAt.wall + wall_elapsed}, saved_);
  }

  Bytes seal_downlink(const FrameList& frames, std::uint64_t echo, ClientEpoch client_epoch,
                      const Epoch& epoch = kProxyEpoch) {
    Bytes plaintext;
    ByteWriter writer(plaintext);
    writer.write_u64(echo);
    for (const Frame& frame : frames) write_frame(writer, frame);
    DatagramBuffer buffer;
    return copy_bytes(
        sealer_.seal_datagram(derive_traffic_key({}, Direction::kDownlink, {}, epoch, client_epoch),
                              {}, epoch, plaintext, buffer));
  }

  void send_reply(const FrameList& frames) {
    const DatagramHeader header = uplinks_.back().header;
    EXPECT_EQ(client_->handle_datagram(
                  now_, seal_downlink(frames, header.sequence_number, header.client_epoch)),
              std::nullopt);
  }

  void validate_path(bool has_traffic_classes = true) {
    send_reply({KeepaliveReplyFrame{static_cast<std::uint32_t>(now_.time_since_epoch() / 1ms),
                                    kSaveTime + 1h, /*is_path_validated=*/true},
                RoutePlanFrame{2, has_traffic_classes}});
  }

  void send_higher_floor() {
    send_reply({SequenceFloorFrame{static_cast<std::uint32_t>(get_latest_number() + 5)}});
  }

  void advance_time(Duration duration) {
    for (const MonotonicTime end = now_ + duration; now_ < end;)
      client_->handle_timeout(now_ += 50ms);
  }

  std::uint64_t get_latest_number() { return uplinks_.back().header.sequence_number; }

  ClientOptions options_{.proxy_addresses = {{.port = 1}}};
  SavedFlow saved_ = make_saved_flow();
  fault_model::SeededRandom random_{1};
  MonotonicTime now_;
  DatagramSealer sealer_{Direction::kDownlink, 1};
  std::optional<Client> client_;
  std::vector<Uplink> uplinks_;
  int handshake_count_ = 0;
};

TEST_F(ResumptionTest, EachLoadHasItsOwnKeysAndMessageIdsAndALaterOneHigherNumbers) {
  std::vector<Uplink> first_fragments;
  for (const Duration elapsed : {3600s, 3600s, 3601s}) {
    ASSERT_TRUE(restart_client(elapsed, elapsed));
    ASSERT_TRUE(client_->send_message(now_, Bytes(1)));
    first_fragments.push_back(uplinks_.back());
    EXPECT_EQ(uplinks_.back().fragment.value().deadline, kSaveTime + elapsed + kSendTimeout);
    EXPECT_LT(uplinks_.back().fragment->message_id.number, 1U << 31);
  }
  EXPECT_NE(first_fragments[0].header.client_epoch, first_fragments[1].header.client_epoch);
  EXPECT_NE(first_fragments[0].fragment->message_id.number,
            first_fragments[1].fragment->message_id.number);
  EXPECT_GT(first_fragments[2].header.sequence_number,
            first_fragments[1].header.sequence_number + 30'000);
}

TEST_F(ResumptionTest, MessageWaitsForTheClusterTimeIfTheDevicesClocksDisagree) {
  for (const auto& [monotonic_elapsed, wall_elapsed] :
       {std::pair(-99h, 1h), std::pair(1h, 3h), std::pair(1h, -3h)}) {
    ASSERT_TRUE(restart_client(monotonic_elapsed, wall_elapsed));
    ASSERT_TRUE(client_->send_message(now_, Bytes(1)));
    EXPECT_FALSE(uplinks_.back().fragment);
    EXPECT_FALSE(client_->save_flow({now_, {}}).value().was_time_confirmed);
    validate_path();
    EXPECT_EQ(uplinks_.back().fragment.value().deadline, kSaveTime + 1h + kSendTimeout);
  }
}

TEST_F(ResumptionTest, DoesNotResendWhileAProxyHoldsTheAcknowledgement) {
  ASSERT_TRUE(restart_client(1h, 1h));
  ASSERT_TRUE(client_->send_message(now_, Bytes(1)));
  advance_time(200ms);
  send_reply({PathChallengeFrame{1}});
  advance_time(400ms);
  EXPECT_EQ(client_->get_retransmission_count(), 0);
  advance_time(1s);
  EXPECT_GT(client_->get_retransmission_count(), 0);
}

TEST_F(ResumptionTest, TriesTheThirdRouteAtTheFirstTimeout) {
  for (const std::uint8_t number : {2, 3}) {
    saved_.grant.routes.entries.push_back({ProxyId{number}, {.port = number}, Epoch{{number}}});
  }
  saved_.routes.resize(3);
  ASSERT_TRUE(restart_client(1h, 1h));
  EXPECT_EQ(uplinks_.size(), 2);
  advance_time(750ms);
  EXPECT_EQ(std::ranges::count(uplinks_, Epoch{{3}},
                               [](const Uplink& uplink) { return uplink.header.epoch; }),
            1);
}

TEST_F(ResumptionTest, HandshakesAtOnceIfTheFlowHasExpired) {
  EXPECT_FALSE(restart_client(6h, 6h));
  client_->handle_timeout(now_);
  EXPECT_EQ(handshake_count_, 1);
  EXPECT_THAT(uplinks_, testing::IsEmpty());
}

TEST_F(ResumptionTest, HandshakesAfterFiveToSevenSecondsOnlyIfNoProxyAnswers) {
  ASSERT_TRUE(restart_client(1h, 1h));
  validate_path();
  advance_time(20s);
  ASSERT_TRUE(restart_client(1h, 1h));
  advance_time(4950ms);
  EXPECT_EQ(handshake_count_, 0);
  advance_time(2100ms);
  EXPECT_EQ(handshake_count_, 1);
}

TEST_F(ResumptionTest, RenewsIfAProxyThatMayLackClientEpochsNeverReplies) {
  saved_.grant.routes.entries.push_back({ProxyId{2}, {.port = 2}, Epoch{{2}}});
  saved_.routes.resize(2);
  for (const bool has_traffic_classes : {true, false}) {
    ASSERT_TRUE(restart_client(1h, 1h));
    validate_path(has_traffic_classes);
    advance_time(1s);
    EXPECT_EQ(handshake_count_, 0);
    for (int count = 0; count < 70; ++count) {
      advance_time(500ms);
      validate_path(has_traffic_classes);
    }
    EXPECT_EQ(handshake_count_, has_traffic_classes ? 0 : 1);
  }
}

TEST_F(ResumptionTest, SavesNothingUntilAProxyHasSentAPlan) {
  client_.emplace(options_, random_, *this);
  client_->handle_handshake_success(now_, saved_.grant, {});
  send_reply({KeepaliveReplyFrame{.cluster_time = kSaveTime, .is_path_validated = true}});
  EXPECT_FALSE(client_->save_flow({now_, {}}));
  client_->handle_network_change(now_);
  validate_path(/*has_traffic_classes=*/false);
  EXPECT_TRUE(client_->save_flow({now_, {}}));
}

TEST_F(ResumptionTest, SkipsOnlyAFloorAboveItsOwnNumbers) {
  ASSERT_TRUE(restart_client(1h, 1h));
  const std::uint64_t first_number = get_latest_number();
  send_reply({SequenceFloorFrame{static_cast<std::uint32_t>(first_number)}});
  EXPECT_EQ(uplinks_.size(), 1);
  send_higher_floor();
  EXPECT_GT(get_latest_number(), first_number + 5);
}

TEST_F(ResumptionTest, RenewsWhenAnotherProcessTakesTheFlowTwice) {
  ASSERT_TRUE(restart_client(1h, 1h));
  for (const int expected_count : {0, 1}) {
    validate_path();
    send_higher_floor();
    send_higher_floor();  // As from the other route.
    advance_time(50ms);
    EXPECT_EQ(handshake_count_, expected_count);
  }
}

TEST_F(ResumptionTest, RenewsAndRepeatsNoNumberIfTheFloorLeavesNoRoom) {
  ASSERT_TRUE(restart_client(1h, 1h));
  const ClientEpoch client_epoch = uplinks_.back().header.client_epoch;
  send_reply({SequenceFloorFrame{kUplinkSequenceLimit - 1}});
  advance_time(50ms);
  EXPECT_EQ(handshake_count_, 1);
  // The carry is in the nonce, and makes the datagram unauthentic.
  EXPECT_NE(uplinks_.back().header.client_epoch, client_epoch);
}

TEST_F(ResumptionTest, TakesTheOriginalKeyOnlyForAPrompt) {
  ASSERT_TRUE(restart_client(1h, 1h));
  validate_path();
  const std::size_t uplink_count = uplinks_.size();
  const FragmentFrame fragment{
      .deadline = kSaveTime + 1h + 5s, .count = 1, .content = to_byte_view("x")};
  for (const std::uint64_t echo : {std::uint64_t{0}, get_latest_number()}) {
    for (const ClientEpoch other : {ClientEpoch{0}, ClientEpoch{1}}) {
      EXPECT_TRUE(client_->handle_datagram(now_, seal_downlink({fragment}, echo, other)));
      EXPECT_TRUE(client_->handle_datagram(
          now_, seal_downlink({ResyncFrame{ProxyId{1}}}, echo, other, Epoch{{2}})));
    }
  }
  EXPECT_EQ(uplinks_.size(), uplink_count);
  client_->handle_datagram(now_, seal_downlink({RouteAlertFrame{ProxyId{1}}}, 0, {}, Epoch{{2}}));
  EXPECT_EQ(uplinks_.size(), uplink_count + 1);
}

TEST(SavedFlowTest, RoundTripsAndRejectsAnyDamageAndAnotherOwner) {
  SavedFlow saved = make_saved_flow();
  saved.grant.routes.entries.resize(kRouteCount);
  saved.routes.resize(kRouteCount, saved.routes[0]);
  saved.grant.identity.resize(kMaxIdentitySize, 'x');
  const Bytes state = encode_saved_flow(saved, kOwner);
  const Result<SavedFlow> decoded = decode_saved_flow(state, kOwner);
  ASSERT_TRUE(decoded);
  EXPECT_EQ(encode_saved_flow(*decoded, kOwner), state);
  EXPECT_FALSE(decode_saved_flow(state, Digest{2}));
  for (std::size_t index = 0; index < state.size(); ++index) {
    Bytes damaged = state;
    damaged[index] ^= 1;
    EXPECT_FALSE(decode_saved_flow(damaged, kOwner)) << index;
    EXPECT_FALSE(decode_saved_flow(ByteView(state).first(index), kOwner)) << index;
  }
}

}  // namespace
}  // namespace sigedge::client
