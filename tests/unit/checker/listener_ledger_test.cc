#include "checker/checks/listener_ledger.h"

#include <gmock/gmock.h>

namespace sigedge::checker {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// Phones 0 and 1 are registered at listeners 0 and 1.
class ListenerLedgerTest : public testing::Test {
 protected:
  ListenerLedgerTest() {
    for (const Role role : {Role::kProxy, Role::kGateway, Role::kListener}) {
      topology_.node_counts[role] = 2;
    }
    for (const std::uint32_t index : {0, 1}) ledger_.record_registration(index, index, -1s);
  }

  // Returns an arrival just after the request of phone 0.
  ListenerLedger::Arrival send_request(RunTime time, Direction direction) {
    return {ledger_.record_request({time, 0, 500, direction}), time + 1ms, direction, 0};
  }

  std::vector<std::string> list_violated_rules(std::vector<Fault> faults = {}) {
    ledger_.finish_run(100s, {topology_, std::move(faults)}, {}, {});
    std::vector<std::string> rules;
    for (const auto& [rule, violation] : record_.violations) rules.push_back(rule);
    return rules;
  }

  Topology topology_;
  RunRecord record_{60s};
  ListenerLedger ledger_{2, record_};
};

TEST_F(ListenerLedgerTest, RequestForAnotherPhoneIsForgery) {
  auto arrival = send_request(10s, Direction::kDownlink);
  ledger_.record_delivery(arrival, 1);
  ledger_.record_response(arrival, 200, false);
  arrival.phone_index = 1;
  ledger_.record_delivery(arrival, 1);
  EXPECT_THAT(list_violated_rules(), ElementsAre(HasSubstr("another recipient or identity")));
}

TEST_F(ListenerLedgerTest, FaultExcusesNoFalseResponse) {
  ledger_.record_response(send_request(10s, Direction::kUplink), 200, false);
  const auto arrival = send_request(10s, Direction::kDownlink);
  ledger_.record_response(arrival, 503, /*is_not_sent=*/true);
  ledger_.record_delivery(arrival, 1);
  send_request(10s, Direction::kDownlink);
  EXPECT_THAT(list_violated_rules({{{Role::kListener, 0}, FaultKind::kPause, {9s, 20s}}}),
              ElementsAre(HasSubstr("got 200, but"), HasSubstr("no final response"),
                          HasSubstr("reported as not sent")));
}

TEST_F(ListenerLedgerTest, CopyNeedsTheSameBranchAndAnotherConnection) {
  for (const Direction direction : kDirections) {
    auto arrival = send_request(10s, direction);
    ledger_.record_delivery(arrival, 1);
    arrival.time += 1s;
    ledger_.record_delivery(arrival, direction == Direction::kUplink ? 2 : 1);
    ledger_.record_response(arrival, 200, false);
  }
  EXPECT_THAT(list_violated_rules(),
              ElementsAre(HasSubstr("another branch"), HasSubstr("twice on one connection")));
}

TEST_F(ListenerLedgerTest, FaultsOfOtherNodesExcuseNoFailureOrClose) {
  ledger_.record_response(send_request(10s, Direction::kDownlink), 430, /*is_not_sent=*/true);
  ledger_.record_close(0, 20s, /*is_voluntary=*/false);
  ledger_.record_registration(0, 0, 36s);
  EXPECT_THAT(list_violated_rules({{{Role::kListener, 1}, FaultKind::kCrash, {9s}},
                                   {{Role::kGateway, 0}, FaultKind::kCrash, {9s}}}),
              ElementsAre(HasSubstr("no 200 within 5 s"), HasSubstr("lost its connection"),
                          HasSubstr("not admitted again")));
}

TEST_F(ListenerLedgerTest, CrashOfItsOwnListenerExcusesPhoneUntilItHasRegistered) {
  send_request(10s, Direction::kUplink);
  ledger_.record_close(0, 11s, /*is_voluntary=*/false);
  ledger_.record_response(send_request(12s, Direction::kDownlink), 503, /*is_not_sent=*/true);
  ledger_.record_registration(0, 1, 13s);
  EXPECT_THAT(list_violated_rules({{{Role::kListener, 0}, FaultKind::kCrash, {11s}}}), IsEmpty());
  EXPECT_EQ(record_.listener_phones->exempt_count, 2);
}

}  // namespace
}  // namespace sigedge::checker
