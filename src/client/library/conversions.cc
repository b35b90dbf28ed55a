#include "client/library/conversions.h"

#include <absl/strings/str_split.h>

#include <cstddef>
#include <cstring>
#include <numeric>

#include "net/external_key.h"
#include "protocol/limits.h"

namespace sigedge::client {

static_assert(SIGEDGE_MAX_MESSAGE_SIZE == kMaxApplicationMessageSize);
static_assert(SIGEDGE_STATE_CONNECTED == static_cast<int>(Connectivity::kConnected));
static_assert(SIGEDGE_STATE_INTERRUPTED == static_cast<int>(Connectivity::kInterrupted));
static_assert(SIGEDGE_TRANSPORT_TCP == static_cast<int>(Transport::kTcp));

Result<sigedge_config> validate_config(const sigedge_config* config) {
  constexpr std::size_t kFirstVersionSize = offsetof(sigedge_config, sign);
  if (config->struct_size != sizeof *config && config->struct_size != kFirstVersionSize) {
    return make_error("struct_size is {}, expected {}", config->struct_size, sizeof *config);
  }
  sigedge_config copy{};
  std::memcpy(&copy, config, config->struct_size);
  if (copy.sign != nullptr && copy.key != nullptr)
    return Error{"key and sign are set, expected only one"};
  for (const auto& [name, value] : {std::pair{"proxies", copy.proxies},
                                    {"service_name", copy.service_name},
                                    {"certificate", copy.certificate},
                                    {"key", copy.sign != nullptr ? "external" : copy.key},
                                    {"authority", copy.authority},
                                    {"instance", copy.instance}}) {
    if (value == nullptr || *value == '\0') {
      return make_error("{} is not set, expected a nonempty string", name);
    }
  }
  return copy;
}

std::vector<std::string> split_proxy_list(const char* proxies) {
  return absl::StrSplit(proxies, absl::ByAnyChar(", "), absl::SkipEmpty());
}

Result<std::shared_ptr<net::TlsContext>> parse_credentials(const sigedge_config& config,
                                                           std::string_view certificate_pem,
                                                           std::string_view authority_pem) {
  if (config.sign == nullptr)
    return net::TlsContext::parse({certificate_pem, config.key, authority_pem});
  return net::create_context_with_external_key(
      {certificate_pem, {}, authority_pem},
      [sign = config.sign, sign_data = config.sign_data](ByteView digest) -> std::optional<Bytes> {
        ByteArray<SIGEDGE_MAX_SIGNATURE_SIZE> signature;
        const std::size_t size = sign(digest.data(), digest.size(), signature.data(), sign_data);
        if (size == 0 || size > signature.size()) return std::nullopt;
        return copy_bytes(ByteView(signature).first(size));
      });
}

HandshakeOptions make_handshake_options(const sigedge_config& config,
                                        std::shared_ptr<net::TlsContext> tls_context) {
  return {.tls_context = std::move(tls_context),
          .service_name = config.service_name,
          .instance = make_instance_id(config.instance)};
}

sigedge_event make_message_event(ByteView message) {
  return {.type = SIGEDGE_EVENT_MESSAGE, .message = message.data(), .message_size = message.size()};
}

sigedge_event convert_event(const SendCompleted& event) {
  return {.type = event.outcome == SendOutcome::kAcknowledged ? SIGEDGE_EVENT_SEND_ACKNOWLEDGED
                                                              : SIGEDGE_EVENT_SEND_FAILED,
          .message_id = event.message_number};
}

sigedge_event convert_event(const HandshakeFailure& failure) {
  return {.type = failure.is_credential_error ? SIGEDGE_EVENT_CREDENTIAL_ERROR
                                              : SIGEDGE_EVENT_HANDSHAKE_FAILED,
          .error = failure.message.c_str()};
}

sigedge_event convert_event(const CertificateExpiring& event) {
  return {.type = SIGEDGE_EVENT_CERTIFICATE_EXPIRING,
          .expiry_time = event.not_after.time_since_epoch() / 1s};
}

sigedge_result convert_send_result(const Result<std::uint64_t, SendError>& result,
                                   std::uint64_t* message_id) {
  if (!result) return SIGEDGE_ERROR_QUEUE_FULL;
  if (message_id != nullptr) *message_id = *result;
  return SIGEDGE_OK;
}

void StatusBuffer::update_status(const ClientStatus& status, const ConnectionCounters& counters) {
  proxy_text_ =
      status.connectivity == Connectivity::kConnected ? to_string(status.serving_address) : "";
  status_ = {.state = static_cast<sigedge_state>(status.connectivity),
             .transport = static_cast<sigedge_transport>(status.transport),
             .proxy = proxy_text_.c_str(),
             .answering_route_count = static_cast<unsigned>(status.answering_route_count),
             .handshake_count = counters.established_handshakes,
             .dropped_datagram_count =
                 std::reduce(counters.dropped_datagrams.begin(), counters.dropped_datagrams.end())};
}

void StatusBuffer::set_failed() {
  status_.state = SIGEDGE_STATE_INTERRUPTED;
  status_.proxy = "";
  status_.answering_route_count = 0;
}

}  // namespace sigedge::client
