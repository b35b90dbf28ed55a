// The scanning loops of the parsers, which must be inlined to be fast.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <initializer_list>
#include <string_view>

namespace sigedge::sip {

class CharacterSet {
 public:
  constexpr CharacterSet(std::initializer_list<std::string_view> groups) {
    for (const std::string_view group : groups) {
      for (const char character : group) members_[static_cast<std::uint8_t>(character)] = true;
    }
  }
  [[nodiscard]] bool contains(char character) const {
    return members_[static_cast<std::uint8_t>(character)];
  }

 private:
  std::array<bool, 256> members_{};
};

inline constexpr std::string_view kAlphanumerics =
    "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789";
inline constexpr CharacterSet kWhitespace = {" \t\r\n"};
inline constexpr CharacterSet kTokenCharacters = {kAlphanumerics, "-.!%*_+`'~"};

[[gnu::always_inline]] inline std::string_view consume_characters(std::string_view& text,
                                                                  const CharacterSet& characters) {
  const char* end = text.data();
  const char* const text_end = text.data() + text.size();
  while (end != text_end && characters.contains(*end)) ++end;
  const std::string_view prefix(text.data(), end);
  text = {end, text_end};
  return prefix;
}

[[gnu::always_inline]] inline std::string_view trim_characters(std::string_view text,
                                                               const CharacterSet& characters) {
  consume_characters(text, characters);
  while (!text.empty() && characters.contains(text.back())) text.remove_suffix(1);
  return text;
}

// Returns the first index from `index` that has one of Characters, or text.size().
template <char... Characters>
[[gnu::always_inline]] inline std::size_t find_any(std::string_view text, std::size_t index = 0) {
  static_assert(std::endian::native == std::endian::little);
  using Block [[gnu::vector_size(16)]] = char;
  for (; index + sizeof(Block) <= text.size(); index += sizeof(Block)) {
    Block block;
    std::memcpy(&block, text.data() + index, sizeof block);
    const auto matches = ((block == Characters) | ...);
    std::array<std::uint64_t, 2> halves;
    std::memcpy(halves.data(), &matches, sizeof halves);
    if ((halves[0] | halves[1]) == 0) continue;
    return index +
           (halves[0] != 0 ? std::countr_zero(halves[0]) : 64 + std::countr_zero(halves[1])) / 8;
  }
  for (; index < text.size(); ++index) {
    if (((text[index] == Characters) || ...)) return index;
  }
  return text.size();
}

}  // namespace sigedge::sip
