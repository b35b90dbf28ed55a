#include "service/directory_lock.h"

#include <fcntl.h>
#include <sys/file.h>

#include "net/socket.h"

namespace sigedge::service {

Result<net::FileDescriptor> lock_directory(const std::string& path) {
  net::FileDescriptor lock(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!lock || ::flock(lock.get(), LOCK_EX) != 0) {
    return make_error("cannot lock {}: {}", path, net::describe_errno(errno));
  }
  return lock;
}

}  // namespace sigedge::service
