// Whatever the structure of a header section, each hop writes one well-formed message or none.
#include <gtest/gtest.h>

#include <random>

#include "support/header_variants.h"
#include "support/sip_hops.h"

namespace sigedge::sip {
namespace {

TEST(EditedMessageTest, EveryVariantOfOneHeaderYieldsWellFormedOutput) {
  SipHops hops;
  std::size_t variant_count = 0;
  for (const std::string& text : hops.make_sample_messages()) {
    for (std::size_t index = 0; index < count_header_variants(text); ++index, ++variant_count) {
      hops.route_in_both_directions(make_header_variant(text, index));
    }
  }
  EXPECT_GT(hops.get_forwarded_count(), variant_count);
}

TEST(EditedMessageTest, SeededVariantsOfSeveralHeadersYieldWellFormedOutput) {
  constexpr std::size_t kVariantCount = 30'000;
  SipHops hops;
  const std::vector<std::string> samples = hops.make_sample_messages();
  std::mt19937 random(1);
  for (std::size_t index = 0; index < kVariantCount; ++index) {
    std::string text = samples[random() % samples.size()];
    for (std::size_t edit_count = 2 + random() % 3; edit_count > 0; --edit_count) {
      text = make_header_variant(text, random());
    }
    hops.route_in_both_directions(text);
  }
  EXPECT_GT(hops.get_forwarded_count(), kVariantCount / 10);
}

}  // namespace
}  // namespace sigedge::sip
