#pragma once

#include <functional>

#include "base/result.h"
#include "base/time.h"

namespace sigedge::cluster {

// Repeats `attempt` until it succeeds, `timeout` elapses or `is_cancelled` returns true. The error
// includes that of the last attempt.
Result<> poll_until_success(const std::function<Result<>()>& attempt, Duration timeout,
                            const std::function<bool()>& is_cancelled = nullptr);

}  // namespace sigedge::cluster
