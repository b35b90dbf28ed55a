#include "load/calls/call_messages.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>

namespace sigedge::load {
namespace {

using sip::HeaderType;

// With this offer, an INVITE needs two datagrams to reach the callee, as a real one does.
constexpr std::string_view kSessionDescription =
    "v=0\r\no=- 1 1 IN IP4 192.0.2.1\r\ns=-\r\nc=IN IP4 192.0.2.1\r\nt=0 0\r\n"
    "m=audio 40000 RTP/SAVP 96 9 0 8 101\r\na=rtpmap:96 opus/48000/2\r\na=rtpmap:9 G722/8000\r\n"
    "a=rtpmap:0 PCMU/8000\r\na=rtpmap:8 PCMA/8000\r\na=rtpmap:101 telephone-event/8000\r\n"
    "a=fmtp:101 0-15\r\na=ptime:20\r\na=rtcp-mux\r\na=sendrecv\r\n";
constexpr std::string_view kEmptyBody = "Content-Length: 0\r\n\r\n";

std::string format_session_body() {
  return fmt::format("Content-Type: application/sdp\r\nContent-Length: {}\r\n\r\n{}",
                     kSessionDescription.size(), kSessionDescription);
}

std::string format_contact(std::string_view device_host) {
  return fmt::format("Contact: <sip:device@{}>\r\n", device_host);
}

}  // namespace

void Dialog::update_from(const sip::Message& message) {
  remote_party = message.get_value(message.is_request() ? HeaderType::kFrom : HeaderType::kTo);
  remote_target = sip::parse_name_address(message.get_value(HeaderType::kContact)).uri;
  auto routes = message.get_elements(HeaderType::kRecordRoute);
  if (!message.is_request()) std::ranges::reverse(routes);
  route_headers.clear();
  for (const std::string_view route : routes) route_headers += fmt::format("Route: {}\r\n", route);
}

Bytes Dialog::make_request(std::string_view method, std::uint32_t cseq_number,
                           bool is_2xx_ack) const {
  const std::size_t dialog_hash =
      std::hash<std::string>()(call_id + device_host + (is_2xx_ack ? remote_party : ""));
  std::string text = fmt::format(
      "{0} {1} SIP/2.0\r\nVia: SIP/2.0/TCP {2};branch=z9hG4bK{3:x}.{4}\r\nMax-Forwards: 70\r\n{5}"
      "From: {6}\r\nTo: {7}\r\nCall-ID: {8}\r\nCSeq: {4} {0}\r\n",
      method, remote_target, device_host, dialog_hash, cseq_number, route_headers, local_party,
      remote_party, call_id);
  if (method == "INVITE" || method == "REGISTER") text += format_contact(device_host);
  text += method == "INVITE" ? format_session_body() : kEmptyBody;
  return copy_bytes(to_byte_view(text));
}

Bytes make_call_response(const sip::Message& request, sip::Status status, std::string_view to_tag,
                         std::string_view device_host) {
  Bytes response = sip::make_response(request, status, to_tag);
  if (request.method != "INVITE" || status.code >= 300) return response;

  std::string text(to_string_view(response).substr(0, response.size() - kEmptyBody.size()));
  for (const std::string_view route : request.get_elements(HeaderType::kRecordRoute)) {
    text += fmt::format("Record-Route: {}\r\n", route);
  }
  text += format_contact(device_host);
  text += status.code >= 200 ? format_session_body() : kEmptyBody;
  return copy_bytes(to_byte_view(text));
}

}  // namespace sigedge::load
