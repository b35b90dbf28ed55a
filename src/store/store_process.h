#pragma once

#include "store/config.h"

namespace sigedge::store {

// Runs `sigedge store` until SIGTERM or SIGINT. The store stays in the partition map.
Result<> run_store(const StoreConfig& config);

}  // namespace sigedge::store
