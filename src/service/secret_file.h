#pragma once

#include <string>

#include "base/result.h"

namespace sigedge::service {

// Fails if other users can access the file, or if its group can write it. A missing file passes,
// so that its reader reports the error.
Result<> check_secret_file_mode(const std::string& path);

}  // namespace sigedge::service
