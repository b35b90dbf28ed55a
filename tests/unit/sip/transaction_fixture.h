#pragma once

#include <gmock/gmock.h>

#include <string>
#include <utility>
#include <vector>

#include "base/time.h"
#include "sip/message/response.h"
#include "unit/sip/test_messages.h"

namespace sigedge::sip {

class TransactionTest : public testing::Test {
 protected:
  static std::string make_answer(const std::string& request, std::uint32_t status_code) {
    return copy_text(make_response(parse_message(request), {status_code, "Test"}, "callee"));
  }
  static std::string change_branch(const std::string& request, int number = 2) {
    return replace_once(request, "z9hG4bKphone", fmt::format("z9hG4bK{}", number));
  }
  static std::string change_call_id(const std::string& request, int number) {
    return replace_once(request, "call-1", fmt::format("other-call-{}", number));
  }
  std::vector<std::string> take_flow_messages() { return std::exchange(flow_messages, {}); }

  const std::string invite = make_request();
  const std::string cancel = make_request({.method = "CANCEL"});
  const std::string ack = make_request({.method = "ACK", .to = "<sip:bob@example.net>;tag=callee"});
  const std::string bye = make_request({.method = "BYE", .to = "<sip:bob@example.net>;tag=callee"});
  const std::string text_message = make_request({.method = "MESSAGE"});

  MonotonicTime now{1h};
  std::vector<std::string> flow_messages;
};

}  // namespace sigedge::sip
