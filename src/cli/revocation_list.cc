#include "cli/revocation_list.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <absl/time/time.h>

#include <algorithm>

#include "base/phone_uri.h"
#include "base/quote.h"
#include "cli/identity_aliases.h"
#include "net/file.h"

namespace sigedge::cli {
namespace {

constexpr std::size_t kMaxFileSize = std::size_t{512} << 20;

Result<ClusterTime> parse_expiry(const std::string& text) {
  absl::Time time;
  if (absl::ParseTime("%Y-%m-%d", text, &time, nullptr)) {
    time += absl::Hours(24);
  } else if (!absl::ParseTime(absl::RFC3339_full, text, &time, nullptr)) {
    time = absl::InfinitePast();
  }
  if (time >= absl::UnixEpoch()) return ClusterTime(Duration(absl::ToUnixMicros(time)));
  return make_error("expiry is {}, expected a date such as 2027-03-31 or 2027-03-31T12:00:00Z",
                    quote_text(text));
}

Result<> add_changes(const std::set<std::string>& domains, const RevocationArguments& target,
                     RevocationList& list) {
  const Result<std::string> serial =
      target.serial ? net::parse_serial_number(*target.serial) : std::string();
  if (!serial) return serial.error();
  if (target.expiry && !target.serial) return Error{"an expiry needs a serial number"};
  const Result<ClusterTime> expiry =
      target.expiry ? parse_expiry(*target.expiry) : ClusterTime::max();
  if (!expiry) return expiry.error();
  const Result<std::set<std::string>> aliases = list_identity_aliases(domains, target.target);
  if (!aliases) return aliases.error();
  for (const std::string& alias : *aliases)
    list.changes.push_back({.identity = alias, .serial = *serial, .expires_at = *expiry});
  return {};
}

// Almost any text can be a common name, so another layout or a bare serial number would be accepted
// and revoke nobody. list_identity_aliases() checks addresses and numbers.
bool is_unambiguous_identity(const std::string& text) {
  const auto is_name_character = [](char character) {
    return absl::ascii_isalnum(character) || !absl::ascii_isascii(character) ||
           std::strchr("._-", character) != nullptr;
  };
  if (text.find("serial=") != std::string::npos) return false;
  if (text.ends_with('>')) return std::ranges::count(text, '<') == 1;
  if (text.empty() || text.find(',') != std::string::npos) return false;
  if (has_phone_uri_scheme(text) || text.starts_with('+') || text.find('@') != std::string::npos)
    return true;
  const bool is_serial = text.size() >= 8 && !std::ranges::all_of(text, absl::ascii_isdigit) &&
                         net::parse_serial_number(text);
  return !is_serial && std::ranges::all_of(text, is_name_character);
}

Result<RevocationArguments> parse_line(std::string line) {
  RevocationArguments target;
  for (auto [key, value] : {std::pair("expires=", &target.expiry), {"serial=", &target.serial}}) {
    const std::size_t index = line.find_last_of(" \t") + 1;
    if (!absl::AsciiStrToLower(line.substr(index)).starts_with(key)) continue;
    *value = line.substr(index + std::strlen(key));
    line.resize(index);
    absl::StripTrailingAsciiWhitespace(&line);
  }
  if (!is_unambiguous_identity(line)) {
    return Error{
        "expected IDENTITY [serial=HEX [expires=DATE]]; give a name that has spaces or punctuation "
        "or resembles a serial number as <NAME>, and serial numbers alone in tls.phone_crl"};
  }
  target.target = std::move(line);
  return target;
}

}  // namespace

Result<RevocationList> read_revocation_list(const cluster::Plan& plan,
                                            const RevocationArguments& arguments) {
  const Result<std::set<std::string>> domains = read_identity_domains(plan);
  if (!domains) return domains.error();
  RevocationList list{.subject = arguments.target};
  if (!arguments.file) {
    if (const Result<> added = add_changes(*domains, arguments, list); !added) return added.error();
    if (arguments.serial)
      list.subject = fmt::format("Certificate {} of {}", list.changes[0].serial, arguments.target);
    return list;
  }
  const Result<std::string> text = net::read_text_file(*arguments.file, kMaxFileSize);
  if (!text) return text.error();
  std::size_t line_number = 0;
  std::size_t target_count = 0;
  for (absl::string_view line : absl::StrSplit(*text, '\n')) {
    ++line_number;
    line = absl::StripAsciiWhitespace(absl::StripPrefix(line, "\xef\xbb\xbf"));
    if (line.empty() || line.front() == '#') continue;
    const Result<RevocationArguments> target = parse_line(std::string{line});
    if (const Result<> added = target ? add_changes(*domains, *target, list) : target.error();
        !added) {
      return make_error("cannot load {}: line {}: {}", *arguments.file, line_number,
                        added.error().message);
    }
    ++target_count;
  }
  if (target_count == 0) return make_error("cannot load {}: it lists no identity", *arguments.file);
  list.subject = fmt::format("Each of the {} entries of {}", target_count, *arguments.file);
  return list;
}

}  // namespace sigedge::cli
