#include "cli/identity_aliases.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <openssl/asn1.h>

#include <algorithm>

#include "base/phone_uri.h"
#include "base/quote.h"
#include "cluster/plan/config_edits.h"
#include "net/clock.h"
#include "protocol/records/flow_record.h"
#include "protocol/records/revocations.h"
#include "sip/gateway/gateway_rules.h"

namespace sigedge::cli {
namespace {

// Escapes, parameters and a display name make an argument longer than kMaxIdentitySize.
constexpr std::size_t kMaxArgumentSize = 1024;

bool is_one_of(char character, std::string_view characters) {
  return characters.find(character) != std::string_view::npos;
}

bool is_alphanumeric_except(std::string_view text, std::string_view other_characters) {
  return std::ranges::all_of(text, [&](char character) {
    return absl::ascii_isalnum(character) || is_one_of(character, other_characters);
  });
}

bool is_telephone_number(std::string_view text) {
  const std::string uri = canonicalize_identity(fmt::format("tel:{}", text));
  const std::string number = uri.substr(0, uri.find(';')).substr(uri.find(':') + 1);
  return uri.find(";phone-context=") != std::string::npos ||
         (!number.empty() && number.find_first_not_of("+*#0123456789") == std::string::npos);
}

std::string remove_spaces(std::string text) {
  std::erase(text, ' ');
  return text;
}

// Returns what a header's value has in angle brackets, or else `text`.
std::string extract_address(const std::string& text) {
  const std::size_t start_index = text.rfind('<');
  const std::size_t end_index = text.find('>', start_index);
  if (has_phone_uri_scheme(text) || end_index == std::string::npos) return text;
  return text.substr(start_index + 1, end_index - start_index - 1);
}

// Returns how many words of `text` start with a URI scheme.
std::size_t count_uri_schemes(std::string_view text) {
  std::size_t scheme_count = 0;
  for (std::size_t index = 0; index < text.size(); ++index) {
    const bool is_word_start =
        index == 0 || !(absl::ascii_isalnum(text[index - 1]) || is_one_of(text[index - 1], "@.-"));
    if (is_word_start && has_phone_uri_scheme(text.substr(index))) ++scheme_count;
  }
  return scheme_count;
}

bool has_surrounding_delimiter(std::string_view text) {
  // The escapes are two spaces and typographic quotes.
  constexpr std::array kDelimiters = {" ",      "\"",     "'",      "`",      "<",
                                      ">",      ",",      "\u00a0", "\u2018", "\u2019",
                                      "\u201c", "\u201d", "\u3000"};
  return std::ranges::any_of(kDelimiters, [&](std::string_view delimiter) {
    return text.starts_with(delimiter) || text.ends_with(delimiter);
  });
}

// Whether `text` is UTF-8 without the invisible characters that copying from a document adds.
bool is_visible_utf8(ByteView text) {
  constexpr std::array<std::pair<unsigned long, unsigned long>, 6> kInvisibleRanges = {
      {{0x80, 0xa0},
       {0xad, 0xad},
       {0x2000, 0x200f},
       {0x2028, 0x202f},
       {0x205f, 0x206f},
       {0xfeff, 0xfeff}}};
  while (!text.empty()) {
    unsigned long code_point = 0;
    const int size = UTF8_getc(text.data(), static_cast<int>(text.size()), &code_point);
    const auto has_code_point = [&](const auto& range) {
      return range.first <= code_point && code_point <= range.second;
    };
    if (size <= 0 || std::ranges::any_of(kInvisibleRanges, has_code_point)) return false;
    text = text.subspan(size);
  }
  return true;
}

// Returns whether `text` is [USER@]HOST[:PORT], with any parameters and headers.
bool is_sip_address(std::string_view text) {
  const std::string_view user = text.substr(0, text.find('@') + 1);
  text.remove_prefix(user.size());
  const std::string_view host = text.substr(0, text.find_first_of(";?"));
  return user != "@" && user != "*@" && user.find_first_of(" \"<>") == std::string_view::npos &&
         !host.empty() && !host.ends_with('.') && !host.ends_with(':') &&
         is_alphanumeric_except(host, "-._[]:") &&
         is_alphanumeric_except(text, "-_.!~*'()%[]/:&+$;=?");
}

// Rejects the remains of copying an identity from a log or a message, which would match nothing.
bool is_single_identity(const std::string& text, const std::string& address) {
  if (address.empty() || std::ranges::any_of(text, absl::ascii_iscntrl)) return false;
  const bool is_uri = has_phone_uri_scheme(address);
  // A certificate can have a malformed URI, and this form names it.
  if (is_uri && text == "<" + address + ">" && address.find(' ') == std::string::npos) return true;
  if (has_surrounding_delimiter(address) || count_uri_schemes(text) != (is_uri ? 1 : 0))
    return false;
  const std::string bare_text = is_uri ? address.substr(address.find(':') + 1) : address;
  if (bare_text.find('@') != std::string::npos) return is_sip_address(bare_text);
  if (is_uri) return is_telephone_number(bare_text) || is_sip_address(bare_text);
  return !bare_text.starts_with('+') || is_telephone_number(remove_spaces(bare_text));
}

// Returns `address` with and without each scheme that it can have.
std::vector<std::string> list_scheme_variants(const std::string& address) {
  const bool is_uri = has_phone_uri_scheme(address);
  if (is_uri && address.find('@') != std::string::npos) return {address};
  const std::string bare_text = is_uri ? address.substr(address.find(':') + 1) : address;
  std::vector<std::string> variants = {address, bare_text};
  if (!is_uri && address.find(' ') == std::string::npos) variants.push_back("sip:" + address);
  if (const std::string number = remove_spaces(bare_text); is_telephone_number(number))
    variants.push_back("tel:" + number);
  return variants;
}

// Keeps one spelling of each of `candidates` that a certificate can have.
std::set<std::string> select_valid_aliases(const std::vector<std::string>& candidates) {
  std::set<std::string> aliases;
  std::set<std::string> canonical_identities;
  for (const std::string& candidate : candidates) {
    const std::string canonical_identity = canonicalize_identity(candidate);
    const std::string& alias = validate_identity(candidate) ? candidate : canonical_identity;
    if (validate_identity(alias) && canonicalize_identity(alias) == canonical_identity &&
        canonical_identities.insert(canonical_identity).second) {
      aliases.insert(alias);
    }
  }
  return aliases;
}

}  // namespace

Result<std::set<std::string>> read_identity_domains(const cluster::Plan& plan) {
  std::set<std::string> domains;
  for (const cluster::Node& node : plan.nodes) {
    if (node.role != cluster::Role::kGateway) continue;
    const Result<std::string> domain = cluster::read_config_string(
        plan, node, "sip.identity_domain", sip::GatewayOptions().identity_domain);
    if (!domain) return domain.error();
    domains.insert(*domain);
  }
  return domains;
}

Result<std::set<std::string>> list_identity_aliases(const cluster::Plan& plan,
                                                    const std::string& text) {
  const Result<std::set<std::string>> domains = read_identity_domains(plan);
  return domains ? list_identity_aliases(*domains, text) : domains;
}

Result<std::set<std::string>> list_identity_aliases(const std::set<std::string>& domains,
                                                    const std::string& text) {
  if (text.size() > kMaxArgumentSize) return validate_identity(text).error();
  const std::string address = extract_address(text);
  if (!is_single_identity(text, address)) {
    if (const Result<> valid = validate_identity(text); !valid) return valid.error();
    return make_error(
        "identity is {}, expected one URI, <URI> or common name without surrounding spaces, quotes "
        "or other text; give an unusual identity as <URI>",
        quote_text(text));
  }
  if (!text.ends_with('>') && !is_visible_utf8(to_byte_view(text))) {
    return make_error(
        "identity is \"{}\", expected UTF-8 without invisible characters; if the certificate has "
        "these bytes, give it as <IDENTITY>",
        absl::CHexEscape(text));
  }

  std::vector<std::string> variants = list_scheme_variants(address);
  variants.push_back(text);  // A common name can contain angle brackets.
  std::vector<std::string> candidates = variants;
  for (const std::string& domain : domains) {
    candidates.push_back(sip::make_identity_uri(address, domain));
    const std::string suffix = "@" + absl::AsciiStrToLower(domain);
    for (const std::string& variant : variants) {
      const std::string identity = canonicalize_identity(variant);
      if (identity.ends_with(suffix))
        candidates.push_back(identity.substr(0, identity.size() - suffix.size()));
    }
  }
  std::set<std::string> aliases = select_valid_aliases(candidates);
  if (aliases.empty()) return validate_identity(text).error();
  return aliases;
}

std::string describe_revocation(cluster::AdminConnection& admin,
                                const std::set<std::string>& aliases) {
  Result<> result = admin.control.read_records();
  if (result) result = admin.control.check_revocations_complete();
  if (!result) return fmt::format("may be revoked: {}", result.error().message);
  const Revocations& revocations = admin.control.get_records().get_revocations();
  std::set<std::string> serials;
  std::set<std::string> blocked_aliases;
  const auto is_revoked_at = [&](ClusterTime time) {
    return std::ranges::any_of(
        aliases, [&](const std::string& alias) { return revocations.is_revoked(alias, time); });
  };
  for (const std::string& alias : aliases) {
    if (revocations.is_blocked(alias)) blocked_aliases.insert(alias);
    for (const RevocationEntry& entry : revocations.list_entries(make_identity_digest(alias))) {
      if (!entry.serial.empty() && ClusterTime(entry.expiry_s * 1s) > net::read_wall_time())
        serials.emplace(entry.serial);
    }
  }
  if (blocked_aliases == aliases) return "is revoked";
  if (!blocked_aliases.empty())
    return fmt::format("is revoked only as {}", fmt::join(blocked_aliases, ", "));
  if (is_revoked_at(ClusterTime())) {
    // A correction of the cluster time can put a restoration in the future.
    const Result<ClusterTime> now = cluster::read_cluster_time(admin);
    if (!now) return fmt::format("may be revoked: {}", now.error().message);
    if (is_revoked_at(*now))
      return "is revoked, because its restoration is dated in the future; repeat `flow restore`";
  }
  if (serials.empty()) return "is not revoked";
  return fmt::format("has revoked certificates: {}", fmt::join(serials, ", "));
}

std::string describe_revocation(const cluster::Plan& plan, const std::set<std::string>& aliases) {
  Result<cluster::AdminConnection> admin = cluster::open_admin_connection(plan);
  return admin ? describe_revocation(*admin, aliases) : "may be revoked: " + admin.error().message;
}

std::string join_revocation_states(const cluster::Plan& plan,
                                   const std::map<CellId, std::string>& states) {
  std::map<std::string, std::vector<CellId>> cells_by_state;
  for (const auto& [cell_id, state] : states) cells_by_state[state].push_back(cell_id);
  if (cells_by_state.size() == 1) return cells_by_state.begin()->first;
  std::vector<std::string> clauses;
  for (const auto& [state, cell_ids] : cells_by_state) {
    std::vector<std::string_view> names;
    for (const CellId id : cell_ids) names.emplace_back(plan.get_cell(id).name);
    clauses.push_back(fmt::format("{} ({})", state, fmt::join(names, ", ")));
  }
  return fmt::to_string(fmt::join(clauses, ", and "));
}

}  // namespace sigedge::cli
