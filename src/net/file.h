#pragma once

#include <sys/types.h>

#include <string>
#include <string_view>

#include "base/result.h"

namespace sigedge::net {

// Returns the contents of a UTF-8 file of at most 16 MiB, without its byte order mark.
Result<std::string> read_text_file(const std::string& path);

enum class IfExists : std::uint8_t { kFail, kReplace };

// Writes and syncs a file with permissions `mode`. A reader never sees partial contents, and a
// file that root replaces keeps its owner.
Result<> write_file_atomically(const std::string& path, std::string_view contents, mode_t mode,
                               IfExists if_exists);

}  // namespace sigedge::net
