#pragma once

#include <random>

#include "base/random_source.h"

namespace sigedge::load {

// Makes a scenario's choices repeatable. It is not secure, and no key comes from it.
class SeededRandom final : public RandomSource {
 public:
  SeededRandom(std::uint64_t seed, std::uint64_t stream_index) {
    std::seed_seq sequence{seed, seed >> 32, stream_index};
    engine_.seed(sequence);
  }

  void fill_bytes(MutableByteView output) override {
    for (std::size_t offset = 0; offset < output.size(); offset += 8) {
      const std::uint64_t word = engine_();
      std::memcpy(&output[offset], &word, std::min<std::size_t>(8, output.size() - offset));
    }
  }

  // Returns a value in [0, count).
  std::size_t generate_index(std::size_t count) { return engine_() % count; }
  // Returns a value in [0, 1).
  double generate_fraction() { return static_cast<double>(engine_() >> 11) * 0x1p-53; }
  bool generate_boolean(double probability) {
    return probability > 0 && generate_fraction() < probability;
  }
  double generate_exponential(double rate) {
    return std::exponential_distribution<double>(rate)(engine_);
  }

  template <typename Container>
  const auto& select_element(const Container& elements) {
    return elements[generate_index(elements.size())];
  }

  std::mt19937_64& get_engine() { return engine_; }

 private:
  std::mt19937_64 engine_;
};

}  // namespace sigedge::load
