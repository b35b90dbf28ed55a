// The SIP messages of simulated applications and core nodes.
#pragma once

#include "simulator/nodes/host.h"
#include "sip/message/response.h"

namespace sigedge::simulator {

inline constexpr std::string_view kGatewayDomain = "edge.test";
inline constexpr sip::Status kOkStatus = {200, "OK"};

// Returns `size` bytes that depend on `index` throughout.
std::string make_body(std::size_t index, std::size_t size);

struct RequestFields {
  std::string_view method = "MESSAGE";
  std::size_t index = 0;       // In the MessageChecker. It is the Call-ID, and in the branch.
  std::size_t copy_index = 0;  // Among the core's transmissions. It is in the Via.
  std::size_t body_size = 0;
  std::string header_lines;
};

Bytes make_request(const Host& sender, const RequestFields& fields);

// These two also apply to the responses to a request.
std::size_t get_request_index(const sip::Message& message);
std::size_t get_copy_index(const sip::Message& message);

// Returns why a gateway made `response` itself, or an empty view if it did not.
std::string_view get_local_reason(const sip::Message& response);
// Returns whether a gateway says in `response` that it has not sent the request.
bool reports_not_sent(const sip::Message& response);

}  // namespace sigedge::simulator
