#include "sip/binding_owner.h"

#include <fmt/format.h>

#include <charconv>

namespace sigedge::sip {
namespace {

constexpr std::size_t kMaxPathSize = 255;  // Kamailio's limit for a branch.

// Removes a hexadecimal number, which may be empty, and the dot after it.
template <typename Integer>
std::optional<Integer> consume_field(std::string_view& text) {
  Integer value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value, 16);
  text = {end, text.end()};
  if (text.starts_with('.')) text.remove_prefix(1);
  return error == std::errc() ? std::optional(value) : std::nullopt;
}

}  // namespace

std::string make_path(std::string_view uri, const BindingOwner& owner) {
  if (owner.flow_created_at) {
    std::string path = fmt::format(
        "<{};lr;ob;owner={:x}.{}.{}>", uri, owner.flow_created_at->time_since_epoch().count(),
        owner.certificate_tag ? fmt::format("{:x}", *owner.certificate_tag) : "",
        escape_uri_text(owner.identity, "-_.+:"));
    if (path.size() <= kMaxPathSize) return path;
  }
  return fmt::format("<{};lr;ob>", uri);
}

bool is_binding_route(const Uri& route) { return find_uri_parameter(route, "ob").has_value(); }

bool has_revoked_owner(const Uri& route, const Revocations& revocations) {
  std::string_view text = get_parameter_value(route.parameters, "owner");
  const auto tick_count = consume_field<Duration::rep>(text);
  const auto certificate_tag = consume_field<std::uint32_t>(text);
  return tick_count && revocations.is_revoked(unescape_uri_text(text),
                                              ClusterTime(Duration(*tick_count)), certificate_tag);
}

}  // namespace sigedge::sip
