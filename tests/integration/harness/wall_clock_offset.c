// An LD_PRELOAD library that adds OFFSET_S to CLOCK_REALTIME. libfaketime also shifts
// CLOCK_BOOTTIME, which stops a node's timers.
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock_id, struct timespec* time) {
  const int result = (int)syscall(SYS_clock_gettime, clock_id, time);
  if (result == 0 && clock_id == CLOCK_REALTIME) time->tv_sec += OFFSET_S;
  return result;
}

// OpenSSL reads this clock. A library that is built with this file may define its own.
__attribute__((weak)) time_t time(time_t* result) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  if (result != NULL) *result = now.tv_sec;
  return now.tv_sec;
}
