#pragma once

#include <sys/types.h>

#include <string>
#include <string_view>

#include "base/result.h"

namespace sigedge::net {

inline constexpr std::size_t kMaxFileSize = std::size_t{16} << 20;

// Returns the contents of a file, without the byte order mark of UTF-8. UTF-16 is an error.
Result<std::string> read_text_file(const std::string& path, std::size_t max_size = kMaxFileSize);

enum class IfExists : std::uint8_t { kFail, kReplace };

// Writes and syncs a file with permissions `mode`. A reader never sees partial contents, and a
// file that root replaces keeps its owner.
Result<> write_file_atomically(const std::string& path, std::string_view contents, mode_t mode,
                               IfExists if_exists);

}  // namespace sigedge::net
