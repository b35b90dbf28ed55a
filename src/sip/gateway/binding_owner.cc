#include "sip/gateway/binding_owner.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "base/byte_io.h"
#include "protocol/records/revocation_batch.h"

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

// With `needs_blocked_identity`, it ignores the owner's flow and certificate.
bool is_owner_revoked(const Uri& route, const Revocations& revocations,
                      bool needs_blocked_identity) {
  const auto abbreviated_owner = find_parameter(route.parameters, "owner-hash");
  std::string_view text =
      abbreviated_owner ? abbreviated_owner->value : get_parameter_value(route.parameters, "owner");
  const auto tick_count = consume_field<Duration::rep>(text);
  auto certificate_tag = consume_field<std::uint32_t>(text);
  if (!tick_count) return false;
  std::optional flow_created_at = ClusterTime(Duration(*tick_count));
  if (needs_blocked_identity) {
    flow_created_at.reset();
    certificate_tag.reset();
  }
  if (!abbreviated_owner)
    return revocations.is_revoked(unescape_uri_text(text), flow_created_at, certificate_tag);
  ByteArray<8> hash_prefix{};
  ByteWriter(hash_prefix).write_u64(consume_field<std::uint64_t>(text).value_or(0));
  return std::ranges::any_of(revocations.list_entries(hash_prefix),
                             [&](const RevocationEntry& entry) {
                               return entry.matches_flow(flow_created_at, certificate_tag);
                             });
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
  const IdentityDigest hash = make_identity_digest(owner.identity);
  path = fmt::format("<{};lr;ob;owner-hash={}.{:x}.", uri, flow, ByteReader(hash).read_u64());
  for (const char& character : identity) {
    const std::string escaped = escape_uri_text({&character, 1}, kUnescapedCharacters);
    if (path.size() + escaped.size() >= kMaxPathSize) break;
    path += escaped;
  }
  return path + '>';
}

bool is_binding_route(const Uri& route) { return find_uri_parameter(route, "ob").has_value(); }

bool has_revoked_owner(const Uri& route, const Revocations& revocations) {
  return is_owner_revoked(route, revocations, /*needs_blocked_identity=*/false);
}

bool has_blocked_owner(const Uri& route, const Revocations& revocations) {
  return is_owner_revoked(route, revocations, /*needs_blocked_identity=*/true);
}

std::string make_revoked_certificates_header(std::string_view identity,
                                             const Revocations& revocations) {
  std::string header = "Sigedge-Revoked-Certificates: 0";  // Tag 0 can be any certificate's.
  for (const RevocationEntry& entry : revocations.list_entries(make_identity_digest(identity))) {
    if (!entry.serial.empty()) header += fmt::format(",{:x}", entry.certificate_tag);
  }
  return header + "\r\n";
}

}  // namespace sigedge::sip
