// Runs every target as a property test on edited seed inputs, in builds without libFuzzer.
#include <rapidcheck.h>

#include "fuzz/fuzz_target.h"

namespace sigedge::fuzz {
namespace {

std::size_t generate_below(std::size_t limit) {
  return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange<std::size_t>(0, limit));
}

// Each edit replaces up to 2 bytes by up to 2 others.
Bytes generate_edited_input(const FuzzTarget& target) {
  Bytes input = target.seed_inputs[generate_below(target.seed_inputs.size())];
  for (std::size_t edit_count = generate_below(4); edit_count != 0; --edit_count) {
    const std::size_t offset = generate_below(input.size() + 1);
    const std::size_t end = std::min(offset + generate_below(3), input.size());
    const std::size_t inserted_size = generate_below(3);
    input.erase(input.begin() + offset, input.begin() + end);
    input.insert(input.begin() + offset, inserted_size, *rc::gen::arbitrary<std::uint8_t>());
  }
  return input;
}

}  // namespace
}  // namespace sigedge::fuzz

int main() {
  using namespace sigedge::fuzz;
  bool has_passed = true;
  for (const FuzzTarget& target : make_all_targets()) {
    has_passed &= rc::check(std::string(target.name),
                            [&] { target.test_input(generate_edited_input(target)); });
  }
  return has_passed ? 0 : 1;
}
