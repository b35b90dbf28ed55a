// What a proxy tells a phone about its other cell, and which guests it admits.

#include "protocol/wire/renewal_proof.h"
#include "unit/proxy/worker_fixture.h"

namespace sigedge::proxy {
namespace {

class GuestAdmissionTest : public WorkerTest {
 protected:
  // The worker is in cell 1, whose partner is cell 2, and whose guests are those of cell 0.
  void set_ring_of_cells(std::uint16_t partner_port) {
    std::vector<Cell> cells;
    for (std::uint8_t index = 0; index < 3; ++index) {
      const std::string name = std::to_string(index);
      const std::uint16_t port = index == 2 ? partner_port : index;
      cells.push_back({.id = CellId{index},
                       .name = name,
                       .region = name,
                       .partner = static_cast<CellId>((index + 1) % 3),
                       .proxies = {{name, name, {{.port = port}}}}});
    }
    view_.other_cells = std::make_shared<OtherCells>(*CellMap::create(cells, CellId{1}));
    worker_->set_view(view_);
  }

  Reply request_plan(std::uint32_t digest) {
    send_from_phone(seal_frames({KeepaliveFrame{.list_digest = digest}, RouteReportFrame{}}));
    return replies_.back();
  }

  Bytes make_discovery(TrafficClass traffic_class = TrafficClass::kPathCheck) {
    return seal_frames({KeepaliveFrame{}}, traffic_class, Epoch{});
  }

  // Returns the number of replies to three copies of a new flow's datagram.
  std::size_t fail_read(bool is_discovery, ReadFailure failure) {
    replace_phone("guest");
    record_.secret = derive_absence_secret(derive_renewal_key(*view_.key_ring, record_.flow_id));
    const Bytes datagram = is_discovery ? make_discovery() : seal_frame(KeepaliveFrame{});
    replies_.clear();
    worker_->handle_datagram(now_, kFirstPath, datagram);
    worker_->handle_datagram(now_, kSecondPath, datagram);
    worker_->handle_read_failure(now_, record_.flow_id, failure);
    worker_->handle_datagram(now_, kFirstPath, datagram);
    return replies_.size();
  }

  bool is_discovery_read(TrafficClass traffic_class) {
    replace_phone("guest");
    worker_->handle_datagram(now_, kFirstPath, make_discovery(traffic_class));
    const bool is_read = is_reading_;
    finish_read();
    return is_read;
  }
};

TEST_F(GuestAdmissionTest, GuestIsToldItsHome) {
  set_ring_of_cells(2);
  validate_first_path();
  EXPECT_EQ(request_plan(7).get_frame<OtherCellFrame>(), (OtherCellFrame{true, {{.port = 0}}}));
}

TEST_F(GuestAdmissionTest, OnlyAGuestsDiscoveryLearnsThatItsRecordIsAbsent) {
  set_ring_of_cells(2);
  ASSERT_EQ(fail_read(/*is_discovery=*/true, ReadFailure::kAbsent), 1);
  EXPECT_TRUE(replies_.back().get_frame<ResyncFrame>());
  EXPECT_EQ(fail_read(/*is_discovery=*/true, ReadFailure::kUnavailable), 0);
  EXPECT_EQ(fail_read(/*is_discovery=*/false, ReadFailure::kAbsent), 0);
  set_cluster_keys({{kKeyIdsPerCell + 1}});
  EXPECT_EQ(fail_read(/*is_discovery=*/true, ReadFailure::kAbsent), 0);
}

TEST_F(GuestAdmissionTest, CellWithoutACoreSaysSoAndStaysAvailable) {
  set_ring_of_cells(2);
  validate_first_path();
  send_from_gateway(GatewayStatus{.min_deadline = kWorkerStartTime + 24h});
  request_plan(7);
  send_from_phone(seal_frame());
  send_from_phone(seal_frames({KeepaliveFrame{}, PhoneStatusFrame{.is_quiet = true}}));
  send_from_phone(make_discovery());
  ASSERT_EQ(replies_.size(), 4);
  for (const Reply& reply : replies_) {
    EXPECT_TRUE(reply.get_frame<GatewayOfferFrame>().value().lacks_core);
    EXPECT_FALSE(reply.get_frame<UnavailableFrame>());
  }
  send_from_gateway(GatewayStatus{.max_deadline = kWorkerStartTime + 24h});
  EXPECT_FALSE(request_plan(7).get_frame<GatewayOfferFrame>().value().lacks_core);
}

TEST_F(GuestAdmissionTest, CoreThatHasJustReturnedAttractsNoGuest) {
  set_ring_of_cells(2);
  send_from_gateway(GatewayStatus{.min_deadline = kWorkerStartTime + 24h});
  for (const bool is_settling : {true, false}) {
    advance_time(2s);
    send_from_phone(make_discovery());
    EXPECT_EQ(replies_.back().get_frame<GatewayOfferFrame>().has_value(), is_settling);
  }
}

TEST_F(GuestAdmissionTest, OwnPhoneIsToldThePartnerOnceAndAfterEachChange) {
  set_cluster_keys({{kKeyIdsPerCell + 1}});
  replace_phone("alice");
  validate_first_path();
  const Reply single = request_plan(7);
  EXPECT_FALSE(single.get_frame<OtherCellFrame>());
  std::uint32_t digest = single.get_frame<RoutesFrame>().value().routes.digest;
  for (const std::uint16_t port : {2, 3}) {
    set_ring_of_cells(port);
    const Reply reply = request_plan(digest);
    EXPECT_EQ(reply.get_frame<OtherCellFrame>(), (OtherCellFrame{false, {{.port = port}}}));
    digest = reply.get_frame<RoutesFrame>().value().routes.digest;
    EXPECT_FALSE(request_plan(digest).get_frame<OtherCellFrame>());
  }
}

TEST_F(GuestAdmissionTest, IdleGuestsRateGrowsFromAFractionOfTheDemand) {
  std::vector<int> admitted_counts(10);
  for (int& admitted_count : admitted_counts) {
    for (int count = 0; count < 500; ++count) {
      if (count % 25 == 0) advance_time(Worker::kTickInterval);
      admitted_count += is_discovery_read(TrafficClass::kNewRoute) ? 1 : 0;
    }
  }
  EXPECT_EQ(admitted_counts[0], 100);
  EXPECT_EQ(admitted_counts[1], 130);
  EXPECT_EQ(admitted_counts.back(), 500);
}

TEST_F(GuestAdmissionTest, IdleGuestsGetTheMeasuredRoomAndCallsPassACongestedLink) {
  worker_->set_capacity({.route_rate = 400, .is_rate_measured = true});
  int admitted_count = 0;
  for (int count = 0; count < 2000; ++count) {
    if (count % 20 == 0) advance_time(Worker::kTickInterval);
    admitted_count += is_discovery_read(TrafficClass::kNewRoute) ? 1 : 0;
  }
  EXPECT_NEAR(admitted_count, 5 * 400 / 4.0, 30);
  EXPECT_TRUE(is_discovery_read(TrafficClass::kKeepalive));

  worker_->set_capacity({.admission = 0});
  EXPECT_FALSE(is_discovery_read(TrafficClass::kNewRoute));
  EXPECT_FALSE(is_discovery_read(TrafficClass::kKeepalive));
  EXPECT_TRUE(is_discovery_read(TrafficClass::kPathCheck));
}

}  // namespace
}  // namespace sigedge::proxy
