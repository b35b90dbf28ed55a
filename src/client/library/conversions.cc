#include "client/library/conversions.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstring>
#include <numeric>

#include "net/external_key.h"
#include "protocol/limits.h"

namespace sigedge::client {

static_assert(SIGEDGE_MAX_MESSAGE_SIZE == kMaxApplicationMessageSize);
static_assert(SIGEDGE_MAX_STATE_SIZE == kMaxSavedFlowSize);
static_assert(SIGEDGE_INSTANCE_ID_SIZE == InstanceId::kSize);
static_assert(SIGEDGE_STATE_CONNECTED == static_cast<int>(Connectivity::kConnected));
static_assert(SIGEDGE_STATE_INTERRUPTED == static_cast<int>(Connectivity::kInterrupted));
static_assert(SIGEDGE_STATE_ASLEEP == static_cast<int>(Connectivity::kAsleep));
static_assert(SIGEDGE_TRANSPORT_TCP == static_cast<int>(Transport::kTcp));

bool has_external_key(const sigedge_config& config) {
  return config.sign != nullptr || config.signs_asynchronously;
}

Result<sigedge_config> validate_config(const sigedge_config* config) {
  constexpr std::array kVersionSizes{offsetof(sigedge_config, sign),
                                     offsetof(sigedge_config, instance_id), sizeof *config};
  if (std::ranges::count(kVersionSizes, config->struct_size) == 0) {
    return make_error("struct_size is {}, expected {}", config->struct_size, sizeof *config);
  }
  sigedge_config copy{};
  std::memcpy(&copy, config, config->struct_size);
  if (copy.sign != nullptr && copy.key != nullptr)
    return Error{"key and sign are set, expected only one"};
  if (copy.signs_asynchronously && (copy.sign != nullptr || copy.key != nullptr))
    return Error{"signs_asynchronously is true and key or sign is set, expected only one"};
  if (copy.uses_token &&
      (copy.certificate != nullptr || copy.key != nullptr || has_external_key(copy)))
    return Error{"uses_token is true and a certificate or key is set, expected only one"};
  if (copy.instance != nullptr && copy.instance_id != nullptr)
    return Error{"instance and instance_id are set, expected only one"};
  for (const auto& [name, value] :
       {std::pair{"proxies", copy.proxies},
        {"service_name", copy.service_name},
        {"certificate", copy.uses_token ? "token" : copy.certificate},
        {"key", has_external_key(copy) || copy.uses_token ? "external" : copy.key},
        {"authority", copy.authority},
        {"instance", copy.instance_id != nullptr ? "binary" : copy.instance}}) {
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
                                                           const char* certificate_pem,
                                                           std::string_view authority_pem) {
  if (config.uses_token) return net::TlsContext::parse_authority(authority_pem);
  if (!has_external_key(config))
    return net::TlsContext::parse({certificate_pem, config.key, authority_pem});
  if (config.signs_asynchronously) {
    return net::create_context_with_external_key({certificate_pem, {}, authority_pem},
                                                 net::SigningTask::wait_for_signature);
  }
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
          .instance = config.instance != nullptr
                          ? make_instance_id(config.instance)
                          : InstanceId{copy_prefix<InstanceId::kSize>(
                                ByteView(config.instance_id, InstanceId::kSize))},
          .signs_asynchronously = config.signs_asynchronously,
          .tls_port = config.tls_port,
          .user = config.user != nullptr ? config.user : ""};
}

Result<std::string> convert_token(const char* token) {
  if (token == nullptr) return Error{"the application has no token"};
  return std::string(token);
}

std::size_t copy_state(ByteView state, std::uint8_t* output) {
  ByteWriter(MutableByteView(output, kMaxSavedFlowSize)).write_bytes(state);
  return state.size();
}

sigedge_address convert_address(const SocketAddress& address) {
  const ByteView ip = ByteView(address.ip.bytes).last(address.ip.is_ipv4() ? 4 : 16);
  sigedge_address converted{.is_ipv6 = !address.ip.is_ipv4(), .port = address.port};
  std::copy(ip.begin(), ip.end(), converted.ip);
  return converted;
}

sigedge_event make_message_event(ByteView message) {
  return {.type = SIGEDGE_EVENT_MESSAGE, .message = message.data(), .message_size = message.size()};
}

sigedge_event convert_event(const SendCompleted& event) {
  return {.type = event.outcome == SendOutcome::kAcknowledged ? SIGEDGE_EVENT_SEND_ACKNOWLEDGED
                                                              : SIGEDGE_EVENT_SEND_FAILED,
          .message_id = event.message_number,
          .is_refused = event.outcome == SendOutcome::kRefused};
}

sigedge_event convert_event(const HandshakeFailure& failure) {
  return {.type = failure.is_credential_error ? SIGEDGE_EVENT_CREDENTIAL_ERROR
                                              : SIGEDGE_EVENT_HANDSHAKE_FAILED,
          .error = failure.message.c_str(),
          .is_refused = failure.is_denied};
}

sigedge_event convert_event(const CertificateExpiring& event) {
  return {.type = SIGEDGE_EVENT_CERTIFICATE_EXPIRING,
          .expiry_time = event.not_after.time_since_epoch() / 1s};
}

sigedge_event convert_event(const SignatureRequested& event) {
  return {.type = SIGEDGE_EVENT_SIGNATURE_REQUESTED,
          .message = event.digest.data(),
          .message_size = event.digest.size(),
          .message_id = event.request_id};
}

sigedge_event convert_event(const TokenRequested& event) {
  return {.type = SIGEDGE_EVENT_TOKEN_REQUESTED, .is_refused = event.was_refused};
}

sigedge_result convert_send_result(const Result<std::uint64_t, SendError>& result,
                                   std::uint64_t* message_id) {
  if (!result) return SIGEDGE_ERROR_QUEUE_FULL;
  if (message_id != nullptr) *message_id = *result;
  return SIGEDGE_OK;
}

void StatusBuffer::update_status(const ClientStatus& status, const std::vector<RouteStatus>& routes,
                                 const ConnectionCounters& counters) {
  routes_.clear();
  for (const RouteStatus& route : routes)
    routes_.push_back({convert_address(route.address), route.is_answering});
  proxy_text_ =
      status.connectivity == Connectivity::kConnected ? to_string(status.serving_address) : "";
  status_ = {.state = static_cast<sigedge_state>(status.connectivity),
             .transport = static_cast<sigedge_transport>(status.transport),
             .proxy = proxy_text_.c_str(),
             .answering_route_count = static_cast<unsigned>(status.answering_route_count),
             .handshake_count = counters.established_handshakes,
             .dropped_datagram_count =
                 std::reduce(counters.dropped_datagrams.begin(), counters.dropped_datagrams.end()),
             .dropped_fragment_count = counters.dropped_fragments,
             .routes = routes_.data(),
             .route_count = routes_.size()};
}

void StatusBuffer::set_failed() {
  status_.state = SIGEDGE_STATE_INTERRUPTED;
  status_.proxy = "";
  status_.answering_route_count = 0;
  status_.route_count = 0;
}

}  // namespace sigedge::client
