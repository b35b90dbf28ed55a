#pragma once

#include <random>

#include "base/random_source.h"

namespace sigedge::simulator {

// Uses no standard distribution, because their results differ between standard libraries.
class SeededRandom final : public RandomSource {
 public:
  explicit SeededRandom(std::uint64_t seed) : engine_(seed) {}

  void fill_bytes(MutableByteView output) override {
    std::uint64_t bits = 0;
    for (std::size_t index = 0; index < output.size(); ++index) {
      bits = index % sizeof(bits) == 0 ? engine_() : bits >> 8;
      output[index] = static_cast<std::uint8_t>(bits);
    }
  }

  // Returns an integer in [minimum, maximum].
  std::size_t generate_integer(std::size_t minimum, std::size_t maximum) {
    return minimum + engine_() % (maximum - minimum + 1);
  }
  bool generate_bool(std::size_t true_percent) { return engine_() % 100 < true_percent; }

  auto& choose_element(auto& elements) { return elements[engine_() % elements.size()]; }
  template <typename T>
  T choose_value(std::initializer_list<T> values) {
    return values.begin()[engine_() % values.size()];
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace sigedge::simulator
