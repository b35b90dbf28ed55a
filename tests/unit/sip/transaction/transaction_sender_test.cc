// Who repeats a message on a flow: each kind of message, with each outcome.

#include "sip/transaction/transaction_sender.h"

#include "unit/sip/transaction_fixture.h"

namespace sigedge::sip {
namespace {

class TransactionSenderTest : public TransactionTest, private FlowOutput {
 protected:
  // Ends each submission with `outcome` at its timeout. Returns their number.
  std::size_t count_submissions(const std::string& text, SendOutcome outcome,
                                std::optional<SendOutcome> first_outcome = {}) {
    submissions.clear();
    sender.send_message(now, {}, parse_message(text), copy_bytes(to_byte_view(text)));
    for (std::size_t index = 0; index < submissions.size(); ++index) {
      const FlowMessage message = submissions[index];
      now += message.timeout;
      const auto undelivered = sender.complete_send(
          now, message.key, index == 0 ? first_outcome.value_or(outcome) : outcome,
          message.content);
      EXPECT_EQ(undelivered.has_value(),
                index + 1 == submissions.size() && outcome != SendOutcome::kAcknowledged);
      EXPECT_TRUE(index == 0 || !message.awaits_flow);
    }
    return submissions.size();
  }

  std::vector<FlowMessage> submissions;
  TransactionSender sender{*this};

 private:
  bool send_on_flow(FlowMessage message) override {
    submissions.push_back(std::move(message));
    return true;
  }
};

TEST_F(TransactionSenderTest, ResubmitsEachKindOfMessageAsDocumented) {
  struct Row {
    std::string text;
    std::size_t count_after_timeout;
    std::size_t count_without_trunk;
    bool awaits_flow;
  };
  for (const Row& row :
       {Row{invite, 1, 1, false}, Row{text_message, 1, 1, false}, Row{bye, 3, 1, true},
        Row{cancel, 3, 3, true}, Row{ack, 3, 3, false}, Row{make_answer(invite, 180), 1, 1, false},
        Row{make_answer(invite, 200), 3, 3, true}, Row{make_answer(invite, 486), 3, 3, true},
        Row{make_answer(text_message, 200), 3, 3, true}}) {
    SCOPED_TRACE(row.text);
    EXPECT_EQ(count_submissions(row.text, SendOutcome::kAcknowledged), 1);
    EXPECT_EQ(count_submissions(row.text, SendOutcome::kTimedOut), row.count_after_timeout);
    EXPECT_EQ(count_submissions(row.text, SendOutcome::kNoTrunk), row.count_without_trunk);
    EXPECT_EQ(submissions.front().awaits_flow, row.awaits_flow);
  }
}

TEST_F(TransactionSenderTest, ByeThatMayHaveArrivedWaitsForTrunk) {
  EXPECT_EQ(count_submissions(bye, SendOutcome::kNoTrunk, SendOutcome::kTimedOut), 3);
}

}  // namespace
}  // namespace sigedge::sip
