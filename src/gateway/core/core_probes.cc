#include "gateway/core/core_probes.h"

#include <absl/strings/numbers.h>

#include <algorithm>

#include "sip/gateway/binding_owner.h"

namespace sigedge::gateway {

CoreProbes::CoreProbes(const sip::GatewayOptions& options, std::uint64_t secret,
                       std::uint16_t sip_port, const GatewayWorkerId& worker)
    : options_(options),
      call_id_prefix_(fmt::format("{:016x}.", secret)),
      worker_description_(fmt::format("port={};index={};count={}", sip_port, worker.worker_index,
                                      worker.worker_count)) {}

Bytes CoreProbes::make_probe(const SocketAddress& node, std::uint64_t probe_id,
                             std::optional<MonotonicTime> sent_at,
                             std::optional<bool> is_preferred) const {
  return copy_bytes(to_byte_view(
      fmt::format("OPTIONS sip:{0}{1} SIP/2.0\r\n"
                  "Via: SIP/2.0/{2} {3};branch=z9hG4bK{4:016x};rport\r\n"
                  "Max-Forwards: 70\r\n"
                  "From: <sip:sigedge-probe@{3}>;tag={4:x}\r\n"
                  "To: <sip:{0}>\r\n"
                  "Call-ID: {5}{4:x}.{7}@{0}\r\n"
                  "CSeq: 1 OPTIONS\r\n"
                  "Sigedge-Worker: {6}{8}\r\n"
                  "Content-Length: 0\r\n\r\n",
                  to_string(node), sip::get_transport_parameter(options_.get_named_transport()),
                  sip::get_transport_name(options_.get_named_transport()),
                  options_.advertised_address, probe_id, call_id_prefix_, worker_description_,
                  sent_at ? std::to_string(sent_at->time_since_epoch().count()) : "",
                  is_preferred ? fmt::format(";preferred={:d}", *is_preferred) : "")));
}

std::optional<ProbeResponse> CoreProbes::parse_response(std::string_view text) const {
  const sip::Message response = sip::parse_message(text);
  const std::string_view call_id = response.get_value(sip::HeaderType::kCallId);
  if (response.status_code == 0 || !call_id.starts_with(call_id_prefix_)) return std::nullopt;
  const auto node = parse_socket_address(call_id.substr(call_id.find('@') + 1));
  if (!node) return std::nullopt;
  const sip::Header* reason = response.find_header("Sigedge-Reason");
  ProbeResponse result{*node, response.status_code,
                       reason != nullptr && reason->value == "stopping",
                       std::ranges::count(response.get_tokens(sip::HeaderType::kSupported),
                                          sip::kOwnerUpdateOption) > 0};
  const std::string_view local_id = call_id.substr(0, call_id.find('@'));
  if (Duration::rep count = 0;
      absl::SimpleAtoi(std::string(local_id.substr(local_id.rfind('.') + 1)), &count)) {
    result.sent_at = MonotonicTime(Duration(count));
  }
  return result;
}

}  // namespace sigedge::gateway
