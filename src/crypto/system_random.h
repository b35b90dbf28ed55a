#pragma once

#include "base/random_source.h"

namespace sigedge {

// Returns OpenSSL's cryptographically secure generator. Thread-safe.
RandomSource& get_system_random();

}  // namespace sigedge
