#include "load/call.h"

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

TEST(CallTest, FailureIsExcusedOnlyDuringRecoveryOrOnTheFailedCoreNode) {
  checker::CallHistory history = run_call(deliver_copies("BYE", 0));
  history.core_nodes = 0b01;
  const auto is_excused = [&](const checker::CallFault& fault, Duration recovery_time = 3s) {
    return judge_history(history, {fault}, recovery_time).violations.empty();
  };
  EXPECT_TRUE(is_excused({7s, 0b10}));
  EXPECT_THAT(judge_history(history, {{7s}}).violations,
              ElementsAre(Key("a transaction has no final response (placed_during_recovery)")));
  EXPECT_FALSE(is_excused({6999ms, 0b10}));
  EXPECT_FALSE(is_excused({10s, 0b10}, 0s));
  for (const RunTime time : {11s, 20s}) {
    EXPECT_FALSE(is_excused({time, 0b10}));
    EXPECT_TRUE(is_excused({time, 0b01}));
  }
  EXPECT_FALSE(is_excused({6s, 0b01}));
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
