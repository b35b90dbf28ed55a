#include "sip/message/characters.h"

#include <gtest/gtest.h>

#include "sip/message/syntax.h"

namespace sigedge::sip {
namespace {

TEST(CharactersTest, FindAnyMatchesFindFirstOfAtEveryOffsetAndSize) {
  for (std::size_t size = 0; size < 50; ++size) {
    for (std::size_t match_index = 0; match_index <= size; ++match_index) {
      std::string buffer(size + 2, '\xbb');
      buffer[match_index] = ';';
      buffer[match_index + 1] = '<';
      const std::string_view text(buffer.data(), size);
      for (std::size_t index = 0; index <= size + 1; ++index) {
        ASSERT_EQ((find_any<'<', ';'>(text, index)),
                  std::min(text.find_first_of("<;", index), size));
      }
    }
  }
}

TEST(CharactersTest, OnlyAsciiLettersIgnoreCase) {
  const auto to_lower = [](int code) { return code >= 'A' && code <= 'Z' ? code + 32 : code; };
  for (int left = 0; left < 256; ++left) {
    for (int right = 0; right < 256; ++right) {
      ASSERT_EQ(is_equal_ignoring_case(std::string(1, static_cast<char>(left)),
                                       std::string(1, static_cast<char>(right))),
                to_lower(left) == to_lower(right));
    }
  }
}

}  // namespace
}  // namespace sigedge::sip
