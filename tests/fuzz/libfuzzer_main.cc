// The libFuzzer entry points. The first argument is a corpus directory, whose name selects the
// target. Without one, the program lists the targets.
#include <fmt/core.h>

#include <filesystem>
#include <fstream>

#include "fuzz/fuzz_target.h"

namespace {

std::function<void(sigedge::ByteView)> test_input;

}  // namespace

extern "C" int LLVMFuzzerInitialize(int* argument_count, char*** arguments) {
  const std::filesystem::path corpus_directory = *argument_count > 1 ? (*arguments)[1] : "";
  std::string target_names;
  for (const sigedge::fuzz::FuzzTarget& target : sigedge::fuzz::make_all_targets()) {
    target_names += fmt::format("{}\n", target.name);
    if (target.name != corpus_directory.filename()) continue;
    test_input = target.test_input;
    std::filesystem::create_directories(corpus_directory);
    for (std::size_t index = 0; index < target.seed_inputs.size(); ++index) {
      std::ofstream(corpus_directory / fmt::format("seed-{}", index))
          << sigedge::to_string_view(target.seed_inputs[index]);
    }
    return 0;
  }
  if (*argument_count > 1) {
    fmt::print(stderr, "corpus directory is '{}', expected one with the name of a target:\n",
               corpus_directory.string());
  }
  fmt::print("{}", target_names);
  std::exit(*argument_count > 1 ? 2 : 0);
}

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  test_input({data, size});
  return 0;
}
