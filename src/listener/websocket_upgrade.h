// The opening handshake of SIP over WebSocket (RFC 6455 section 4.2, RFC 7118 section 4.1).
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "base/result.h"

namespace sigedge::listener {

inline constexpr std::size_t kMaxUpgradeRequestSize = 16 << 10;

struct OriginPolicy {
  // If it is not empty, it alone decides.
  std::span<const std::string> allowed_origins;
  // A browser presents its certificate on behalf of any page. So by default, such a connection must
  // come from a page of the host to which it connects.
  bool has_certificate = false;
};

struct UpgradeDecision {
  std::string response;
  Result<> result;
};

// `request` is an HTTP header section, with its empty line.
UpgradeDecision answer_upgrade_request(std::string_view request, const OriginPolicy& policy);

// Whether `text` is SCHEME://HOST[:PORT], as a browser sends it.
bool is_valid_origin(std::string_view text);

}  // namespace sigedge::listener
