#include "service/directory_lock.h"

#include <fcntl.h>
#include <sys/file.h>

#include "net/socket.h"

namespace sigedge::service {
namespace {

Result<net::FileDescriptor> lock_path(const std::string& path, int operation) {
  net::FileDescriptor lock(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!lock || ::flock(lock.get(), operation) != 0) {
    return make_error("cannot lock {}: {}", path, net::describe_errno(errno));
  }
  return lock;
}

}  // namespace

Result<net::FileDescriptor> lock_directory(const std::string& path) {
  return lock_path(path, LOCK_EX);
}

Result<net::FileDescriptor> try_lock_path(const std::string& path) {
  return lock_path(path, LOCK_EX | LOCK_NB);
}

}  // namespace sigedge::service
