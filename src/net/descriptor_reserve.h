// Keeps accepted connections from using a process's last file descriptors, which its established
// flows need for reconnections, database files, credential reloads and the admin endpoint.
#pragma once

#include "base/result.h"
#include "net/file_descriptor.h"

namespace sigedge::net {

// Fails if `descriptor` is one of the highest 256 that RLIMIT_NOFILE allows, or in the highest
// quarter if that is fewer. The kernel assigns the lowest free number, so no other one was free.
Result<> check_descriptor_reserve(const FileDescriptor& descriptor);

// Fails if a new descriptor would be in the reserve, or could not be opened.
Result<> check_free_descriptors();

}  // namespace sigedge::net
