#include "sip/message/request_priority.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace sigedge::sip {
namespace {

using enum MessagePriority;

std::string make_phone_request(std::string_view method,
                               std::string_view uri = "sip:bob@example.net",
                               std::string_view to_parameters = {}) {
  return fmt::format(
      "{0} {1} SIP/2.0\r\nVia: SIP/2.0/UDP 192.0.2.1;branch=z9hG4bK1\r\n"
      "From: <sip:alice@example.net>;tag=1\r\nTo: <{1}>{2}\r\nCall-ID: 1\r\nCSeq: 1 {0}\r\n\r\n",
      method, uri, to_parameters);
}

TEST(RequestPriorityTest, LowersOnlyRequestsThatStartSomethingOtherThanEmergencyCall) {
  const auto get_priority = [](auto... arguments) {
    return get_message_priority(parse_message(make_phone_request(arguments...)));
  };
  EXPECT_EQ(get_priority("INVITE"), kNewCall);
  EXPECT_EQ(get_priority("INVITE", "tel:9110"), kNewCall);
  EXPECT_EQ(get_priority("REGISTER"), kNewRequest);
  EXPECT_EQ(get_priority("CANCEL"), kNormal);
  EXPECT_EQ(get_priority("INVITE", "sip:bob@example.net", ";tag=2"), kNormal);
  for (const char* uri : {"sip:112@example.net", "tel:911", "urn:service:sos.fire",
                          "sip:999@example.net", "tel:000", "tel:9-1-1", "sips:%3911@example.net",
                          "sip:112;phone-context=+44@example.net;user=phone"}) {
    EXPECT_EQ(get_priority("INVITE", uri), kNormal) << uri;
  }
}

class RefusableRequestsTest : public testing::Test {
 protected:
  RefusableRequestsTest() {
    EXPECT_EQ(select_priority("INVITE"), kNewCall);
    requests_.record_sent_request({}, 1, parse_message(make_phone_request("INVITE")));
  }

  std::optional<MessagePriority> select_priority(std::string_view method) {
    return requests_.select_priority({}, parse_message(make_phone_request(method)));
  }

  RefusableRequests requests_;
};

TEST_F(RefusableRequestsTest, AnswersRefusedRequestAndSendsNeitherItsCopyNorItsAck) {
  const Bytes response = requests_.complete_send(1, /*is_refused=*/true);
  EXPECT_EQ(parse_message(to_string_view(response)).status_code, 503);
  EXPECT_FALSE(select_priority("INVITE"));
  EXPECT_FALSE(select_priority("ACK"));
}

TEST_F(RefusableRequestsTest, DoesNotAnswerRefusedRequestThatApplicationHasRepeated) {
  EXPECT_EQ(select_priority("INVITE"), kNormal);
  EXPECT_TRUE(requests_.complete_send(1, /*is_refused=*/true).empty());
}

}  // namespace
}  // namespace sigedge::sip
