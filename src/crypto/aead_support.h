#pragma once

#include "base/result.h"

namespace sigedge {

// Fails if crypto/aead.h cannot run on this processor.
Result<> check_aead_support();

}  // namespace sigedge
