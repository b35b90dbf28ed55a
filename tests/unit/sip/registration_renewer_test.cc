#include "sip/registration_renewer.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "sip/response.h"

namespace sigedge::sip {
namespace {

class RegistrationRenewerTest : public testing::Test {
 protected:
  void send_register(std::string_view user, std::string_view header_lines) {
    const std::string text = fmt::format(
        "REGISTER sip:example.org SIP/2.0\r\nVia: SIP/2.0/UDP "
        "phone.invalid;branch=z9hG4bK1;rport\r\n"
        "From: <sip:{0}@example.org>;tag=1\r\nTo: <sip:{0}@example.org>\r\ni: own\r\n"
        "CSeq: 7 REGISTER\r\n{1}\r\nContent-Length: 0\r\n\r\n",
        user, header_lines);
    renewer_.record_sent_message(now_ += 1s, parse_message(text));
  }

  std::vector<std::string> list_renewed_contacts() {
    std::vector<std::string> contacts;
    for (const Bytes& request : renewer_.make_renewals(now_, "1")) {
      contacts.emplace_back(parse_message(to_string_view(request)).get_value(HeaderType::kContact));
    }
    return contacts;
  }

  MonotonicTime now_;
  RegistrationRenewer renewer_;
};

TEST_F(RegistrationRenewerTest, RenewalIsANewTransactionWhoseResponseIsRecognized) {
  send_register("alice", "Contact: <sip:a@phone.invalid>\r\nExpires: 600");
  const Bytes text = renewer_.make_renewals(now_, "1").at(0);
  const Message request = parse_message(to_string_view(text));
  ASSERT_TRUE(request.is_valid());
  EXPECT_NE(request.get_value(HeaderType::kCallId), "own");
  EXPECT_THAT(std::string(request.top_via.parameters),
              testing::MatchesRegex(";branch=z9hG4bK1.+;rport"));
  EXPECT_EQ(request.find_header("Expires")->value, "600");
  const Bytes response = make_response(request, {200, "OK"}, "2");
  EXPECT_TRUE(RegistrationRenewer::is_renewal_response(parse_message(to_string_view(response))));
  EXPECT_FALSE(RegistrationRenewer::is_renewal_response(request));
}

TEST_F(RegistrationRenewerTest, RenewsNoContactThatWasRemovedOrHasExpired) {
  send_register("carol", "Contact: <sip:c@h>");
  send_register("alice", "Contact: <sip:a1@h>;expires=60, <sip:a2@h>, <sip:a3@h>\r\nExpires: 600");
  send_register("bob", "Contact: <sip:b@h>");
  send_register("alice", "Contact: <sip:a2@h>;expires=0");
  send_register("bob", "Contact: *\r\nExpires: 0");
  EXPECT_THAT(list_renewed_contacts(),
              testing::ElementsAre("<sip:c@h>", "<sip:a1@h>;expires=60", "<sip:a3@h>"));
  now_ += 60s;
  EXPECT_THAT(list_renewed_contacts(), testing::ElementsAre("<sip:c@h>", "<sip:a3@h>"));
}

}  // namespace
}  // namespace sigedge::sip
