#pragma once

#include "base/result.h"

namespace sigedge::load {

// Writes to `byte_count` bytes of free memory, and frees them. A hypervisor may allocate a guest's
// memory on first access, at several seconds per gigabyte, which the generator, the nodes and the
// kernel would otherwise pay during a burst.
Result<> prefault_memory(std::size_t byte_count);

}  // namespace sigedge::load
