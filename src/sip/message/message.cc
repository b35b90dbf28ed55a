#include "sip/message/message.h"

#include <algorithm>
#include <array>

#include "sip/message/characters.h"

namespace sigedge::sip {
namespace {

constexpr std::string_view kVersion = "SIP/2.0";
constexpr std::uint32_t kMaxForwardsLimit = 255;

struct HeaderDefinition {
  std::string_view name;
  std::string_view compact_name;
  std::string_view missing_error;   // Empty if the header is optional.
  std::string_view repeated_error;  // Empty if the header may be repeated.
  std::string_view empty_error;     // Empty if the header may lack a value.
};

// Indexed by HeaderType.
constexpr auto kHeaderDefinitions = std::to_array<HeaderDefinition>({
    {},
    {"Via", "v", "Missing Via", "", "Empty Via"},
    {"From", "f", "Missing From", "Repeated From", "Empty From"},
    {"To", "t", "Missing To", "Repeated To", "Empty To"},
    {"Call-ID", "i", "Missing Call-ID", "Repeated Call-ID", "Empty Call-ID"},
    {"CSeq", "", "Missing CSeq", "Repeated CSeq"},
    {"Max-Forwards", "", "", "Repeated Max-Forwards"},
    {"Content-Length", "l"},
    {"Route"},
    {"Record-Route"},
    {"Path"},
    {"Contact", "m"},
    {"Supported", "k"},
    {"Privacy"},
    {"P-Asserted-Identity"},
    {"P-Preferred-Identity"},
    {"Remote-Party-ID"},
    {"Proxy-Require"},
    {"Sigedge-Phone-Address"},
    {"Sigedge-Registered"},
});
static_assert(kHeaderDefinitions.size() == static_cast<int>(HeaderType::kRegisteredIdentity) + 1);

// A header with nothing but parameters would be empty once a rule has removed its tag.
bool lacks_value(HeaderType type, std::string_view value) {
  return value.empty() || (type != HeaderType::kCallId && value.starts_with(';')) ||
         (type == HeaderType::kVia && value.ends_with(','));
}

class MessageParser {
 public:
  MessageParser(std::string_view input, Message& message) : remainder_(input), message_(message) {}

  void parse_input() {
    while (remainder_.starts_with(kCrlf)) remainder_.remove_prefix(kCrlf.size());
    message_.text = remainder_;
    parse_start_line(consume_line());
    for (std::string_view line = consume_line(); !line.empty(); line = consume_line()) {
      while (remainder_.starts_with(' ') || remainder_.starts_with('\t')) consume_line();
      parse_header({line.data(), remainder_.data()});
    }
    check_header_counts();
    parse_routing_values();
    parse_body();
  }

 private:
  // Keeps the first error.
  void set_error(std::string_view error) {
    if (!error.empty() && message_.syntax_error.empty()) message_.syntax_error = error;
  }

  // Returns the next line without its terminator.
  [[gnu::always_inline]] std::string_view consume_line() {
    const std::size_t size = find_any<'\r', '\n'>(remainder_);
    if (!remainder_.substr(size).starts_with(kCrlf)) return consume_malformed_line();
    const std::string_view line = remainder_.substr(0, size);
    remainder_.remove_prefix(size + kCrlf.size());
    return line;
  }

  [[gnu::cold]] std::string_view consume_malformed_line() {
    std::string_view line = remainder_.substr(0, remainder_.find('\n'));
    if (line.size() == remainder_.size()) set_error("Missing Empty Line After Headers");
    remainder_.remove_prefix(std::min(line.size() + 1, remainder_.size()));
    set_error("Line Terminator Is Not CRLF");
    if (line.ends_with('\r')) line.remove_suffix(1);
    return line;
  }

  void parse_start_line(std::string_view line) {
    const auto consume_field = [&line] {
      const std::string_view field = line.substr(0, line.find(' '));
      line.remove_prefix(std::min(field.size() + 1, line.size()));
      return field;
    };
    std::string_view first_field = consume_field();
    const std::string_view second_field = consume_field();
    if (is_equal_ignoring_case(first_field.substr(0, 4), "SIP/")) {
      message_.status_code = parse_decimal(second_field).value_or(0);
      if (!is_equal_ignoring_case(first_field, kVersion) || second_field.size() != 3 ||
          message_.status_code < 100 || message_.status_code > 699) {
        set_error("Malformed Status Line");
      }
      return;
    }
    message_.method = consume_token(first_field);
    message_.request_uri = second_field;
    std::string_view uri = second_field;
    const bool has_scheme = !consume_token(uri).empty() && uri.starts_with(':');
    if (message_.method.empty() || !first_field.empty() || !has_scheme ||
        !is_equal_ignoring_case(line, kVersion)) {
      set_error("Malformed Request Line");
    }
  }

  void parse_header(std::string_view line) {
    std::string_view remainder = line;
    const std::string_view name = consume_characters(remainder, kTokenCharacters);
    while (remainder.starts_with(' ') || remainder.starts_with('\t')) remainder.remove_prefix(1);
    if (name.empty() || !remainder.starts_with(':')) {
      set_error("Malformed Header Name");
      return;
    }
    const HeaderType type = get_header_type(name);
    ++header_counts_[static_cast<std::size_t>(type)];
    // Trimming the end first keeps an empty value at the colon, and so inside `line`.
    const std::string_view value =
        trim_characters(trim_characters(remainder, kWhitespace).substr(1), kWhitespace);
    message_.headers.push_back({type, name, value, line});
    if (lacks_value(type, value)) {
      set_error(kHeaderDefinitions[static_cast<std::size_t>(type)].empty_error);
    }
  }

  void check_header_counts() {
#pragma GCC unroll 20
    for (std::size_t index = 0; index < kHeaderDefinitions.size(); ++index) {
      if (header_counts_[index] == 0) set_error(kHeaderDefinitions[index].missing_error);
      if (header_counts_[index] > 1) set_error(kHeaderDefinitions[index].repeated_error);
    }
  }

  void parse_routing_values() {
    std::string_view vias = message_.get_value(HeaderType::kVia);
    message_.top_via = parse_via(consume_element(vias)).value_or(Via{});
    if (message_.top_via.text.empty()) set_error("Malformed Via");

    std::string_view cseq = message_.get_value(HeaderType::kCSeq);
    const auto cseq_number = parse_decimal(consume_token(cseq));
    message_.cseq_number = cseq_number.value_or(0);
    message_.cseq_method = trim_whitespace(cseq);
    if (!cseq_number || message_.cseq_method.empty()) set_error("Malformed CSeq");
    if (message_.is_request() && message_.cseq_method != message_.method) {
      set_error("CSeq Method Differs From Request Method");
    }

    if (const Header* header = message_.find_header(HeaderType::kMaxForwards)) {
      message_.max_forwards = parse_decimal(header->value);
      if (!message_.max_forwards || *message_.max_forwards > kMaxForwardsLimit) {
        set_error("Malformed Max-Forwards");
      }
    }
  }

  void parse_body() {
    message_.body = remainder_;
    const Header* header = message_.find_header(HeaderType::kContentLength);
    if (header == nullptr) return;
    const auto body_size = parse_decimal(header->value);
    const auto has_other_size = [&](const Header& other) {
      return other.type == HeaderType::kContentLength && parse_decimal(other.value) != body_size;
    };
    if (!body_size) {
      set_error("Malformed Content-Length");
    } else if (std::any_of(header + 1, message_.headers.cend(), has_other_size)) {
      set_error("Conflicting Content-Length");
    } else if (*body_size > remainder_.size()) {
      set_error("Body Is Shorter Than Content-Length");
    } else {
      message_.body = remainder_.substr(0, *body_size);
      message_.text.remove_suffix(remainder_.size() - *body_size);
    }
  }

  std::string_view remainder_;
  Message& message_;
  std::array<std::uint32_t, kHeaderDefinitions.size()> header_counts_{};
};

}  // namespace

HeaderType get_header_type(std::string_view name) {
  // Unrolled, the comparisons are against constant sizes and strings.
#pragma GCC unroll 20
  for (std::size_t index = 1; index < kHeaderDefinitions.size(); ++index) {
    if (name == kHeaderDefinitions[index].name) return static_cast<HeaderType>(index);
  }
#pragma GCC unroll 20
  for (std::size_t index = 1; index < kHeaderDefinitions.size(); ++index) {
    const HeaderDefinition& definition = kHeaderDefinitions[index];
    if (is_equal_ignoring_case(name,
                               name.size() == 1 ? definition.compact_name : definition.name)) {
      return static_cast<HeaderType>(index);
    }
  }
  return HeaderType::kOther;
}

std::string_view get_header_name(HeaderType type) {
  return kHeaderDefinitions[static_cast<std::size_t>(type)].name;
}

const Header* Message::find_header(HeaderType type) const {
  const auto* header = std::ranges::find(headers, type, &Header::type);
  return header == headers.end() ? nullptr : header;
}

const Header* Message::find_header(std::string_view name) const {
  const auto* header = std::ranges::find_if(
      headers, [&](const Header& entry) { return is_equal_ignoring_case(entry.name, name); });
  return header == headers.end() ? nullptr : header;
}

std::string_view Message::get_value(HeaderType type) const {
  const Header* header = find_header(type);
  return header == nullptr ? std::string_view() : header->value;
}

absl::InlinedVector<std::string_view, 8> Message::get_elements(
    HeaderType type, std::size_t max_element_count) const {
  absl::InlinedVector<std::string_view, 8> elements;
  for (const Header& header : headers) {
    if (header.type != type) continue;
    for (std::string_view list = header.value; !list.empty();) {
      elements.push_back(consume_element(list));
      if (elements.size() == max_element_count) return elements;
    }
  }
  return elements;
}

absl::InlinedVector<std::string_view, 8> Message::get_tokens(HeaderType type) const {
  absl::InlinedVector<std::string_view, 8> tokens;
  for (const Header& header : headers) {
    if (header.type != type) continue;
    for (std::string_view list = header.value; !list.empty();) {
      const std::string_view token = consume_token(list);
      if (token.empty()) {
        list.remove_prefix(1);
      } else {
        tokens.push_back(token);
      }
    }
  }
  return tokens;
}

Message parse_message(std::string_view input) {
  Message message;
  MessageParser(input, message).parse_input();
  return message;
}

}  // namespace sigedge::sip
