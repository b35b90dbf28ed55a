// A library for LD_PRELOAD that adds OFFSET_S to the wall clock, and to no other clock or timer.
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock_id, struct timespec* time) {
  const int status = (int)syscall(SYS_clock_gettime, clock_id, time);
  if (clock_id == CLOCK_REALTIME) time->tv_sec += OFFSET_S;
  return status;
}
