#pragma once

#include <string>

#include "base/result.h"
#include "net/file_descriptor.h"

namespace sigedge::service {

// Waits for the exclusive advisory lock of `path`, which lasts until the result is destroyed.
Result<net::FileDescriptor> lock_directory(const std::string& path);

// As lock_directory(), also for a file. It fails instead of waiting.
Result<net::FileDescriptor> try_lock_path(const std::string& path);

}  // namespace sigedge::service
