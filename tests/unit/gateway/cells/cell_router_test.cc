#include <gtest/gtest-spi.h>

#include <random>

#include "unit/gateway/cells/cell_deployment.h"

namespace sigedge::gateway {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class CellRouterTest : public testing::Test, public CellDeployment {
 protected:
  void send_request(std::string_view method, std::size_t cell, std::size_t home,
                    Duration duration = 12s) {
    send_from_core(cell, make_request(method, make_route(home)));
    advance_time(duration);
  }
  void send_dialog_request(std::string_view method, std::size_t cell, std::size_t home) {
    send_from_core(cell, make_request(method, make_route(home, ""), ";tag=2"));
    advance_time(12s);
  }
  [[nodiscard]] std::vector<std::string> list_core_input() const {
    return list_summaries(core_input_);
  }
  [[nodiscard]] std::vector<std::string> list_phone_input() const {
    return list_summaries(phone_input_);
  }
  [[nodiscard]] Duration get_phone_delay() const { return phone_input_.back().time - sent_at_; }
  [[nodiscard]] Duration get_core_delay() const { return core_input_.back().time - sent_at_; }
  [[nodiscard]] std::string make_answer() const {
    return std::string(to_string_view(
        sip::make_response(sip::parse_message(phone_input_.back().text), {200, "OK"}, "2")));
  }
  // The route set of a callee whose call came through `cell`.
  std::string make_callee_request(std::string_view method, std::size_t cell) {
    const sip::Message invite = sip::parse_message(phone_input_.at(0).text);
    return make_request(
        method,
        fmt::format("{}, <sip:{};lr>", invite.get_value(sip::HeaderType::kRecordRoute),
                    to_string(get_core_node(cell).address)),
        ";tag=2");
  }
  void receive_call(std::size_t cell, std::size_t home) {
    start_cells(6);
    phones_[home] = Phone::kPresent;
    send_request("INVITE", cell, home, 1s);
    core_input_.clear();
  }
  [[nodiscard]] std::size_t count_links() const {
    std::size_t count = 0;
    for (const Gateway& gateway : gateways_) count += gateway.peers.size();
    return count / 2;
  }
};

TEST_F(CellRouterTest, UsesNoLinkForALocalPhone) {
  start_cells();
  phones_[1] = Phone::kPresent;
  send_request("INVITE", 1, 1);
  EXPECT_THAT(list_phone_input(), ElementsAre("INVITE in 1"));
  EXPECT_TRUE(send_from_phone(1, make_answer()));
  EXPECT_THAT(list_core_input(), ElementsAre("100 sent in 1", "200 in 1"));
  EXPECT_THAT(link_requests_, IsEmpty());
}

TEST_F(CellRouterTest, CarriesACallAndTheCalleesMessagesBetweenRegions) {
  start_cells();
  phones_[2] = Phone::kPresent;
  send_request("INVITE", 0, 2);
  EXPECT_THAT(list_phone_input(), ElementsAre("INVITE in 2"));
  EXPECT_LT(get_phone_delay(), kLinkDelay + 10ms);
  EXPECT_TRUE(send_from_phone(2, make_answer()));
  EXPECT_TRUE(send_from_phone(2, make_callee_request("BYE", 0)));
  EXPECT_THAT(list_core_input(), ElementsAre("100 sent in 0", "200 in 0", "BYE in 0"));

  const Bytes response =
      sip::make_response(sip::parse_message(core_input_.back().text), {200, "OK"}, "");
  send_from_core(0, to_string_view(response));
  advance_time(1s);
  EXPECT_THAT(list_phone_input(), ElementsAre("INVITE in 2", "200 in 2"));
  EXPECT_LT(get_phone_delay(), kLinkDelay + 10ms);
}

TEST_F(CellRouterTest, SendsToASharedPoolDirectly) {
  receive_call(0, 3);
  link_requests_.clear();
  EXPECT_TRUE(send_from_phone(3, make_callee_request("BYE", 0)));
  EXPECT_THAT(list_core_input(), ElementsAre("BYE in 3"));
  EXPECT_THAT(link_requests_, IsEmpty());
}

TEST_F(CellRouterTest, UsesTheLocalPoolOnceTheDialogsRegionIsGone) {
  receive_call(0, 2);
  set_cell_paused(0, true);
  EXPECT_TRUE(send_from_phone(2, make_callee_request("BYE", 0)));
  EXPECT_THAT(list_core_input(), ElementsAre("BYE in 2"));
  EXPECT_LT(get_core_delay(), 3s);
  EXPECT_TRUE(send_from_phone(2, make_answer()));
  EXPECT_LT(get_core_delay(), 10ms);
  set_cell_paused(0, false);
  advance_time(10s);
  EXPECT_THAT(list_core_input(), ElementsAre("BYE in 2", "200 in 2"));
}

TEST_F(CellRouterTest, UsesAGatewayThatReachesTheCoreOrElseTheLocalPool) {
  receive_call(0, 2);
  for (const int cut_gateways : {0b01, 0b10, 0b11}) {
    gateways_[0].is_cut_from_core = (cut_gateways & 1) != 0;
    gateways_[1].is_cut_from_core = (cut_gateways & 2) != 0;
    advance_time(10s);
    EXPECT_TRUE(send_from_phone(2, make_callee_request("BYE", 0)));
  }
  EXPECT_THAT(list_core_input(), ElementsAre("BYE in 0", "BYE in 0", "BYE in 2"));
}

TEST_F(CellRouterTest, NeitherAcknowledgesNorRepeatsARequestThatALinkMayHaveDelivered) {
  receive_call(0, 2);
  set_cell_paused(0, true);
  EXPECT_FALSE(send_from_phone(2, make_callee_request("INFO", 0)));
  EXPECT_THAT(core_input_, IsEmpty());
}

TEST_F(CellRouterTest, AnswersForAnOfflinePhoneAfterOneRoundTripWithoutSendingTheRequest) {
  start_cells();
  send_request("INVITE", 0, 0);
  EXPECT_THAT(list_core_input(), ElementsAre("100 sent in 0", "430 no-flow in 0"));
  EXPECT_LT(get_core_delay(), 2 * kLinkDelay + 20ms);
  ASSERT_EQ(link_requests_.size(), 1U);
  EXPECT_THAT(link_requests_[0].text, testing::Not(testing::HasSubstr("INVITE")));
}

TEST_F(CellRouterTest, AnswersForAnOfflinePhoneWhileThePartnerIsPaused) {
  start_cells();
  set_cell_paused(1, true);
  send_request("MESSAGE", 0, 0);
  EXPECT_LT(get_core_delay(), 2200ms);
  send_request("MESSAGE", 0, 0);
  EXPECT_LT(get_core_delay(), 20ms);
  EXPECT_THAT(list_core_input(), ElementsAre("430 no-flow in 0", "430 no-flow in 0"));
}

TEST_F(CellRouterTest, RingsAGuestSoonAfterItsHomesLossAndLaterWithoutWaiting) {
  start_cells();
  phones_[1] = Phone::kPresent;
  set_cell_paused(0, true);
  send_request("INVITE", 2, 0, 40s);
  EXPECT_LT(get_phone_delay(), 800ms);
  send_request("INVITE", 2, 0, 1s);
  EXPECT_LT(get_phone_delay(), 3 * kLinkDelay + 20ms);
  send_request("INVITE", 2, 0, 1s);
  EXPECT_LT(get_phone_delay(), kLinkDelay + 10ms);
  send_request("INVITE", 1, 0, 1s);
  EXPECT_LT(get_phone_delay(), 10ms);
  EXPECT_THAT(list_phone_input(), testing::AllOf(testing::SizeIs(4), testing::Each("INVITE in 1")));
}

TEST_F(CellRouterTest, RingsAPhoneThatBecomesAGuestWhileItsCallIsUnderWay) {
  start_cells();
  set_cell_paused(0, true);
  send_request("INVITE", 2, 0, 4s);
  phones_[1] = Phone::kPresent;
  advance_time(10s);
  EXPECT_THAT(list_phone_input(), ElementsAre("INVITE in 1"));
  EXPECT_LT(get_phone_delay(), timing::kMaxTakeoverDelay);
  EXPECT_THAT(list_core_input(), ElementsAre("100 sent in 2"));
}

TEST_F(CellRouterTest, WaitsForAGuestWhileItMayNotHaveNoticedItsHomesLoss) {
  start_cells();
  set_cell_paused(0, true);
  advance_time(4s);
  send_request("INVITE", 2, 0, 7s);
  EXPECT_THAT(list_core_input(), ElementsAre("100 sent in 2", "503 no-trunk in 2"));
  send_dialog_request("BYE", 2, 0);
  advance_time(5s);
  send_request("INVITE", 2, 0, 4s);
  phones_[1] = Phone::kPresent;
  advance_time(3s);
  EXPECT_THAT(list_phone_input(), testing::UnorderedElementsAre("BYE in 1", "INVITE in 1"));
}

TEST_F(CellRouterTest, RefusesRequestsAtOnceLongAfterItsHomesLoss) {
  start_cells();
  set_cell_paused(0, true);
  advance_time(40s);
  send_dialog_request("BYE", 2, 0);
  EXPECT_LT(get_core_delay(), 2 * kLinkDelay + 20ms);
  send_request("MESSAGE", 2, 0);
  EXPECT_LT(get_core_delay(), 2 * kLinkDelay + 20ms);
  EXPECT_THAT(list_core_input(), ElementsAre("503 no-trunk in 2", "503 no-trunk in 2"));
}

TEST_F(CellRouterTest, RingsAGuestWhoseHomeStillHasItsFlow) {
  start_cells();
  phones_ = {Phone::kSilent, Phone::kPresent, Phone::kAbsent};
  for (const std::size_t cell : {0, 1, 2}) {
    send_request("INVITE", cell, 0);
    EXPECT_LT(get_phone_delay(), 700ms);
  }
  EXPECT_EQ(phone_input_.size(), 3U);
  EXPECT_THAT(list_core_input(), testing::Each(testing::StartsWith("100 sent")));
}

TEST_F(CellRouterTest, GivesAllCopiesOneNumberAndCancelsTheOthersAtTheFirstAck) {
  start_cells();
  for (const std::size_t cell : {0, 1, 2}) {
    phones_ = {Phone::kSilent, Phone::kPresent, Phone::kAbsent};
    send_request("MESSAGE", cell, 0, 1s);
    phones_[0] = Phone::kPresent;
    advance_time(10s);
  }
  EXPECT_THAT(list_phone_input(), ElementsAre("MESSAGE in 1", "MESSAGE in 1", "MESSAGE in 1"));
  EXPECT_THAT(
      message_numbers_,
      testing::AllOf(testing::SizeIs(3), testing::Each(testing::Ge(kFirstGlobalMessageNumber))));
}

TEST_F(CellRouterTest, AsksThePartnerAsSoonAsTheHomesProxiesDiscardOrDoubtAMessage) {
  start_cells();
  for (const Phone home_state : {Phone::kStale, Phone::kOverdue}) {
    phones_ = {home_state, Phone::kPresent, Phone::kAbsent};
    for (const std::size_t cell : {0, 1, 2}) {
      send_request("INVITE", cell, 0, 31s);
      EXPECT_LT(get_phone_delay(), 5 * kLinkDelay + 20ms);
    }
  }
  EXPECT_EQ(phone_input_.size(), 6U);
}

TEST_F(CellRouterTest, RingsAGuestWhoseProxiesAnswerLate) {
  start_cells();
  phones_[1] = Phone::kPresent;
  gateways_[2].trunk_delay = gateways_[3].trunk_delay = 1s;
  send_request("INVITE", 0, 0);
  EXPECT_THAT(list_core_input(), testing::Not(testing::Contains("430 no-flow in 0")));
  EXPECT_THAT(list_phone_input(), testing::Contains("INVITE in 1"));
}

TEST_F(CellRouterTest, AnswersForAnOfflinePhoneWhileThePartnersProxyIsSilent) {
  start_cells();
  gateways_[2].trunk_delay = gateways_[3].trunk_delay = 1min;
  send_request("MESSAGE", 0, 0);
  EXPECT_THAT(list_core_input(), ElementsAre("430 no-flow in 0"));
  EXPECT_LT(get_core_delay(), 3s);
}

TEST_F(CellRouterTest, RingsAPhoneThatHasReturnedFromThePartner) {
  start_cells();
  phones_[1] = Phone::kPresent;
  send_request("INVITE", 2, 0, 1s);
  phones_ = {Phone::kPresent, Phone::kSilent, Phone::kAbsent};
  send_request("INVITE", 2, 0, 1s);
  send_request("INVITE", 2, 0, 1s);
  EXPECT_THAT(list_phone_input(), ElementsAre("INVITE in 1", "INVITE in 0", "INVITE in 0"));
  EXPECT_LT(get_phone_delay(), kLinkDelay + 10ms);
}

TEST_F(CellRouterTest, SaysNotSentOnlyForARequestThatNoLinkHasCarried) {
  start_cells();
  phones_[0] = Phone::kPresent;
  set_cell_paused(0, true);
  send_request("INVITE", 2, 0, 40s);
  EXPECT_LE(get_core_delay(), sip::kInviteSendTimeout + 60ms);
  send_request("INVITE", 2, 0);
  EXPECT_LT(get_core_delay(), 2 * kLinkDelay + 20ms);
  set_cell_paused(0, false);
  advance_time(10s);
  EXPECT_THAT(list_core_input(),
              ElementsAre("100 sent in 2", "430 timeout in 2", "503 no-trunk in 2"));
  EXPECT_THAT(phone_input_, IsEmpty());
  send_request("INVITE", 2, 0);
  EXPECT_THAT(list_phone_input(), ElementsAre("INVITE in 0"));
}

TEST_F(CellRouterTest, DropsARequestThatALinkHasDelayedBeyondItsDeadline) {
  start_cells();
  phones_[0] = Phone::kPresent;
  send_request("INVITE", 2, 0, 10ms);
  for (Gateway* gateway : {&gateways_[0], &gateways_[1]}) {
    const auto link =
        std::ranges::find(gateway->peers, &gateways_[4], [](auto entry) { return entry.second; });
    if (link == gateway->peers.end()) continue;
    gateway->post_task(7s, [=, this, id = link->first] {
      gateway->worker.handle_link_message(now_, id, to_byte_view(link_requests_.at(0).text));
    });
  }
  advance_time(10s);
  EXPECT_THAT(list_phone_input(), ElementsAre("INVITE in 0"));
}

TEST_F(CellRouterTest, UsesAnotherGatewayOfTheCellWhenOneIsSilent) {
  start_cells();
  phones_[0] = Phone::kPresent;
  for (const std::size_t index : {0, 1}) {
    gateways_[index].is_paused = true;
    send_request("INVITE", 2, 0, 5s);
    EXPECT_LT(get_phone_delay(), 1400ms);
    gateways_[index].is_paused = false;
    advance_time(20s);
  }
  EXPECT_THAT(list_phone_input(), ElementsAre("INVITE in 0", "INVITE in 0"));
}

TEST_F(CellRouterTest, UsesAnotherGatewayOfTheCellAfterEachCrash) {
  start_cells();
  phones_[0] = Phone::kPresent;
  for (std::size_t count = 0; count < 8; ++count) {
    Gateway& gateway = gateways_[count / 4];
    gateway.refuses_links = true;
    reset_links(gateway);
    advance_time(100ms);
    send_request("MESSAGE", 2, 0, 3s + 5s * static_cast<int>(count % 2));
    EXPECT_LT(get_phone_delay(), 10 * kLinkDelay) << count;
    gateway.refuses_links = false;
    advance_time(20s);
  }
  EXPECT_THAT(list_core_input(), IsEmpty());
  EXPECT_THAT(phone_input_, testing::SizeIs(8));
}

// Expected to fail: a cell counts as unreachable until the next attempt to link has succeeded.
TEST_F(CellRouterTest, ForwardsARequestThatFollowsTheEndOfACutAtOnce) {
  start_cells();
  phones_[0] = Phone::kPresent;
  send_request("MESSAGE", 2, 0, 1s);
  for (const std::size_t index : {0, 1}) {
    gateways_[index].refuses_links = true;
    reset_links(gateways_[index]);
  }
  advance_time(60s);
  for (Gateway& gateway : gateways_) gateway.refuses_links = false;
  send_request("MESSAGE", 2, 0, 3s);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(phone_input_, testing::SizeIs(2)), "phone_input_");
  const std::size_t count = phone_input_.size();
  send_request("MESSAGE", 2, 0, 1s);
  EXPECT_THAT(phone_input_, testing::SizeIs(count + 1));
}

TEST_F(CellRouterTest, LeavesADrainingGateway) {
  start_cells();
  phones_[0] = Phone::kPresent;
  gateways_[0].worker.start_drain(now_);
  advance_time(1500ms);
  EXPECT_EQ(gateways_[0].peers.size(), 2U) << "only the links that it has opened";
}

TEST_F(CellRouterTest, FindsAPhoneThatAChangeOfWeightsHasMoved) {
  start_cells(6);
  cells_[0].weight = 0;
  reload_cell_map();
  for (const std::size_t cell : {3, 4}) {
    std::ranges::fill(phones_, Phone::kAbsent);
    phones_[cell] = Phone::kPresent;
    send_request("INVITE", 2, 0, 40s);
  }
  EXPECT_THAT(list_phone_input(), ElementsAre("INVITE in 3", "INVITE in 4"));
}

TEST_F(CellRouterTest, FindsAPhoneInACallBetweenTwoChangesOfWeights) {
  start_cells(12);
  cells_[0].weight = cells_[3].weight = 0;
  reload_cell_map();
  phones_[3] = Phone::kPresent;
  send_dialog_request("BYE", 0, 0);
  EXPECT_THAT(list_phone_input(), ElementsAre("BYE in 3"));
}

TEST_F(CellRouterTest, FindsAPhoneThatACancelledDrainHasMoved) {
  start_cells(9);
  const HomeKey key = get_home_key(endpoint_);
  const auto home = static_cast<std::size_t>(make_cell_map(0)->find_home(key, "region-0")->id);
  const std::uint16_t weight = std::exchange(cells_[home].weight, 0);
  phones_[static_cast<std::size_t>(make_cell_map(0)->find_home(key, "region-0")->id)] =
      Phone::kPresent;
  cells_[home].weight = weight;
  send_request("INVITE", 1, home);
  EXPECT_THAT(phone_input_, testing::SizeIs(1));
}

// Expected to fail: outside a dialog, only three cells of the region are asked.
TEST_F(CellRouterTest, FindsAnIdlePhoneBetweenTwoDrainsOfItsCells) {
  start_cells(12);
  cells_[0].weight = cells_[3].weight = 0;
  reload_cell_map();
  phones_[3] = Phone::kPresent;
  send_request("INVITE", 0, 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(phone_input_, testing::SizeIs(1)), "phone_input_");
}

TEST_F(CellRouterTest, FindsAPhoneWhoseTokenNamesARemovedCell) {
  start_cells(6);
  cells_.resize(3);
  reload_cell_map();
  phones_[1] = Phone::kPresent;
  send_request("INVITE", 0, 4);
  phones_[1] = Phone::kAbsent;
  send_request("INVITE", 2, 4);
  EXPECT_THAT(list_phone_input(), ElementsAre("INVITE in 1"));
  EXPECT_EQ(list_core_input().back(), "430 no-flow in 2");
}

TEST_F(CellRouterTest, LooksInOtherRegionsOnlyInsideADialog) {
  start_cells();
  phones_[2] = Phone::kPresent;
  send_request("MESSAGE", 0, 0);
  send_dialog_request("BYE", 0, 0);
  EXPECT_THAT(list_core_input(), ElementsAre("430 no-flow in 0"));
  EXPECT_THAT(list_phone_input(), ElementsAre("BYE in 2"));
}

TEST_F(CellRouterTest, LooksInOtherRegionsWhileTheHomeIsDown) {
  start_cells();
  set_cell_paused(0, true);
  advance_time(40s);
  phones_[2] = Phone::kPresent;
  send_request("INVITE", 1, 0);
  EXPECT_THAT(list_phone_input(), ElementsAre("INVITE in 2"));
}

TEST_F(CellRouterTest, LetsAByeWaitForAFlowInAnyCell) {
  start_cells();
  send_from_core(0, make_request("BYE", make_route(0, ""), ";tag=2"));
  advance_time(7s);
  phones_[1] = Phone::kPresent;
  advance_time(3s);
  EXPECT_THAT(list_phone_input(), ElementsAre("BYE in 1"));
  phones_[1] = Phone::kAbsent;
  send_dialog_request("BYE", 0, 0);
  EXPECT_THAT(list_core_input(), ElementsAre("480 timeout in 0"));
}

TEST_F(CellRouterTest, ReportsThePathOfAPushedAppInAnotherCell) {
  start_cells();
  send_from_core(0, make_request("INVITE", make_route(2), {}, "Sigedge-Pushed: 1\r\n"));
  advance_time(400ms);
  wake_phone(2);
  advance_time(kLinkDelay + 10ms);
  EXPECT_THAT(list_core_input(),
              ElementsAre("100 sent in 0", "430 no-flow in 0", "100 flow-returned in 0"));
}

TEST_F(CellRouterTest, RegistersAGuestWithItsHome) {
  start_cells();
  EXPECT_TRUE(send_from_phone(1, make_request("REGISTER", ""), CellId{0}));
  EXPECT_THAT(core_input_.at(0).text,
              testing::HasSubstr("Path: <sip:" + sip::make_endpoint_token(*key_ring_, endpoint_)));
}

TEST_F(CellRouterTest, RefusesNewRequestsButNoDialogsWhileALinkIsOverloaded) {
  start_cells();
  phones_[2] = Phone::kPresent;
  link_queue_size_ = std::size_t{5} << 20;
  send_request("MESSAGE", 0, 2);
  send_dialog_request("BYE", 0, 2);
  EXPECT_THAT(list_core_input(), ElementsAre("480 overload in 0"));
  EXPECT_THAT(list_phone_input(), ElementsAre("BYE in 2"));
}

TEST_F(CellRouterTest, RefusesNewRequestsForAnOverloadedGatewayWithoutSendingThem) {
  start_cells();
  phones_[2] = Phone::kPresent;
  gateways_[4].has_unread_input = gateways_[5].has_unread_input = true;
  advance_time(10s);
  send_request("MESSAGE", 0, 2);
  EXPECT_THAT(list_core_input(), ElementsAre("480 overload in 0"));
  EXPECT_THAT(link_requests_, IsEmpty());
  send_dialog_request("BYE", 0, 2);
  gateways_[4].has_unread_input = gateways_[5].has_unread_input = false;
  advance_time(2s);
  send_request("MESSAGE", 0, 2);
  EXPECT_THAT(list_phone_input(), ElementsAre("BYE in 2", "MESSAGE in 2"));
}

TEST_F(CellRouterTest, LimitsAHeavyUserOfALinkWithABacklog) {
  start_cells();
  phones_[2] = Phone::kPresent;
  link_queue_size_ = std::size_t{1} << 20;
  const EndpointId light_user = std::exchange(endpoint_, make_endpoint_id("heavy", {}));
  for (int count = 0; count < 400; ++count)
    send_from_core(0, make_request("MESSAGE", make_route(2)));
  endpoint_ = light_user;
  send_request("MESSAGE", 0, 2);
  EXPECT_THAT(list_core_input(), testing::Contains("480 queue-full in 0"));
  EXPECT_THAT(list_phone_input(), ElementsAre("MESSAGE in 2"));
}

TEST_F(CellRouterTest, KeepsOnlyThePartnersLinksWhileIdle) {
  start_cells(12);
  const std::size_t idle_count = 2 * gateways_.size();
  EXPECT_EQ(count_links(), idle_count);
  phones_[10] = Phone::kPresent;
  send_request("INVITE", 0, 10, 1s);
  EXPECT_THAT(list_phone_input(), ElementsAre("INVITE in 10"));
  EXPECT_GT(count_links(), idle_count);
  advance_time(62s);
  EXPECT_EQ(count_links(), idle_count);
}

TEST_F(CellRouterTest, ServesOnlyListedCells) {
  start_cells(6);
  phones_[0] = Phone::kPresent;
  send_request("MESSAGE", 4, 0);
  cells_.resize(3);
  reload_cell_map();
  advance_time(3s);
  send_request("MESSAGE", 4, 0);
  EXPECT_THAT(list_phone_input(), ElementsAre("MESSAGE in 0"));
}

TEST_F(CellRouterTest, GivesEachRequestOneTrueOutcomeUnderRandomFaults) {
  start_cells(6);
  std::mt19937 generator(1);
  constexpr std::uint32_t kRequestCount = 300;
  for (std::uint32_t count = 0; count < kRequestCount; ++count) {
    // The core uses only gateway 0, which is never paused.
    if (generator() % 3 == 0) gateways_[1 + generator() % 11].is_paused = generator() % 2 == 0;
    if (generator() % 3 == 0) {
      phones_[generator() % 6] = static_cast<Phone>(generator() % 2 * (generator() % 5));
    }
    if (generator() % 20 == 0) {
      cells_[generator() % 3].weight = generator() % 2 * 100;
      reload_cell_map();
    }
    send_request(generator() % 2 == 0 ? "INVITE" : "MESSAGE", 0, generator() % 7,
                 1ms * static_cast<int>(generator() % 800));
  }
  for (Gateway& gateway : gateways_) gateway.is_paused = false;
  advance_time(70s);

  std::set<std::uint32_t> delivered_numbers;
  for (const Received& received : phone_input_) {
    delivered_numbers.insert(sip::parse_message(received.text).cseq_number);
  }
  std::set<std::uint32_t> refused_numbers;
  for (const Received& received : core_input_) {
    const sip::Message response = sip::parse_message(received.text);
    if (response.status_code == 100) continue;
    EXPECT_TRUE(refused_numbers.insert(response.cseq_number).second) << received.text;
    EXPECT_TRUE(response.find_header("Sigedge-Reason")->value == "timeout" ||
                !delivered_numbers.contains(response.cseq_number))
        << received.text;
  }
  delivered_numbers.merge(refused_numbers);
  EXPECT_EQ(delivered_numbers.size(), kRequestCount);
  EXPECT_EQ(count_links(), 2 * gateways_.size());
}

TEST(CellMessagesTest, KeepsEveryFieldOfAnUplinkMessage) {
  UplinkMessage message{
      {EndpointId{{1}}, {2, 3}, ClusterTime(4s)}, "alice", to_byte_view("BYE"), {}, ClusterTime(5s),
      *parse_socket_address("192.0.2.1:6"),       7};
  message.is_first_transmission = true;
  message.guest_home = CellId{8};
  const Bytes bytes =
      encode_cell_message(CellRequest{message.key.peer, MonotonicTime(9s), message, 10});
  EXPECT_EQ(encode_cell_message(decode_cell_message(bytes).value()), bytes);
  EXPECT_EQ(encode_hex(bytes),
            "13"
            "0000000000895440"
            "000000000000000a"
            "01000000000000000000000000000000"
            "0000000000000002"
            "0000000000000003"
            "00000000003d0900"
            "1f"
            "00000000004c4b40"
            "00000000000000000000ffffc0000201"
            "0006"
            "00000007"
            "08"
            "05616c696365"
            "425945");
  for (std::size_t size = 0; size <= bytes.size() - message.content.size(); ++size) {
    EXPECT_FALSE(decode_cell_message(ByteView(bytes).first(size))) << size;
  }
}

}  // namespace
}  // namespace sigedge::gateway
