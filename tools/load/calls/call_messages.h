// The SIP messages of the simulated user agents.
#pragma once

#include <string>

#include "sip/message/response.h"

namespace sigedge::load {

// One party's view of a dialog, or of the request that starts one.
struct Dialog {
  std::string call_id;
  std::string local_party;   // The value of From, with a tag.
  std::string remote_party;  // The value of To.
  std::string remote_target;
  std::string device_host;  // For Via and Contact.
  std::string route_headers;

  // Takes the parties, the target and the route set from an INVITE or from its 2xx response.
  void update_from(const sip::Message& message);

  // A CANCEL and the ACK of a failure response belong to the INVITE's transaction; the ACK of a 2xx
  // response needs `is_2xx_ack`.
  [[nodiscard]] Bytes make_request(std::string_view method, std::uint32_t cseq_number,
                                   bool is_2xx_ack = false) const;
};

// A response under 300 to an INVITE has Record-Route and Contact, and a 2xx also has SDP.
Bytes make_call_response(const sip::Message& request, sip::Status status, std::string_view to_tag,
                         std::string_view device_host);

}  // namespace sigedge::load
