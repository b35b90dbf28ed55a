// An LD_PRELOAD library that makes each sync take up to 150 ms, and then appends "SIZE PATH" to
// OUTPUT_PATH. SIZE is that of the file when the sync began, so a power loss may drop the rest.
#define _GNU_SOURCE
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

int fsync(int descriptor) {
  char link[64];
  char path[PATH_MAX] = "";
  struct stat status;
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  if (fstat(descriptor, &status) != 0 || readlink(link, path, sizeof path - 1) < 0) return -1;
  usleep(arc4random_uniform(150000));  // Longer than the 40 ms between commits.
  const int output = open(OUTPUT_PATH, O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0600);
  dprintf(output, "%lld %s\n", (long long)status.st_size, path);
  return close(output);
}

int fdatasync(int descriptor) { return fsync(descriptor); }
