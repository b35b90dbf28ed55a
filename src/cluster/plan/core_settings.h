// The `sigedge.NAME=VALUE` lines of a Kamailio script, which its operator may edit.
#pragma once

#include <string>
#include <string_view>

namespace sigedge::cluster {

// Returns `script` with each setting's line replaced by that of `previous_script`, if it has one.
std::string copy_core_settings(std::string_view previous_script, std::string_view script);

}  // namespace sigedge::cluster
