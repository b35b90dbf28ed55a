#include "load/calls/call.h"

#include <gmock/gmock.h>

#include <functional>

namespace sigedge::load {
namespace {

using checker::kNever;
using checker::RunTime;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Key;

// Returns how many copies of the message arrive.
using CallNetwork = std::function<int(const sip::Message&)>;

CallNetwork deliver_copies(std::string_view method, int copy_count) {
  return [=](const sip::Message& message) { return message.method == method ? copy_count : 1; };
}

// The call is placed at 10 s, rings for 2 s and lasts 20 s.
checker::CallHistory run_call(const CallNetwork& network, bool is_cancelled = false) {
  std::vector<CallMessage> output;
  RunTime now = 10s;
  Call call({.identities = {{"sip:a@load.test", "sip:b@load.test"}},
             .device_hosts = {{"a.invalid", "b.invalid"}},
             .ring_time = 2s,
             .talk_time = 20s,
             .is_cancelled = is_cancelled,
             .reinvite_sender = Party::kCallee},
            {.call_id = "1", .placed_at = now}, output);
  while (true) {
    for (const CallMessage& sent : std::exchange(output, {})) {
      const sip::Message message = sip::parse_message(to_string_view(sent.content));
      EXPECT_EQ(message.syntax_error, "");
      for (int count = network(message); count > 0; --count) {
        call.handle_message(now, sent.sender == Party::kCaller ? Party::kCallee : Party::kCaller,
                            message);
      }
    }
    if (!output.empty()) continue;
    now = call.get_next_deadline();
    if (now == kNever) return call.get_history();
    call.handle_timeout(now);
  }
}

checker::RunRecord judge_history(const checker::CallHistory& history,
                                 const std::vector<checker::CallFault>& faults = {},
                                 Duration recovery_time = 3s) {
  checker::RunRecord record(60s);
  judge_call(history, faults, {recovery_time, /*max_ring_delay=*/1s}, record);
  return record;
}

TEST(CallTest, AnsweredAndCancelledCallsPass) {
  const checker::CallHistory history = run_call(deliver_copies("BYE", 1));
  EXPECT_EQ(history.final_response_at, 12s);
  EXPECT_EQ(history.ended_at, 32s);
  EXPECT_THAT(judge_history(history).violations, IsEmpty());
  EXPECT_THAT(judge_history(run_call(deliver_copies("BYE", 0), true)).violations, IsEmpty());
}

TEST(CallTest, CallFailsUnlessEachRequestArrives) {
  for (const std::string_view method : {"INVITE", "ACK", "BYE"}) {
    auto record = judge_history(run_call(deliver_copies(method, 0)));
    EXPECT_EQ(record.calls_by_group["other"].failed_count, 1) << method;
  }
  const checker::CallHistory history = run_call([](const sip::Message& message) {
    return message.method == "INVITE" && !sip::get_to_tag(message).empty() ? 0 : 1;
  });
  EXPECT_EQ(history.unanswered_request, "the callee's INVITE 1 got no final response");
}

TEST(CallTest, LostCancelLeavesTheCalleeRinging) {
  auto record = judge_history(run_call(deliver_copies("CANCEL", 0), true));
  EXPECT_EQ(record.calls_by_group["other"].left_ringing_count, 1);
  EXPECT_TRUE(record.violations.contains("a phone was left ringing (other)"));
}

TEST(CallTest, NoFaultExcusesASecondExecution) {
  EXPECT_THAT(judge_history(run_call(deliver_copies("BYE", 2)), {{9s}}).violations,
              ElementsAre(Key("a request was executed twice (placed_during_recovery)")));
}

bool is_excused(checker::CallHistory history, const checker::CallFault& fault,
                Duration recovery_time = 3s) {
  history.core_nodes = history.rang_at == kNever ? 0 : 0b01;
  return judge_history(history, {fault}, recovery_time).violations.empty();
}

TEST(CallTest, LostInviteIsExcusedOnlyDuringRecovery) {
  const checker::CallHistory history = run_call(deliver_copies("INVITE", 0));
  EXPECT_TRUE(is_excused(history, {7s, 0b10}));
  EXPECT_THAT(judge_history(history, {{7s}}).violations,
              ElementsAre(Key("a transaction has no final response (placed_during_recovery)")));
  EXPECT_FALSE(is_excused(history, {6999ms, 0b10}));
  EXPECT_FALSE(is_excused(history, {10s, 0b10}, 0s));
  EXPECT_TRUE(is_excused(history, {15s, 0b10}));
  EXPECT_FALSE(is_excused(history, {15001ms, 0b10}));
}

TEST(CallTest, FailedCoreNodeExcusesOnlyTheTransactionInProgress) {
  const checker::CallHistory lost_bye = run_call(deliver_copies("BYE", 0));
  EXPECT_TRUE(is_excused(lost_bye, {32s, 0b01}));
  EXPECT_FALSE(is_excused(lost_bye, {32s, 0b10}));
  for (const RunTime time : {7s, 11s, 20s, 38s}) EXPECT_FALSE(is_excused(lost_bye, {time, 0b01}));

  checker::CallHistory lost_cancel = run_call(deliver_copies("CANCEL", 0), true);
  EXPECT_FALSE(is_excused(lost_cancel, {11s, 0b01}));
  lost_cancel.is_callee_ringing = false;
  EXPECT_TRUE(is_excused(lost_cancel, {11s, 0b01}));
  EXPECT_FALSE(is_excused(lost_cancel, {11s, 0b10}));
  EXPECT_FALSE(is_excused(lost_cancel, {6s, 0b01}));
}

TEST(CallTest, FaultInAnotherCellExcusesOnlyCallsOnItsCoreNodes) {
  checker::CallHistory lost_invite = run_call(deliver_copies("INVITE", 0));
  checker::CallHistory lost_bye = run_call(deliver_copies("BYE", 0));
  lost_invite.cells = lost_bye.cells = 0b011;
  EXPECT_TRUE(is_excused(lost_invite, {.time = 9s, .failed_core_nodes = 0b10, .cells = 0b010}));
  EXPECT_FALSE(is_excused(lost_invite, {.time = 9s, .failed_core_nodes = 0b10, .cells = 0b100}));
  EXPECT_TRUE(is_excused(lost_bye, {.time = 32s, .failed_core_nodes = 0b01, .cells = 0b100}));
}

TEST(CallTest, LostCellExcusesOnlyRequestsToAPhoneWithoutARoute) {
  checker::CallHistory lost_bye = run_call(deliver_copies("BYE", 0));
  lost_bye.failure = std::exchange(lost_bye.unanswered_request, "");
  const auto has_violation = [&](std::vector<checker::Interval> caller,
                                 std::vector<checker::Interval> callee) {
    lost_bye.cell_outages = {std::move(caller), std::move(callee)};
    return !judge_history(lost_bye).violations.empty();
  };
  EXPECT_FALSE(has_violation({}, {{30s, 33s}}));
  EXPECT_TRUE(has_violation({{30s, 33s}}, {}));
  EXPECT_TRUE(has_violation({}, {{20s, 31s}}));
}

TEST(CallTest, CallerOfLostCellHas5sToReachThePartner) {
  checker::CallHistory history = run_call(deliver_copies("BYE", 1));
  history.cell_outages.front() = {{5s, 20s}};
  history.rang_at += 6s;
  EXPECT_THAT(judge_history(history).violations, IsEmpty());
  history.rang_at += 1ms;
  EXPECT_THAT(judge_history(history).violations, testing::SizeIs(1));
}

TEST(CallTest, BriefPauseExcusesOnlyItsOwnDelay) {
  checker::CallHistory history = run_call(deliver_copies("BYE", 1));
  history.rang_at += 1400ms;
  history.stalled_time = 300ms;
  EXPECT_THAT(judge_history(history).violations,
              ElementsAre(Key("a call's added delay until ringing is over 1000 ms")));
  history.stalled_time = 500ms;
  EXPECT_THAT(judge_history(history).violations, IsEmpty());
}

TEST(CallTest, LinkOutageExcusesOnlyTheTransactionThatItInterrupts) {
  checker::CallHistory history = run_call([](const sip::Message& message) {
    return message.method == "ACK" && sip::get_to_tag(message) == "caller" ? 0 : 1;
  });
  history.link_outages = {{31s, 33s}};
  EXPECT_THAT(judge_history(history).violations, IsEmpty());
  history.link_outages = {{11s, 15s}};
  EXPECT_THAT(judge_history(history).violations, ElementsAre(Key("a call failed (other)")));
}

TEST(CallTest, InviteMayReachTwoCoreNodesOnlyDuringRecoveryFromChangeOfCoreNode) {
  checker::CallHistory history = run_call(deliver_copies("BYE", 1));
  history.first_core_nodes = 0b11;
  EXPECT_TRUE(is_excused(history, {.time = 9s, .may_change_core_nodes = true}));
  EXPECT_THAT(judge_history(history, {{.time = 6s, .may_change_core_nodes = true}}).violations,
              ElementsAre(Key("a request was executed twice (other)")));
  history.is_placed_in_overload = true;
  EXPECT_FALSE(is_excused(history, {9s}));
  history.link_outages = {{10s, 11s}};
  EXPECT_FALSE(is_excused(history, {9s}));
}

TEST(CallTest, OverloadExcusesOnlyFailureOfInitialInvite) {
  for (const bool is_established : {false, true}) {
    checker::CallHistory history = run_call(deliver_copies("BYE", is_established ? 0 : 1));
    history.failure = "503";
    history.is_placed_in_overload = true;
    EXPECT_EQ(judge_history(history).violations.contains("a call failed (placed_in_overload)"),
              is_established);
  }
}

TEST(CallTest, NoFaultExcusesNotSentResponseToDeliveredRequest) {
  std::vector<CallMessage> output;
  Call call({.identities = {{"sip:a@load.test", "sip:b@load.test"}},
             .device_hosts = {{"a.invalid", "b.invalid"}}},
            {.call_id = "1", .placed_at = 10s}, output);
  const Bytes invite_text = output.at(0).content;
  const sip::Message invite = sip::parse_message(to_string_view(invite_text));
  call.handle_message(10s, Party::kCallee, invite);
  std::string response(
      to_string_view(sip::make_response(invite, {503, "Service Unavailable"}, "gateway")));
  response.insert(response.find("Content-Length"), "Sigedge-Reason: no-core\r\n");
  call.handle_message(11s, Party::kCaller, sip::parse_message(response));
  EXPECT_THAT(judge_history(call.get_history(), {{9s, 0b01}}).violations,
              ElementsAre(Key(testing::StartsWith("P5")),
                          Key(testing::StartsWith("a phone was left ringing"))));
}

TEST(CallTest, DelaysUntilRingingAndVoicemailAreBounded) {
  EXPECT_THAT(judge_history({.rang_at = 1001ms}).violations,
              ElementsAre(Key("a call's added delay until ringing is over 1000 ms")));
  checker::CallHistory history{.callee_state = checker::CalleeState::kClosed,
                               .caller_delay = 50ms,
                               .final_response_at = 600ms,
                               .has_reached_voicemail = true};
  EXPECT_THAT(judge_history(history).violations, IsEmpty());
  history.final_response_at = 601ms;
  EXPECT_THAT(judge_history(history).violations,
              ElementsAre(Key("a call's delay until voicemail is over 500 ms")));
  EXPECT_THAT(judge_history(history, {{0s}}).violations, IsEmpty());
  history.callee_state = checker::CalleeState::kOnline;
  EXPECT_THAT(judge_history(history).violations, ElementsAre(Key("a call failed (other)")));
}

}  // namespace
}  // namespace sigedge::load
