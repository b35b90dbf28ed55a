#pragma once

#include <string>
#include <string_view>

#include "base/result.h"

namespace sigedge::service {

// Replaces each ${NAME} in `text` with that environment variable, and each ${NAME:-DEFAULT} with
// DEFAULT if it is unset or empty. $${ stands for ${. Values are not expanded again. An error is a
// description of what was expected, and contains no value.
Result<std::string> expand_environment_variables(std::string_view text);

}  // namespace sigedge::service
