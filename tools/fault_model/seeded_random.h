#pragma once

#include <random>

#include "base/random_source.h"

namespace sigedge::fault_model {

// Makes a run's choices repeatable. It is not secure.
class SeededRandom final : public RandomSource {
 public:
  explicit SeededRandom(std::uint64_t seed) : engine_(seed) {}
  SeededRandom(std::uint64_t seed, std::uint64_t stream_index) {
    std::seed_seq sequence{seed, seed >> 32, stream_index};
    engine_.seed(sequence);
  }

  void fill_bytes(MutableByteView output) override {
    std::uint64_t bits = 0;
    for (std::size_t index = 0; index < output.size(); ++index) {
      bits = index % sizeof(bits) == 0 ? engine_() : bits >> 8;
      output[index] = static_cast<std::uint8_t>(bits);
    }
  }

  // Returns a value in [0, count).
  std::size_t generate_index(std::size_t count) { return engine_() % count; }
  // Returns a value in [minimum, maximum].
  std::size_t generate_integer(std::size_t minimum, std::size_t maximum) {
    return minimum + generate_index(maximum - minimum + 1);
  }
  // Returns a value in [0, 1).
  double generate_fraction() { return static_cast<double>(engine_() >> 11) * 0x1p-53; }
  bool generate_bool(std::size_t true_percent) { return generate_index(100) < true_percent; }
  // Draws nothing if `true_probability` is 0.
  bool generate_bernoulli(double true_probability) {
    return true_probability > 0 && generate_fraction() < true_probability;
  }

  auto& choose_element(auto& elements) { return elements[generate_index(elements.size())]; }
  template <typename T>
  T choose_value(std::initializer_list<T> values) {
    return values.begin()[generate_index(values.size())];
  }

  // The simulator uses neither, because distributions differ between standard libraries.
  double generate_exponential(double rate) {
    return std::exponential_distribution<double>(rate)(engine_);
  }
  std::mt19937_64& get_engine() { return engine_; }

 private:
  std::mt19937_64 engine_;
};

}  // namespace sigedge::fault_model
