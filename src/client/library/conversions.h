// What both C APIs share: conversions between their types and those of the client.
#pragma once

#include <sigedge/sigedge.h>

#include <cstdio>
#include <exception>
#include <string>
#include <tuple>
#include <vector>

#include "client/session.h"

namespace sigedge::client {

bool has_external_key(const sigedge_config& config);
// Returns `config` with the members that its version lacks set to zero.
Result<sigedge_config> validate_config(const sigedge_config* config);
std::vector<std::string> split_proxy_list(const char* proxies);
// Takes the key's PEM text, or the signing function, from `config`.
Result<std::shared_ptr<net::TlsContext>> parse_credentials(const sigedge_config& config,
                                                           const char* certificate_pem,
                                                           std::string_view authority_pem);
HandshakeOptions make_handshake_options(const sigedge_config& config,
                                        std::shared_ptr<net::TlsContext> tls_context);

Result<std::string> convert_token(const char* token);

// Returns the size.
std::size_t copy_state(ByteView state, std::uint8_t* output);
sigedge_address convert_address(const SocketAddress& address);
// The results refer to the arguments.
sigedge_event make_message_event(ByteView message);
sigedge_event convert_event(const SendCompleted& event);
sigedge_event convert_event(const HandshakeFailure& failure);
sigedge_event convert_event(const CertificateExpiring& event);
sigedge_event convert_event(const SignatureRequested& event);
sigedge_event convert_event(const TokenRequested& event);

sigedge_result convert_send_result(const Result<std::uint64_t, SendError>& result,
                                   std::uint64_t* message_id);

// Owns a sigedge_status and what it points to.
class StatusBuffer {
 public:
  void update_status(const ClientStatus& status, const std::vector<RouteStatus>& routes,
                     const ConnectionCounters& counters);
  void set_failed();
  [[nodiscard]] const sigedge_status* get_status() const { return &status_; }

 private:
  sigedge_status status_{};
  std::string proxy_text_;
  std::vector<sigedge_route> routes_;
};

// Returns whether `function`, which returns Result<>, succeeded. Otherwise describes why in
// `error`.
template <typename Function>
bool report_error(char* error, std::size_t error_size, const Function& function) try {
  const Result<> result = function();
  if (!result) std::ignore = std::snprintf(error, error_size, "%s", result.error().message.c_str());
  return static_cast<bool>(result);
} catch (const std::exception& exception) {
  std::ignore = std::snprintf(error, error_size, "%s", exception.what());
  return false;
}

}  // namespace sigedge::client
