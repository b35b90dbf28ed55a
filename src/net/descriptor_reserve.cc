#include "net/descriptor_reserve.h"

#include <sys/eventfd.h>

#include <algorithm>
#include <cerrno>

#include "net/socket.h"

namespace sigedge::net {

Result<> check_descriptor_reserve(const FileDescriptor& descriptor) {
  constexpr std::int64_t kMaxReservedCount = 256;
  const std::int64_t limit = sysconf(_SC_OPEN_MAX);
  const std::int64_t unreserved_count = limit - std::min(limit / 4, kMaxReservedCount);
  if (descriptor.get() < unreserved_count) return {};
  return make_error("{}: {} descriptors are in use, expected fewer than {} with RLIMIT_NOFILE={}",
                    describe_errno(EMFILE), descriptor.get(), unreserved_count, limit);
}

Result<> check_free_descriptors() {
  const FileDescriptor probe(eventfd(0, EFD_CLOEXEC));
  if (!probe) return make_error("cannot open a descriptor: {}", describe_errno(errno));
  return check_descriptor_reserve(probe);
}

}  // namespace sigedge::net
