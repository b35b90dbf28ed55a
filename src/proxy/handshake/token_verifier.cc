#include "proxy/handshake/token_verifier.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/phone_uri.h"
#include "base/quote.h"

namespace sigedge::proxy {
namespace {

using Json = nlohmann::json;

// The issuer's clock may be ahead by this much.
constexpr Duration kMaxIssuerClockSkew = 60s;
// A later `iat` cannot show that its token follows a restoration.
constexpr Duration kMaxIssueTimeSkew = 5s;

// Returns null if the claim is absent.
const Json& get_claim(const Json& claims, const std::string& name) {
  static const Json kAbsent;
  const auto claim = claims.find(name);
  return claim != claims.end() ? *claim : kAbsent;
}

std::string describe_claim(const Json& claim) {
  if (claim.is_string()) return quote_text(claim.get<std::string>());
  return claim.is_null() ? "absent" : fmt::format("of type {}", claim.type_name());
}

std::optional<ClusterTime> convert_time_claim(const Json& claim) {
  constexpr double kMaxSeconds = 1e12;
  if (!claim.is_number()) return std::nullopt;
  const double seconds = std::clamp(claim.get<double>(), 0.0, kMaxSeconds);
  return ClusterTime(std::chrono::seconds(static_cast<std::int64_t>(seconds)));
}

bool consists_of(std::string_view text, std::string_view punctuation) {
  return !text.empty() && std::ranges::all_of(text, [&](char character) {
    return absl::ascii_isalnum(character) || punctuation.find(character) != std::string_view::npos;
  });
}

// Users often choose their names, and a SIP core ignores a URI's escapes, password and parameters.
// With those, one user could be another.
Result<> check_identity(const TokenOptions& options, std::string_view identity) {
  const bool is_uri = has_phone_uri_scheme(identity);
  if (!is_uri && options.identity_claim.empty()) return Error{"a SIP URI"};
  const std::string_view address = is_uri ? identity.substr(identity.find(':') + 1) : identity;
  const std::size_t at_index = address.find('@');
  const bool has_host = at_index != std::string_view::npos;
  const std::string host(has_host ? address.substr(at_index + 1) : "");
  if (!consists_of(address.substr(0, at_index), "-_.!~*'()+|=") ||
      (has_host && !consists_of(host, "-."))) {
    return Error{"USER or USER@HOST, in ASCII and without escapes or parameters"};
  }
  const auto is_host = [&](const std::string& domain) {
    return absl::EqualsIgnoreCase(domain, host);
  };
  if (!options.domains.empty() && std::ranges::none_of(options.domains, is_host)) {
    return Error{"a host in token.domains"};
  }
  return {};
}

}  // namespace

void TokenVerifier::set_keys(std::shared_ptr<const TokenKeys> keys) {
  const std::lock_guard lock(mutex_);
  keys_ = std::move(keys);
}

std::shared_ptr<const TokenKeys> TokenVerifier::get_keys() const {
  const std::lock_guard lock(mutex_);
  return keys_;
}

Result<VerifiedToken, TokenError> TokenVerifier::verify_token(std::string_view token,
                                                              ClusterTime now) const {
  const Result<std::string> payload = get_keys()->verify_signature(token);
  if (!payload) return TokenError{FlowDenial::kInvalidToken, payload.error().message};
  const Json claims = Json::parse(*payload, nullptr, /*allow_exceptions=*/false);
  const auto reject_claim = [&](const std::string& name, std::string_view expected,
                                FlowDenial denial = FlowDenial::kInvalidToken) {
    return TokenError{denial, fmt::format("{} is {}, expected {}", name,
                                          describe_claim(get_claim(claims, name)), expected)};
  };

  if (get_claim(claims, "iss") != options_.issuer)
    return reject_claim("iss", quote_text(options_.issuer));
  const Json& audiences = get_claim(claims, "aud");
  if (audiences.is_object() ||
      std::count(audiences.begin(), audiences.end(), options_.audience) == 0) {
    return reject_claim("aud", quote_text(options_.audience));
  }
  const std::optional<ClusterTime> expires_at = convert_time_claim(get_claim(claims, "exp"));
  if (!expires_at) return reject_claim("exp", "a number");
  if (*expires_at <= now) {
    return TokenError{FlowDenial::kExpiredToken,
                      fmt::format("token expired {} s ago", (now - *expires_at) / 1s)};
  }
  if (claims.contains("nbf") &&
      convert_time_claim(claims["nbf"]).value_or(ClusterTime::max()) > now + kMaxIssuerClockSkew) {
    return reject_claim("nbf", "a time in the past");
  }

  // Its holder must also prove a key, which a handshake cannot check (RFC 8705, RFC 9449).
  if (claims.contains("cnf")) return reject_claim("cnf", "a bearer token");

  const std::string name = options_.identity_claim.empty() ? "sub" : options_.identity_claim;
  const Json& identity = get_claim(claims, name);
  const Result<> checked = identity.is_string()
                               ? check_identity(options_, identity.get<std::string>())
                               : Error{"a string"};
  if (!checked) return reject_claim(name, checked.error().message, FlowDenial::kInvalidIdentity);
  // Anyone can enter another's address with some issuers (OpenID Connect Core, section 5.1).
  if (const std::string flag = name + "_verified";
      claims.contains(flag) && claims[flag] != true && claims[flag] != "true") {
    return TokenError{FlowDenial::kInvalidIdentity, fmt::format("{} is not true", flag)};
  }

  const ClusterTime issued_at =
      convert_time_claim(get_claim(claims, "iat")).value_or(ClusterTime::max());
  return VerifiedToken{identity.get<std::string>(),
                       issued_at <= now + kMaxIssueTimeSkew ? issued_at + 1s : ClusterTime()};
}

}  // namespace sigedge::proxy
