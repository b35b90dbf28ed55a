#include "listener/websocket_upgrade.h"

#include <absl/strings/escaping.h>
#include <openssl/sha.h>

#include "base/quote.h"
#include "service/http_parser.h"
#include "sip/message/syntax.h"

namespace sigedge::listener {
namespace {

constexpr std::string_view kKeySuffix = "258EAFA5-E914-47DA-95CA-C5AB0DC85B11";
constexpr std::size_t kKeySize = 16;

// Joins repeated headers with commas (RFC 9110 section 5.3).
std::string get_header_value(const service::ParsedHttpMessage& request, std::string_view name) {
  std::string list;
  for (const auto& [header_name, value] : request.headers) {
    if (!sip::is_equal_ignoring_case(header_name, name)) continue;
    sip::append_parts(list, {list.empty() ? "" : ",", sip::trim_whitespace(value)});
  }
  return list;
}

bool has_token(const service::ParsedHttpMessage& request, std::string_view name,
               std::string_view token) {
  const std::string value = get_header_value(request, name);
  for (std::string_view list = value; !list.empty();) {
    if (sip::is_equal_ignoring_case(sip::consume_element(list), token)) return true;
  }
  return false;
}

std::optional<sip::HostPort> parse_origin_host(std::string_view origin) {
  const std::size_t scheme_size = origin.find("://");
  if (scheme_size == std::string_view::npos || !sip::is_token(origin.substr(0, scheme_size))) {
    return std::nullopt;
  }
  return sip::parse_host_port(origin.substr(scheme_size + 3));
}

// Only browsers send Origin, and only they act for a page that their user does not control.
bool is_origin_allowed(std::string_view origin, std::string_view host, const OriginPolicy& policy) {
  if (origin.empty()) return true;
  if (!policy.allowed_origins.empty()) {
    return sip::contains_ignoring_case(policy.allowed_origins, origin);
  }
  if (!policy.has_certificate) return true;
  const auto origin_host = parse_origin_host(origin);
  const auto own_host = sip::parse_host_port(host);
  return origin.starts_with("https://") && origin_host && own_host &&
         sip::is_equal_ignoring_case(origin_host->host, own_host->host);
}

UpgradeDecision refuse_upgrade(std::string_view status, Error error) {
  return {fmt::format("HTTP/1.1 {}\r\nSec-WebSocket-Version: 13\r\nConnection: close\r\n"
                      "Content-Length: 0\r\n\r\n",
                      status),
          std::move(error)};
}

std::string compute_accept_value(const std::string& key) {
  const std::string text = key + std::string(kKeySuffix);
  ByteArray<SHA_DIGEST_LENGTH> digest;
  SHA1(to_byte_view(text).data(), text.size(), digest.data());
  return absl::Base64Escape(std::string(to_string_view(digest)));
}

}  // namespace

UpgradeDecision answer_upgrade_request(std::string_view request, const OriginPolicy& policy) {
  constexpr std::string_view kBadRequest = "400 Bad Request";
  service::HttpParser parser(0);
  if (const Result<> parsed = parser.parse_input(to_byte_view(request)); !parsed) {
    return refuse_upgrade(kBadRequest, parsed.error());
  }
  const service::ParsedHttpMessage& message = parser.get_message();
  const std::string key = get_header_value(message, "Sec-WebSocket-Key");
  std::string decoded_key;
  if (!message.is_complete || !request.starts_with("GET ") ||
      !has_token(message, "Upgrade", "websocket") || !has_token(message, "Connection", "upgrade") ||
      !absl::Base64Unescape(key, &decoded_key) || decoded_key.size() != kKeySize) {
    return refuse_upgrade(kBadRequest, {"HTTP request is no WebSocket upgrade"});
  }
  if (get_header_value(message, "Sec-WebSocket-Version") != "13") {
    return refuse_upgrade("426 Upgrade Required", {"Sec-WebSocket-Version is not 13"});
  }
  if (!has_token(message, "Sec-WebSocket-Protocol", "sip")) {
    return refuse_upgrade(kBadRequest, {"Sec-WebSocket-Protocol does not list sip"});
  }
  const std::string origin = get_header_value(message, "Origin");
  if (!is_origin_allowed(origin, get_header_value(message, "Host"), policy)) {
    return refuse_upgrade(
        "403 Forbidden",
        make_error("Origin is {}, expected one of websocket.allowed_origins", quote_text(origin)));
  }
  return {
      fmt::format("HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\n"
                  "Connection: Upgrade\r\nSec-WebSocket-Accept: {}\r\n"
                  "Sec-WebSocket-Protocol: sip\r\n\r\n",
                  compute_accept_value(key))};
}

bool is_valid_origin(std::string_view text) {
  // Browsers omit a scheme's default port (RFC 6454 section 6.2).
  const bool has_default_port = (text.starts_with("https:") && text.ends_with(":443")) ||
                                (text.starts_with("http:") && text.ends_with(":80"));
  return parse_origin_host(text) && !has_default_port;
}

}  // namespace sigedge::listener
