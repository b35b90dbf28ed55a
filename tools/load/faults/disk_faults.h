#pragma once

#include <filesystem>

#include "base/result.h"

namespace sigedge::load {

// Removes `directory`, and then copies `source` to it if that exists.
Result<> replace_directory(const std::filesystem::path& directory,
                           const std::filesystem::path& source);

// Evicts the files under `directory` from the kernel's page cache. Needs no privileges.
void drop_page_cache(const std::filesystem::path& directory);

}  // namespace sigedge::load
