#include "sip/phone/registration_renewer.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "sip/message/response.h"

namespace sigedge::sip {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class RegistrationRenewerTest : public testing::Test {
 protected:
  RegistrationRenewerTest() { replace_flow(); }

  void replace_flow() { renewer_.set_flow(now_, std::to_string(++flow_count_)); }

  std::string send_register(std::string_view header_lines, std::string_view user = "alice") {
    std::string text = fmt::format(
        "REGISTER sip:example.org SIP/2.0\r\n"
        "Via: SIP/2.0/UDP phone.invalid;branch=z9hG4bK{2};rport\r\n"
        "From: <sip:{0}@example.org>;tag=1\r\nTo: <sip:{0}@example.org>\r\ni: own\r\n"
        "CSeq: {2} REGISTER\r\n{1}\r\nContent-Length: 0\r\n\r\n",
        user, header_lines, ++cseq_number_);
    renewer_.record_sent_message(now_, parse_message(text));
    for (const std::string_view contact : parse_message(text).get_elements(HeaderType::kContact)) {
      if (contact != "*") query_result_ += fmt::format(", <{}>", parse_name_address(contact).uri);
    }
    return text;
  }

  // Returns whether the application gets the response.
  bool answer_request(std::string_view request, std::uint32_t status_code,
                      std::string_view header_lines = "Server: test") {
    const Bytes response = make_response(parse_message(request), {status_code, "Test"}, "2",
                                         fmt::format("{}\r\n", header_lines));
    return renewer_.receive_message(now_, parse_message(to_string_view(response)));
  }

  void register_contacts(std::string_view header_lines, std::string_view user = "alice") {
    EXPECT_TRUE(answer_request(send_register(header_lines, user), 200, header_lines));
  }

  // Answers the queries, and returns the Contacts of the renewals that are due after `delay`.
  std::vector<std::string> take_renewed_contacts(Duration delay = {}) {
    std::vector<std::string> contacts;
    for (const Duration step : {delay, Duration{}}) {
      for (const Bytes& request : renewer_.take_due_requests(now_ += step)) {
        renewal_ = to_string_view(request);
        const auto elements = parse_message(renewal_).get_elements(HeaderType::kContact);
        contacts.insert(contacts.end(), elements.begin(), elements.end());
        if (elements.empty()) {
          EXPECT_FALSE(answer_request(renewal_, 200, query_result_));
        }
      }
    }
    EXPECT_GT(renewer_.get_next_deadline(), now_);
    return contacts;
  }

  MonotonicTime now_ = MonotonicTime(1h);
  RegistrationRenewer renewer_;
  std::string renewal_;  // The latest.
  // By default it lists every Contact that was ever sent, so it prevents no renewal.
  std::string query_result_ = "Contact: <sip:other@h>";
  int flow_count_ = 0;
  int cseq_number_ = 0;
};

TEST_F(RegistrationRenewerTest, RenewalIsANewTransactionWhoseResponseIsRecognized) {
  register_contacts("Contact: <sip:a@phone.invalid>\r\nExpires: 600");
  EXPECT_THAT(take_renewed_contacts(100s), IsEmpty());
  replace_flow();
  EXPECT_THAT(take_renewed_contacts(), ElementsAre("<sip:a@phone.invalid>;expires=500"));
  const Message request = parse_message(renewal_);
  ASSERT_TRUE(request.is_valid());
  EXPECT_NE(request.get_value(HeaderType::kCallId), "own");
  EXPECT_THAT(std::string(request.top_via.parameters),
              testing::MatchesRegex(";branch=z9hG4bKsigedge.+;rport"));
  EXPECT_TRUE(renewer_.receive_message(now_, request));
  EXPECT_FALSE(answer_request(renewal_, 200));
  EXPECT_THAT(take_renewed_contacts(60s), IsEmpty());
  EXPECT_EQ(renewer_.get_next_deadline(), kNoDeadline);
}

TEST_F(RegistrationRenewerTest, RenewsNoContactThatWasRemovedOrHasExpired) {
  register_contacts("Contact: <sip:c@h>", "carol");
  register_contacts("Contact: <sip:a1@h>;expires=60;q=1, <sip:a2@h>, sip:a3@h\r\nExpires: 600");
  register_contacts("Contact: <sip:b@h>", "bob");
  send_register("Contact: <sip:a2@h>;expires=0");
  send_register("Contact: *\r\nExpires: 0", "%62ob");
  replace_flow();
  EXPECT_THAT(
      take_renewed_contacts(40s),
      ElementsAre("<sip:a1@h>;q=1;expires=20", "sip:a3@h;expires=560", "<sip:c@h>;expires=3560"));
  take_renewed_contacts(35s);
  EXPECT_THAT(take_renewed_contacts(5s),
              ElementsAre("sip:a3@h;expires=520", "<sip:c@h>;expires=3520"));
}

TEST_F(RegistrationRenewerTest, RenewsOnlyOwnContactsThatTheLatestResponseLists) {
  register_contacts("Contact: <sip:a@h>");
  register_contacts("Contact: <sip:a@h;token=old>");
  answer_request(send_register("Contact: <sip:a@h;token=new>"), 200,
                 "Contact: <sip:other@h>, <sip:%61@H:5060;token=new;x>;expires=90");
  answer_request(send_register("Contact: <sip:refused@h>"), 403);
  send_register("Contact: <sip:unanswered@h>");
  replace_flow();
  EXPECT_THAT(take_renewed_contacts(31s), IsEmpty());
  EXPECT_THAT(take_renewed_contacts(1s), ElementsAre("<sip:a@h;token=new>;expires=58"));
}

TEST_F(RegistrationRenewerTest, RenewsARegisterThatWasPendingWhenTheFlowChanged) {
  const std::string request = send_register("Contact: <sip:a@h>");
  replace_flow();
  EXPECT_THAT(take_renewed_contacts(), IsEmpty());
  answer_request(request, 200, "Contact: <sip:a@h>;expires=60");
  EXPECT_THAT(take_renewed_contacts(), ElementsAre("<sip:a@h>;expires=60"));
}

TEST_F(RegistrationRenewerTest, RepeatsUntilAResponseThatIsNoTemporaryFailure) {
  register_contacts("Contact: <sip:a@h>;expires=600");
  replace_flow();
  take_renewed_contacts();
  const std::string first_request = renewal_;
  EXPECT_THAT(take_renewed_contacts(5s), ElementsAre("<sip:a@h>;expires=600"));
  EXPECT_EQ(renewal_, first_request);
  EXPECT_THAT(take_renewed_contacts(27s), IsEmpty());
  EXPECT_THAT(take_renewed_contacts(5s), ElementsAre("<sip:a@h>;expires=563"));
  answer_request(renewal_, 503, "Retry-After: 63 (busy)");
  EXPECT_THAT(take_renewed_contacts(62s), IsEmpty());
  EXPECT_THAT(take_renewed_contacts(1s), ElementsAre("<sip:a@h>;expires=500"));
  answer_request(renewal_, 423, "Min-Expires: 550");
  EXPECT_THAT(take_renewed_contacts(20s), ElementsAre("<sip:a@h>;expires=550"));
  answer_request(renewal_, 401);
  EXPECT_THAT(take_renewed_contacts(60s), IsEmpty());
  EXPECT_EQ(renewer_.get_next_deadline(), kNoDeadline);
}

TEST_F(RegistrationRenewerTest, UndoesARenewalThatMayHaveOvertakenALogout) {
  register_contacts("Contact: <sip:a@h>");
  replace_flow();
  take_renewed_contacts();
  answer_request(send_register("Contact: <sip:a@h>;expires=0"), 200);
  EXPECT_THAT(take_renewed_contacts(5s), IsEmpty());
  answer_request(renewal_, 200, "Contact: <sip:a@h>;expires=3600");
  EXPECT_THAT(take_renewed_contacts(), ElementsAre("<sip:a@h>;expires=0"));
  answer_request(renewal_, 200);
  replace_flow();
  EXPECT_THAT(take_renewed_contacts(60s), IsEmpty());
}

TEST_F(RegistrationRenewerTest, UndoesARenewalThatMayHaveOvertakenANewContact) {
  register_contacts("Contact: <sip:old@h>");
  replace_flow();
  take_renewed_contacts();
  register_contacts("Contact: <sip:new@h>");
  answer_request(renewal_, 200, "Contact: <sip:old@h>");
  EXPECT_THAT(take_renewed_contacts(),
              ElementsAre("<sip:old@h>;expires=0", "<sip:new@h>;expires=3600"));
}

TEST_F(RegistrationRenewerTest, RecoversOnlyOwnBindingsOfAnEarlierProcess) {
  const BindingQuery query{"sip:alice@example.org",
                           [](const Uri& uri) { return uri.host_port.host == "own"; }};
  renewer_.recover_bindings(now_, query);
  query_result_ = "Contact: <sip:a@other>;expires=9, <sip:a@own>;expires=7";
  EXPECT_THAT(take_renewed_contacts(), ElementsAre("<sip:a@own>;expires=7"));
  EXPECT_THAT(std::string(parse_message(renewal_).top_via.branch), testing::StartsWith("z9hG4bK"));
  answer_request(renewal_, 200);
  renewer_.recover_bindings(now_, query);
  EXPECT_THAT(renewer_.take_due_requests(now_), IsEmpty());
}

TEST_F(RegistrationRenewerTest, RenewsNoBindingThatAnotherDeviceRemovedOrReplaced) {
  register_contacts("Contact: <sip:removed@h>, <sip:replaced@h>, <sip:kept@h>\r\nExpires: 600");
  query_result_ = "Contact: <sip:replaced@h>;expires=590, <sip:kept@H;x>;expires=501";
  replace_flow();
  EXPECT_THAT(take_renewed_contacts(100s), ElementsAre("<sip:kept@h>;expires=500"));
  answer_request(renewal_, 503);
  query_result_ = "Server: test";
  EXPECT_THAT(take_renewed_contacts(5s), IsEmpty());
  EXPECT_THAT(renewer_.take_due_requests(now_ + 60s), IsEmpty());
  EXPECT_EQ(renewer_.get_next_deadline(), kNoDeadline);
}

TEST_F(RegistrationRenewerTest, RestoresAnUnlistedBindingOnlyAfterTheLossOfItsFlow) {
  register_contacts("Contact: <sip:a@h>");
  query_result_ = "Server: test";
  renewer_.record_flow_loss();
  replace_flow();
  EXPECT_THAT(take_renewed_contacts(), ElementsAre("<sip:a@h>;expires=3600"));
  answer_request(renewal_, 200);
  replace_flow();
  EXPECT_THAT(take_renewed_contacts(), IsEmpty());
}

TEST_F(RegistrationRenewerTest, ForgetsABindingWhoseConditionalRenewalFails) {
  register_contacts("Contact: <sip:a@h>\r\nSIP-ETag: first");
  register_contacts("Contact: <sip:a@h>\r\nSIP-ETag: second");
  query_result_ = "Sigedge-Renewal: conditional";
  replace_flow();
  take_renewed_contacts();
  EXPECT_THAT(renewal_, testing::HasSubstr("\r\nSIP-If-Match: second\r\n"));
  answer_request(renewal_, 412);
  renewer_.record_flow_loss();
  replace_flow();
  EXPECT_THAT(take_renewed_contacts(), IsEmpty());
}

TEST_F(RegistrationRenewerTest, ForgetsAnUnlistedBindingIfTheRegistrarWouldIgnoreTheCondition) {
  register_contacts("Contact: <sip:a@h>\r\nSIP-ETag: first");
  query_result_ = "Server: test";
  replace_flow();
  EXPECT_THAT(take_renewed_contacts(), IsEmpty());
}

TEST_F(RegistrationRenewerTest, RegisterIsSupersededOnceLaterOnesNameAllItsContacts) {
  const auto is_superseded = [this](std::string_view request) {
    return renewer_.is_superseded_request(parse_message(request));
  };
  const std::string query = send_register("Expires: 1");
  const std::string wildcard = send_register("Contact: *\r\nExpires: 0");
  send_register("Contact: <sip:a@h>;expires=0");
  EXPECT_FALSE(is_superseded(wildcard));
  const std::string refresh = send_register("Contact: <sip:a@h>, <sip:b@h>");
  EXPECT_TRUE(is_superseded(wildcard));
  const std::string logout = send_register("Contact: <sip:a@h>;expires=0");
  send_register("Contact: <sip:b@h>;reg-id=2");
  EXPECT_FALSE(is_superseded(refresh));
  send_register("Contact: <sip:b@h>");
  EXPECT_TRUE(is_superseded(refresh));
  EXPECT_FALSE(is_superseded(logout));
  EXPECT_FALSE(is_superseded(query));
}

TEST_F(RegistrationRenewerTest, IgnoresTheLifetimesOfOtherDevicesWithAnEqualContact) {
  answer_request(send_register("Contact: <sip:a@h>;expires=600"), 200,
                 "Contact: <sip:a@h>;expires=3000, <sip:a@h>;expires=599, <sip:a@h>;expires=60");
  replace_flow();
  EXPECT_THAT(take_renewed_contacts(), ElementsAre("<sip:a@h>;expires=599"));
}

TEST_F(RegistrationRenewerTest, OverlappingRegistersAreConfirmedInEitherOrder) {
  for (const bool is_reversed : {false, true}) {
    std::vector<std::pair<std::string, std::string>> exchanges{
        {send_register("Contact: <sip:a@h>, <sip:x@h>"), "Contact: <sip:a@h>, <sip:x@h>"},
        {send_register("Contact: <sip:x@h>;expires=0"), "Contact: <sip:a@h>"},
        {send_register("Contact: <sip:b@h>"), "Contact: <sip:a@h>, <sip:b@h>"}};
    if (is_reversed) std::ranges::reverse(exchanges);
    for (const auto& [request, listing] : exchanges) answer_request(request, 200, listing);
    replace_flow();
    EXPECT_THAT(take_renewed_contacts(),
                ElementsAre("<sip:a@h>;expires=3600", "<sip:b@h>;expires=3600"));
    renewer_ = {};
    replace_flow();
  }
}

}  // namespace
}  // namespace sigedge::sip
