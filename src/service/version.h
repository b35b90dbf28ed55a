#pragma once

#include <string>

namespace sigedge::service {

// Returns the version of this build, such as "1.2.0".
std::string get_version();

}  // namespace sigedge::service
