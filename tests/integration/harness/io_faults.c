// An LD_PRELOAD library that injects a fault while a file exists in FAULT_DIRECTORY:
//   sync          blocks fsync() and fdatasync()
//   read          fails pread() with EIO
//   stat          fails one stat() of a table file with EIO, and is then deleted
//   thread-NAME   blocks the threads with that name
// pread() of a file with the sticky bit always fails with EIO, as that of a bad sector does.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdbool.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static void wait_for_removal(const char* path) {
  const int saved_errno = errno;
  while (access(path, F_OK) == 0) usleep(10000);
  errno = saved_errno;
}

int fsync(int descriptor) {
  wait_for_removal(FAULT_DIRECTORY "/sync");
  return (int)syscall(SYS_fsync, descriptor);
}

int fdatasync(int descriptor) { return fsync(descriptor); }

ssize_t pread(int descriptor, void* buffer, size_t size, off_t offset) {
  struct stat status;
  const bool is_damaged = fstat(descriptor, &status) == 0 && (status.st_mode & S_ISVTX) != 0;
  if (!is_damaged && access(FAULT_DIRECTORY "/read", F_OK) != 0) {
    return syscall(SYS_pread64, descriptor, buffer, size, offset);
  }
  errno = EIO;
  return -1;
}

int stat(const char* path, struct stat* status) {
  if (strstr(path, ".sst") == NULL || unlink(FAULT_DIRECTORY "/stat") != 0) {
    return fstatat(AT_FDCWD, path, status, 0);
  }
  errno = EIO;
  return -1;
}

// Every event loop reads the clock in each iteration.
int clock_gettime(clockid_t clock_id, struct timespec* time) {
  char path[sizeof(FAULT_DIRECTORY) + 32] = FAULT_DIRECTORY "/thread-";
  prctl(PR_GET_NAME, path + strlen(path));
  wait_for_removal(path);
  return (int)syscall(SYS_clock_gettime, clock_id, time);
}
