#include "sip/binding_owner.h"

#include <fmt/format.h>

#include <charconv>

#include "base/byte_io.h"
#include "crypto/hash.h"

namespace sigedge::sip {
namespace {

constexpr std::size_t kMaxPathSize = 254;  // The limit of Kamailio 5.6's registrar.
constexpr std::string_view kUnescapedCharacters = "-_.+:";

// Removes a hexadecimal number, which may be empty, and the dot after it.
template <typename Integer>
std::optional<Integer> consume_field(std::string_view& text) {
  Integer value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value, 16);
  text = {end, text.end()};
  if (text.starts_with('.')) text.remove_prefix(1);
  return error == std::errc() ? std::optional(value) : std::nullopt;
}

std::uint64_t hash_canonical_identity(std::string_view identity) {
  const Digest digest = compute_sha256({to_byte_view(identity)});
  return ByteReader(digest).read_u64();
}

// Returns the key of `entries` that has `prefix` and `hash`. The prefix only bounds the search.
template <typename OrderedMap>
std::optional<std::string_view> find_identity(const OrderedMap& entries, std::string_view prefix,
                                              std::optional<std::uint64_t> hash) {
  for (auto entry = entries.lower_bound(prefix);
       entry != entries.end() && entry->first.starts_with(prefix); ++entry) {
    if (hash_canonical_identity(entry->first) == hash) return entry->first;
  }
  return std::nullopt;
}

// An abbreviated identity is looked up in `revocations`.
bool has_matching_owner(const Uri& route, const Revocations& revocations, const auto& predicate) {
  const auto abbreviated_owner = find_parameter(route.parameters, "owner-hash");
  std::string_view text =
      abbreviated_owner ? abbreviated_owner->value : get_parameter_value(route.parameters, "owner");
  const auto tick_count = consume_field<Duration::rep>(text);
  const auto certificate_tag = consume_field<std::uint32_t>(text);
  const auto is_match = [&](std::optional<std::string_view> identity) {
    return identity && tick_count &&
           predicate(BindingOwner{*identity, ClusterTime(Duration(*tick_count)), certificate_tag});
  };
  if (!abbreviated_owner) return is_match(unescape_uri_text(text));
  const auto hash = consume_field<std::uint64_t>(text);
  const std::string prefix = unescape_uri_text(text);
  return is_match(find_identity(revocations.revoked_until, prefix, hash)) ||
         is_match(find_identity(revocations.revoked_serials, prefix, hash));
}

}  // namespace

std::string make_path(std::string_view uri, const BindingOwner& owner) {
  if (!owner.flow_created_at) return fmt::format("<{};lr;ob>", uri);
  const std::string flow =
      fmt::format("{:x}.{}", owner.flow_created_at->time_since_epoch().count(),
                  owner.certificate_tag ? fmt::format("{:x}", *owner.certificate_tag) : "");
  std::string path = fmt::format("<{};lr;ob;owner={}.{}>", uri, flow,
                                 escape_uri_text(owner.identity, kUnescapedCharacters));
  if (path.size() <= kMaxPathSize) return path;

  const std::string identity = canonicalize_identity(owner.identity);
  path = fmt::format("<{};lr;ob;owner-hash={}.{:x}.", uri, flow, hash_canonical_identity(identity));
  for (const char& character : identity) {
    const std::string escaped = escape_uri_text({&character, 1}, kUnescapedCharacters);
    if (path.size() + escaped.size() >= kMaxPathSize) break;
    path += escaped;
  }
  return path + '>';
}

bool is_binding_route(const Uri& route) { return find_uri_parameter(route, "ob").has_value(); }

bool has_revoked_owner(const Uri& route, const Revocations& revocations) {
  return has_matching_owner(route, revocations, [&](const BindingOwner& owner) {
    return revocations.is_revoked(owner.identity, owner.flow_created_at, owner.certificate_tag);
  });
}

bool has_blocked_owner(const Uri& route, const Revocations& revocations) {
  return has_matching_owner(route, revocations, [&](const BindingOwner& owner) {
    return revocations.is_blocked(owner.identity);
  });
}

std::string make_revoked_certificates_header(std::string_view identity,
                                             const Revocations& revocations) {
  std::string header = "Sigedge-Revoked-Certificates: 0";  // Tag 0 can be any certificate's.
  const auto entry = revocations.revoked_serials.find(canonicalize_identity(identity));
  if (entry != revocations.revoked_serials.end()) {
    for (const std::string& serial : entry->second) {
      header += fmt::format(",{:x}", make_certificate_tag(serial));
    }
  }
  return header + "\r\n";
}

}  // namespace sigedge::sip
