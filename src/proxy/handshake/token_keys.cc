#include "proxy/handshake/token_keys.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <cjose/cjose.h>
#include <fmt/ranges.h>
#include <openssl/err.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/bytes.h"
#include "base/quote.h"
#include "crypto/openssl_pointer.h"
#include "net/file.h"

namespace sigedge::proxy {
namespace {

using Json = nlohmann::json;

// "none" and the HMAC algorithms would let anyone who has the public keys make a token.
constexpr auto kTokenAlgorithms = std::to_array<std::string_view>(
    {"RS256", "RS384", "RS512", "PS256", "PS384", "PS512", "ES256", "ES384", "ES512"});
constexpr std::size_t kMinRsaBitCount = 2048;
// During a rotation, a `kid` can be absent or listed twice. Each candidate costs a verification.
constexpr std::size_t kMaxCandidateKeyCount = 3;

// Returns an empty string if the member is absent or has another type.
std::string get_text_member(const Json& object, const char* name) {
  const auto member = object.find(name);
  return member != object.end() && member->is_string() ? member->get<std::string>() : "";
}

bool is_signature_key(const Json& jwk) {
  const std::string type = get_text_member(jwk, "kty");
  const std::string curve = get_text_member(jwk, "crv");
  // A copy of a value would recurse as deeply as the file nests it.
  const auto operations = jwk.find("key_ops");
  return (type == "RSA" || (type == "EC" && curve.starts_with("P-"))) &&
         (!jwk.contains("use") || jwk["use"] == "sig") &&
         (!jwk.contains("alg") ||
          std::ranges::count(kTokenAlgorithms, get_text_member(jwk, "alg")) != 0) &&
         (operations == jwk.end() ||
          std::count(operations->begin(), operations->end(), "verify") != 0);
}

// cjose asserts on some other texts, so it must get none (journal/1300-token-login.md).
bool is_base64url(absl::string_view text) {
  return !text.empty() && text.size() % 4 != 1 && std::ranges::all_of(text, [](char character) {
    return absl::ascii_isalnum(character) || character == '-' || character == '_';
  });
}

// Returns null if `jwk` is malformed.
cjose_jwk_t* import_public_key(const Json& jwk) {
  Json checked{{"kty", jwk["kty"]}, {"crv", get_text_member(jwk, "crv")}};
  for (const char* const name : jwk["kty"] == "EC" ? std::array{"x", "y"} : std::array{"n", "e"}) {
    std::string number = get_text_member(jwk, name);
    number.erase(number.find_last_not_of('=') + 1);
    if (!is_base64url(number)) return nullptr;
    checked[name] = number;
  }
  const std::string text = checked.dump();
  cjose_jwk_t* const key = cjose_jwk_import(text.data(), text.size(), nullptr);
  ERR_clear_error();
  return key;
}

// Returns null if `token` is malformed.
cjose_jws_t* import_token(const std::string& token) {
  const std::vector<absl::string_view> parts = absl::StrSplit(token, '.');
  if (parts.size() != 3 || !std::ranges::all_of(parts, is_base64url)) return nullptr;
  return cjose_jws_import(token.data(), token.size(), nullptr);
}

std::string_view get_header_parameter(cjose_header_t* header, const char* name) {
  const char* const value = cjose_header_get(header, name, nullptr);
  return value != nullptr ? value : "";
}

}  // namespace

struct TokenKeys::Key {
  [[nodiscard]] bool is_candidate(std::string_view token_algorithm,
                                  std::string_view token_key_id) const {
    return is_elliptic == token_algorithm.starts_with('E') &&
           (algorithm.empty() || algorithm == token_algorithm) &&
           (id.empty() || token_key_id.empty() || id == token_key_id);
  }

  std::string id;         // May be empty.
  std::string algorithm;  // May be empty.
  bool is_elliptic = false;
  OpensslPointer<cjose_jwk_t, cjose_jwk_release> native_key;
};

TokenKeys::TokenKeys() = default;
TokenKeys::~TokenKeys() = default;

Result<std::shared_ptr<const TokenKeys>> TokenKeys::parse(std::string_view jwks) {
  const Json document = Json::parse(jwks, nullptr, /*allow_exceptions=*/false);
  if (!document.contains("keys") || !document["keys"].is_array()) {
    return Error{"it is no JWKS, expected a JSON object with the array \"keys\""};
  }
  std::shared_ptr<TokenKeys> keys(new TokenKeys);
  for (const auto& [index, jwk] : document["keys"].items()) {
    if (!is_signature_key(jwk)) continue;
    if (jwk.contains("d")) return make_error("keys[{}] is private, expected a public key", index);
    Key key{get_text_member(jwk, "kid"), get_text_member(jwk, "alg"), jwk["kty"] == "EC"};
    key.native_key.reset(import_public_key(jwk));
    if (!key.native_key) return make_error("keys[{}] is malformed, expected a JWK", index);
    const std::size_t bit_count = cjose_jwk_get_keysize(key.native_key.get(), nullptr);
    if (!key.is_elliptic && bit_count < kMinRsaBitCount) {
      return make_error("keys[{}] has {} bits, expected at least {}", index, bit_count,
                        kMinRsaBitCount);
    }
    keys->keys_.push_back(std::move(key));
  }
  if (keys->keys_.empty()) {
    return make_error("it has no usable key, expected one for {}",
                      fmt::join(kTokenAlgorithms, ", "));
  }
  return std::shared_ptr<const TokenKeys>(std::move(keys));
}

Result<std::shared_ptr<const TokenKeys>> TokenKeys::load(const std::string& path) {
  const Result<std::string> text = net::read_text_file(path);
  if (!text) return text.error();
  auto keys = parse(*text);
  return keys ? keys : make_error("cannot load {}: {}", path, keys.error().message);
}

Result<std::string> TokenKeys::verify_signature(std::string_view token) const {
  const OpensslPointer<cjose_jws_t, cjose_jws_release> jws(import_token(std::string(token)));
  if (!jws) return Error{"token is malformed, expected a signed JWT"};
  cjose_header_t* const header = cjose_jws_get_protected(jws.get());
  const std::string_view algorithm = get_header_parameter(header, CJOSE_HDR_ALG);
  if (std::ranges::count(kTokenAlgorithms, algorithm) == 0) {
    return make_error("alg is {}, expected one of {}", quote_text(algorithm),
                      fmt::join(kTokenAlgorithms, ", "));
  }
  if (OpensslPointer<char, std::free>(cjose_header_get_raw(header, "crit", nullptr))) {
    return Error{"token has the header parameter crit, expected no extension"};
  }

  const std::string_view key_id = get_header_parameter(header, CJOSE_HDR_KID);
  std::size_t candidate_count = 0;
  for (const Key& key : keys_) {
    if (!key.is_candidate(algorithm, key_id)) continue;
    if (++candidate_count > kMaxCandidateKeyCount) break;
    const OpensslPointer<cjose_jws_t, cjose_jws_release> copy(import_token(std::string(token)));
    std::uint8_t* payload = nullptr;
    std::size_t payload_size = 0;
    if (cjose_jws_verify(copy.get(), key.native_key.get(), nullptr) &&
        cjose_jws_get_plaintext(copy.get(), &payload, &payload_size, nullptr)) {
      return std::string(to_string_view({payload, payload_size}));
    }
    ERR_clear_error();
  }
  if (candidate_count == 0 || candidate_count > kMaxCandidateKeyCount) {
    return make_error("the JWKS has {} keys for alg {} and kid {}, expected 1 to {}",
                      candidate_count == 0 ? "no" : "too many", algorithm, quote_text(key_id),
                      kMaxCandidateKeyCount);
  }
  return Error{"token has a wrong signature"};
}

}  // namespace sigedge::proxy
