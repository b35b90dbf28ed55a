// Structural edits of a SIP header section, which byte-wise mutation rarely produces.
#pragma once

#include <fmt/format.h>

#include <string>
#include <vector>

#include "sip/message/message.h"

namespace sigedge::sip {

enum class ValueEdit { kUnchanged, kEmpty, kBlank, kBlankFolded, kFolded, kParametersOnly, kCount };
enum class PositionEdit { kUnchanged, kFirst, kLast, kRepeatedFirst, kRepeatedLast, kCount };

inline constexpr std::size_t kValueEditCount = static_cast<std::size_t>(ValueEdit::kCount);
inline constexpr std::size_t kVariantCountPerHeader =
    kValueEditCount * static_cast<std::size_t>(PositionEdit::kCount);

inline std::string edit_header_value(const Header& header, ValueEdit edit) {
  const std::string_view value = header.value;
  const std::size_t parameter_offset = std::min(value.rfind(';'), value.size());
  switch (edit) {
    case ValueEdit::kEmpty:
      return fmt::format("{}:\r\n", header.name);
    case ValueEdit::kBlank:
      return fmt::format("{}: \t \r\n", header.name);
    case ValueEdit::kBlankFolded:
      return fmt::format("{}:\r\n \r\n", header.name);
    case ValueEdit::kFolded:
      return fmt::format("{}:\r\n\t{}\r\n {}\r\n", header.name, value.substr(0, parameter_offset),
                         value.substr(parameter_offset));
    case ValueEdit::kParametersOnly:
      return fmt::format("{}: {}\r\n", header.name, value.substr(parameter_offset));
    default:
      return std::string(header.line);
  }
}

inline std::size_t count_header_variants(std::string_view text) {
  return parse_message(text).headers.size() * kVariantCountPerHeader;
}

// Returns `text` with one header edited. `variant_index` is reduced modulo the variant count.
inline std::string make_header_variant(std::string_view text, std::size_t variant_index) {
  const Message message = parse_message(text);
  if (message.headers.empty()) return std::string(text);
  const Header& header =
      message.headers[variant_index / kVariantCountPerHeader % message.headers.size()];
  const std::string line =
      edit_header_value(header, static_cast<ValueEdit>(variant_index % kValueEditCount));
  const auto position =
      static_cast<PositionEdit>(variant_index % kVariantCountPerHeader / kValueEditCount);

  using enum PositionEdit;
  std::string variant(text.data(), message.headers.front().line.data());
  if (position == kFirst || position == kRepeatedFirst) variant += line;
  variant.append(message.headers.front().line.data(), header.line.data());
  if (position == kUnchanged) variant += line;
  if (position == kRepeatedFirst || position == kRepeatedLast) variant += header.line;
  variant.append(header.line.end(), message.headers.back().line.end());
  if (position == kLast || position == kRepeatedLast) variant += line;
  return variant.append(message.headers.back().line.end(), text.end());
}

}  // namespace sigedge::sip
