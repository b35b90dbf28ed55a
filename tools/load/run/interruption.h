#pragma once

#include <functional>
#include <stop_token>

#include "base/result.h"
#include "base/time.h"

namespace sigedge::load {

// Makes SIGINT and SIGTERM end waits instead of the process, so that the run can clean up.
void install_interruption_handler();
bool is_interrupted();

// Invokes `condition` every few milliseconds until it is true. Fails if it fails, or on
// interruption.
Result<> wait_until(const std::function<Result<bool>()>& condition);

// Returns false, at once, if a stop is requested.
bool sleep_until(MonotonicTime time, const std::stop_token& stop_token);

}  // namespace sigedge::load
