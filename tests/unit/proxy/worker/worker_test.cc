#include "support/revocations.h"
#include "unit/proxy/worker_fixture.h"

namespace sigedge::proxy {
namespace {

TEST_F(WorkerTest, RejectsReplayAfterIdleEvictionAndAfterClose) {
  const Bytes datagram = seal_frame();
  send_from_phone(datagram);
  send_from_phone(seal_frame(CloseFrame{}));
  ASSERT_EQ(worker_->get_statistics().flow_count, 0);
  send_from_phone(datagram);
  send_from_phone(seal_frame(CloseFrame{}));
  ASSERT_EQ(worker_->get_statistics().flow_count, 1);
  advance_time(3min);
  ASSERT_EQ(worker_->get_statistics().flow_count, 0);
  send_from_phone(datagram, kSecondPath);
  EXPECT_EQ(get_drop_count(DropReason::kReplay), 2);

  send_from_phone(seal_frame());
  EXPECT_EQ(get_relayed_count(), 2);
  EXPECT_GT(replies_.back().header.sequence_number, replies_.front().header.sequence_number);
}

TEST_F(WorkerTest, ForgetsReplayFloorOnlyAfterFlowHasExpired) {
  const Bytes datagram = seal_frame();
  send_from_phone(datagram);
  advance_time(10min - 1s);
  EXPECT_EQ(worker_->get_statistics().replay_floor_count, 1);
  advance_time(1s);
  EXPECT_EQ(worker_->get_statistics().replay_floor_count, 0);
  send_from_phone(datagram);
  EXPECT_EQ(get_drop_count(DropReason::kExpired), 1);
}

TEST_F(WorkerTest, TakesNewEpochWhenReplayFloorTableIsFull) {
  start_worker({.max_replay_floor_count = 0});
  const Bytes datagram = seal_frame();
  send_from_phone(datagram);
  send_from_phone(seal_frame(CloseFrame{}));
  send_from_phone(datagram);
  EXPECT_EQ(get_relayed_count(), 1);
  EXPECT_TRUE(replies_.back().get_frame<ResyncFrame>());
}

TEST_F(WorkerTest, ForwardsNothingThatWasHeldDuringPause) {
  worker_->handle_datagram(now_, kFirstPath, seal_frame());
  now_ += 10s;
  finish_read();
  EXPECT_EQ(get_relayed_count(), 0);
  EXPECT_EQ(get_drop_count(DropReason::kStaleEpoch), 1);
}

TEST_F(WorkerTest, RedirectsDownlinkUntilPhoneUsesNewEpoch) {
  validate_first_path();
  worker_->adopt_epoch(acquire_epoch());
  send_downlink_ack();
  EXPECT_TRUE(replies_.empty());
  send_from_phone(seal_frame());
  send_downlink_ack();
  EXPECT_TRUE(replies_.at(0).get_frame<AckFrame>());
  ASSERT_EQ(reports_.size(), 1);
  EXPECT_FALSE(reports_[0].is_present);
}

TEST_F(WorkerTest, SendsOneChallengeForKeepalivesThatWaitedForOneRead) {
  for (int count = 0; count < 3; ++count) {
    worker_->handle_datagram(now_, kFirstPath,
                             seal_frames({KeepaliveFrame{}}, TrafficClass::kPathCheck));
  }
  finish_read();
  ASSERT_EQ(replies_.size(), 1);
  EXPECT_TRUE(replies_[0].get_frame<PathChallengeFrame>());
  EXPECT_EQ(get_drop_count(DropReason::kCoalesced), 2);
}

TEST_F(WorkerTest, IsUnavailableOnlyToEndpointWhoseGatewayWorkerHasNoTrunk) {
  validate_first_path();
  for (const std::uint16_t live_worker_index : {0, 1}) {
    send_from_gateway(GatewayStatus{.worker = {1, live_worker_index, 2}});
    const std::uint64_t relayed_count = get_relayed_count();
    replies_.clear();
    send_from_phone(seal_frame(KeepaliveFrame{}));
    send_from_phone(seal_frame());
    const auto unavailable_count = std::ranges::count_if(replies_, [](const Reply& reply) {
      return reply.get_frame<UnavailableFrame>().has_value();
    });
    EXPECT_EQ(unavailable_count, get_relayed_count() == relayed_count ? 2 : 0);
  }
  EXPECT_EQ(get_relayed_count(), 1);
}

TEST_F(WorkerTest, BacklogDefersLoadsButNotThoseForMessagesOrPathChecks) {
  const auto open_route = [&](TrafficClass traffic_class) {
    record_.flow_id = generate_flow_id(*view_.key_ring, endpoint_, kWorkerStartTime, random_);
    send_from_phone(seal_frames({KeepaliveFrame{}}, traffic_class));
  };
  worker_->set_backlog(now_, TrafficClass::kKeepalive, true);
  advance_time(10s);
  for (int count = 0; count < 100; ++count) open_route(TrafficClass::kNewRoute);
  EXPECT_EQ(worker_->get_statistics().flow_count, 2);
  send_from_phone(seal_frame());
  EXPECT_EQ(get_relayed_count(), 1);

  for (int count = 0; count < 1000; ++count) open_route(TrafficClass::kNewRoute);
  EXPECT_EQ(worker_->get_statistics().record_read_count, 512 + 3);
  open_route(TrafficClass::kPathCheck);
  EXPECT_EQ(worker_->get_statistics().flow_count, 4);
  worker_->set_backlog(now_, TrafficClass::kKeepalive, false);
  worker_->finish_deferred_loads(now_);
  EXPECT_EQ(worker_->get_statistics().flow_count, 4 + 32);
}

TEST_F(WorkerTest, ChallengesPhoneWhoseKeepalivesHaveTimedOutDuringItsLoad) {
  for (int count = 0; count < 3; ++count) {
    worker_->handle_datagram(now_, kFirstPath,
                             seal_frames({KeepaliveFrame{}}, TrafficClass::kPathCheck));
    advance_time(5s);
  }
  finish_read();
  ASSERT_EQ(replies_.size(), 1);
  EXPECT_FALSE(replies_[0].get_frame<KeepaliveReplyFrame>());
  answer_challenge(replies_[0]);
  EXPECT_EQ(worker_->get_statistics().path_validation_count, 1);
}

TEST_F(WorkerTest, DropsMadeUpFlowIdAndAnotherWorkersFlowWithoutStoreRead) {
  Bytes datagram = seal_frame();
  datagram[kDatagramFlowIdOffset + 5] ^= 1;
  send_from_phone(datagram);
  EXPECT_EQ(get_drop_count(DropReason::kInvalidFlowId), 1);
  EXPECT_EQ(worker_->get_statistics().record_read_count, 0);

  start_worker({.worker_index = 1 - select_worker(get_shard(endpoint_), 2), .worker_count = 2});
  send_from_phone(seal_frame());
  EXPECT_EQ(get_drop_count(DropReason::kWrongWorker), 1);
}

TEST_F(WorkerTest, HoldsDownlinkUntilPathIsValidated) {
  send_from_phone(seal_frame());
  send_downlink_ack();
  ASSERT_EQ(replies_.size(), 1);
  answer_challenge(replies_[0]);
  EXPECT_TRUE(replies_.at(1).get_frame<AckFrame>());
}

TEST_F(WorkerTest, MovesToNewPathAndBackIfPreviousPathAnswers) {
  validate_first_path();
  send_from_phone(seal_frame(), kSecondPath);
  send_downlink_ack();
  EXPECT_EQ(replies_.back().path, kFirstPath);
  answer_challenge(replies_.at(1));
  send_downlink_ack();
  EXPECT_EQ(replies_.back().path, kSecondPath);
  answer_challenge(replies_.at(0));
  send_downlink_ack();
  EXPECT_EQ(replies_.back().path, kFirstPath);
}

TEST_F(WorkerTest, DelayedDatagramFromAnotherPathStartsNoValidation) {
  validate_first_path();
  const Bytes delayed = seal_frame();
  send_from_phone(seal_frame());
  send_from_phone(delayed, kSecondPath);
  EXPECT_EQ(get_relayed_count(), 2);
  EXPECT_TRUE(replies_.empty());
}

TEST_F(WorkerTest, FullTableEvictsIdleSupersededFlowButNotEndpointFlow) {
  start_worker({.max_flow_count = 2});
  send_from_phone(seal_frame());
  replies_.clear();
  record_.flow_id = generate_flow_id(*view_.key_ring, endpoint_, kWorkerStartTime, random_);
  validate_first_path();
  advance_time(4s);
  EXPECT_EQ(worker_->get_statistics().flow_count, 2);
  advance_time(2s);
  EXPECT_EQ(worker_->get_statistics().flow_count, 1);
  send_downlink_ack();
  EXPECT_EQ(replies_.at(0).header.flow_id, record_.flow_id);
}

TEST_F(WorkerTest, OlderFlowReceivesDownlinkOnlyAfterNewerFlowMissesKeepalive) {
  validate_first_path();
  record_.created_at -= 10s;
  record_.flow_id = generate_flow_id(*view_.key_ring, endpoint_, record_.created_at, random_);
  send_from_phone(seal_frame(KeepaliveFrame{}), kSecondPath);
  answer_challenge(replies_.at(0));
  for (const PhonePath& expected_path : {kFirstPath, kSecondPath}) {
    advance_time(30s);
    send_from_phone(seal_frame(KeepaliveFrame{}), kSecondPath);
    send_downlink_ack();
    EXPECT_EQ(replies_.back().path, expected_path);
  }
}

TEST_F(WorkerTest, ShortIdleTimeoutLetsNoOlderFlowEvictALiveOne) {
  start_worker({.idle_timeout = 45s});
  validate_first_path();
  record_.created_at -= 10s;
  record_.flow_id = generate_flow_id(*view_.key_ring, endpoint_, record_.created_at, random_);
  send_from_phone(seal_frame(KeepaliveFrame{}), kSecondPath);
  answer_challenge(replies_.at(0));
  advance_time(29s);
  send_from_phone(seal_frame(KeepaliveFrame{}), kSecondPath);
  send_downlink_ack();
  EXPECT_EQ(replies_.back().path, kFirstPath);
}

TEST_F(WorkerTest, RevocationStopsResidentFlowInBothDirections) {
  validate_first_path();
  view_.revocations = test::make_revocations({{"alice"}});
  worker_->set_view(view_);
  send_from_phone(seal_frame());
  send_downlink_ack();
  EXPECT_EQ(get_drop_count(DropReason::kRevoked), 1);
  EXPECT_TRUE(replies_.empty());
}

TEST_F(WorkerTest, ReplaysDoNotConsumeFlowsRateLimit) {
  start_worker({.flow_datagram_limit = {.rate_per_s = 1, .burst = 2}});
  const Bytes datagram = seal_frame();
  for (int count = 0; count < 5; ++count) send_from_phone(datagram);
  send_from_phone(seal_frame());
  send_from_phone(seal_frame());
  EXPECT_EQ(get_relayed_count(), 2);
  EXPECT_EQ(get_drop_count(DropReason::kRateLimit), 1);
}

TEST_F(WorkerTest, RefusesNewRequestsBeforeTheFlowsRateLimitDropsOtherMessages) {
  start_worker({.flow_datagram_limit = {.rate_per_s = 1, .burst = 100}});
  validate_first_path();
  for (std::uint64_t number = 1; number <= 200; ++number) {
    send_from_phone(seal_frames({FragmentFrame{{1, number}, {}, 0, 1, to_byte_view("x")},
                                 GatewayNameFrame{{}, 1, false, MessagePriority::kNewRequest}}));
  }
  EXPECT_EQ(replies_.back().get_frame<RefusalFrame>().value().message_number, 200);
  const std::size_t relayed_count = get_relayed_count();
  send_from_phone(seal_frame());
  EXPECT_EQ(get_relayed_count(), relayed_count + 1);
}

TEST_F(WorkerTest, AnswersQuietKeepaliveOnlyWithOtherFrames) {
  validate_first_path();
  const FrameList quiet_keepalive{KeepaliveFrame{}, PhoneStatusFrame{.is_quiet = true}};
  send_from_phone(seal_frames(quiet_keepalive));
  EXPECT_TRUE(replies_.empty());
  send_from_phone(seal_frames({KeepaliveFrame{}, PhoneStatusFrame{}}));
  EXPECT_TRUE(replies_.at(0).get_frame<GatewayOfferFrame>());
  send_from_phone(seal_frames(quiet_keepalive), kSecondPath);
  EXPECT_TRUE(replies_.back().get_frame<PathChallengeFrame>());
  EXPECT_TRUE(replies_.back().get_frame<KeepaliveReplyFrame>());
}

TEST_F(WorkerTest, ChallengesNewAddressOfMtuProbe) {
  validate_first_path();
  send_from_phone(seal_frame(make_mtu_probe(Direction::kUplink)), kSecondPath);
  EXPECT_TRUE(replies_.at(0).get_frame<MtuProbeFrame>());
  EXPECT_TRUE(replies_.back().get_frame<PathChallengeFrame>().value().is_address_change);
}

TEST_F(WorkerTest, AcceptsLateResponseOnlyFromChallengedAddress) {
  validate_first_path();
  send_from_phone(seal_frame(KeepaliveFrame{}), kSecondPath);
  const FrameList frames{
      PathResponseFrame{replies_.back().get_frame<PathChallengeFrame>().value().token},
      KeepaliveFrame{}};
  const auto is_validated = [&] {
    return replies_.back().get_frame<KeepaliveReplyFrame>().value().is_path_validated;
  };
  PhonePath third_path = kSecondPath;
  third_path.address.port += 100;

  advance_time(30s);
  send_from_phone(seal_frames(frames), third_path);
  EXPECT_FALSE(is_validated());
  EXPECT_TRUE(replies_.back().get_frame<PathChallengeFrame>());

  advance_time(30s);
  replies_.clear();
  send_from_phone(seal_frames(frames), kSecondPath);
  EXPECT_TRUE(is_validated());
  EXPECT_EQ(replies_.front().path, kFirstPath);
  EXPECT_TRUE(replies_.front().get_frame<PathChallengeFrame>());
}

TEST_F(WorkerTest, RelaysNoPhoneAddressUntilNewOneIsValidated) {
  validate_first_path();
  send_from_phone(seal_frame());
  send_from_phone(seal_frame(), kSecondPath);
  answer_challenge(replies_.back());
  send_from_phone(seal_frame(), kSecondPath);
  EXPECT_THAT(relayed_addresses_,
              testing::ElementsAre(kFirstPath.address, std::nullopt, kSecondPath.address));
}

TEST_F(WorkerTest, RequestsRenewalOfFlowsUnderSupersededKeyAtConfiguredRate) {
  start_worker({.renewals_per_s = 2});
  validate_first_path();
  set_cluster_keys({ClusterKey{}, ClusterKey{.id = 1}});
  EXPECT_EQ(worker_->get_statistics().old_key_flow_count, 1);
  for (int count = 0; count < 5; ++count) {
    send_from_phone(seal_frames({KeepaliveFrame{}, PhoneStatusFrame{.is_quiet = true}}));
  }
  send_from_phone(seal_frame());
  EXPECT_EQ(get_relayed_count(), 1);
  ASSERT_EQ(replies_.size(), 2);
  EXPECT_TRUE(replies_[0].get_frame<RenewFrame>());
}

TEST_F(WorkerTest, FlowUnderRemovedKeyGetsOnlyRequestsToRenew) {
  validate_first_path();
  send_from_phone(seal_frames({KeepaliveFrame{}, PhoneStatusFrame{.is_quiet = true}}));
  set_cluster_keys({ClusterKey{.id = 1}});
  advance_time(1min);
  EXPECT_EQ(replies_.size(), NoticeScan::kPassCount);
  send_from_phone(seal_frame(KeepaliveFrame{}), kSecondPath);
  send_from_phone(seal_frame());
  send_downlink_ack();
  EXPECT_EQ(get_relayed_count(), 0);
  EXPECT_FALSE(reports_.at(0).is_present);
  EXPECT_EQ(replies_.size(), NoticeScan::kPassCount + 2);
  for (const Reply& reply : replies_) {
    EXPECT_TRUE(reply.get_frame<RenewFrame>());
    EXPECT_EQ(reply.plaintext.size(), sizeof(std::uint64_t) + kFrameHeaderSize);
  }
  advance_time(70s);
  EXPECT_EQ(worker_->get_statistics().flow_count, 0);
}

TEST_F(WorkerTest, DrainNotifiesPhoneAndKeepsRelaying) {
  validate_first_path();
  worker_->start_drain(now_);
  advance_time(1s);
  EXPECT_TRUE(replies_.at(0).get_frame<UnavailableFrame>());
  EXPECT_FALSE(worker_->is_drained());
  send_from_phone(seal_frame());
  EXPECT_EQ(get_relayed_count(), 1);
  advance_time(5s);
  EXPECT_TRUE(worker_->is_drained());
}

TEST_F(WorkerTest, IdentityWithManyInstancesLeavesFlowTableToOthers) {
  start_worker({.max_flow_count = 8, .max_flows_per_identity = 4});
  for (int count = 0; count < 20; ++count) {
    replace_phone("alice");
    send_from_phone(seal_frame());
  }
  EXPECT_EQ(get_drop_count(DropReason::kIdentityShare), 16);
  replace_phone("bob");
  send_from_phone(seal_frame());
  EXPECT_EQ(get_relayed_count(), 5);

  advance_time(3min);
  replace_phone("alice");
  send_from_phone(seal_frame());
  EXPECT_EQ(get_relayed_count(), 6);
}

TEST_F(WorkerTest, InstancesDoNotMultiplyDatagramRate) {
  start_worker({.flow_datagram_limit = {1, 3}, .identity_datagram_limit = {1, 6}});
  for (int instance_count = 0; instance_count < 20; ++instance_count) {
    replace_phone("alice");
    for (int count = 0; count < 3; ++count) send_from_phone(seal_frame());
  }
  EXPECT_EQ(get_relayed_count(), 3 + 6);
  replace_phone("bob");
  send_from_phone(seal_frame());
  EXPECT_EQ(get_relayed_count(), 10);
}

TEST_F(WorkerTest, IdentityThatClosesManyFlowsDoesNotFillReplayFloorTable) {
  start_worker({.max_flows_per_identity = 10, .max_replay_floor_count = 17'000});
  const Epoch epoch = worker_->get_epoch();
  for (int count = 0; count < 17'100; ++count) {
    replace_phone("alice");
    send_from_phone(seal_frame(CloseFrame{}));
  }
  EXPECT_EQ(worker_->get_epoch(), epoch);
}

TEST_F(WorkerTest, ClosedFlowIsAbsentEvenIfItStaysResident) {
  send_from_phone(seal_frame(CloseFrame{}));
  validate_first_path();
  send_from_phone(seal_frame(CloseFrame{}));
  ASSERT_EQ(worker_->get_statistics().flow_count, 1);
  send_downlink_ack();
  EXPECT_TRUE(replies_.empty());
  EXPECT_FALSE(reports_.at(0).is_present);
}

TEST_F(WorkerTest, AnswersOnlyFullSizeMtuProbeAndKeepsPath) {
  const PhonePath other_transport{kSecondPath.address, Transport::kTcp};
  validate_first_path();
  send_from_phone(seal_frame(MtuProbeFrame{}), other_transport);
  EXPECT_TRUE(replies_.empty());
  send_from_phone(seal_frame(make_mtu_probe(Direction::kUplink)), other_transport);
  ASSERT_EQ(replies_.size(), 1);
  EXPECT_EQ(replies_[0].path, other_transport);
  EXPECT_EQ(replies_[0].plaintext.size(), kMaxPlaintextSize);
}

TEST_F(WorkerTest, SendsPolicyAndAlternateRoutesOnRequestToValidatedPathOnly) {
  const SocketAddress ipv4_address = *parse_socket_address("192.0.2.1:7400");
  view_.route_planner = std::make_shared<RoutePlanner>(std::vector<ProxyMember>{
      {"proxy:0", "zone", {ipv4_address, *parse_socket_address("[2001:db8::1]:7400")}}});
  start_worker({.keepalive = {.interval = 60s}});
  const FrameList request{KeepaliveFrame{}, KeepalivePolicyFrame{1s}};
  send_from_phone(seal_frames(request));
  EXPECT_FALSE(replies_.at(0).get_frame<KeepalivePolicyFrame>());
  answer_challenge(replies_[0]);
  send_from_phone(seal_frames(request));
  EXPECT_EQ(replies_.back().get_frame<KeepalivePolicyFrame>().value().min_interval, 20s);
  EXPECT_EQ(replies_.back().get_frame<AlternateRoutesFrame>().value().routes.entries.at(0).address,
            ipv4_address);

  const std::uint32_t ipv4_digest =
      replies_.back().get_frame<AlternateRoutesFrame>().value().routes.digest;
  send_from_phone(seal_frame(KeepaliveFrame{.list_digest = ipv4_digest}));
  EXPECT_TRUE(replies_.back().get_frame<RoutesFrame>());
  EXPECT_FALSE(replies_.back().get_frame<KeepalivePolicyFrame>());
}

TEST_F(WorkerTest, ProxyCountIncludesThisProxyBeforeItsViewDoes) {
  ASSERT_EQ(view_.route_planner->get_proxy_count(), 0);
  EXPECT_EQ(reported_cluster_.value().proxy_count, 1);
}

}  // namespace
}  // namespace sigedge::proxy
