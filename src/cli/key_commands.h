// sigedge key.
#pragma once

#include "service/key_ring_file.h"

namespace sigedge::cli {

// Selects one file, or the rings of a plan. With a plan, a key's number is its ID within its cell's
// range, and a command changes every selected ring that has that number.
struct KeyArguments {
  std::string path;
  std::string directory;
  std::vector<std::string> cell_names;  // Empty selects all.
  KeyId key_number = 0;
};

Result<> list_keys(const KeyArguments& arguments);
Result<> add_key(const KeyArguments& arguments);
Result<> activate_key(const KeyArguments& arguments);
Result<> set_key_phase(const KeyArguments& arguments, service::KeyPhase phase);
Result<> remove_key(const KeyArguments& arguments);

}  // namespace sigedge::cli
