// An LD_PRELOAD library that adds the environment variable SIGEDGE_CLOCK_OFFSET_S to
// CLOCK_REALTIME. libfaketime also shifts CLOCK_BOOTTIME, which stops a node's timers.
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

// These replace the functions of libc. OpenSSL reads the second.
int read_clock(clockid_t clock_id, struct timespec* time) __asm__("clock_gettime");
time_t read_seconds(time_t* result) __asm__("time");

static long offset_s;

__attribute__((constructor)) static void read_offset(void) {
  const char* const text = getenv("SIGEDGE_CLOCK_OFFSET_S");
  if (text != NULL) offset_s = strtol(text, NULL, 10);
}

int read_clock(clockid_t clock_id, struct timespec* time) {
  const int result = (int)syscall(SYS_clock_gettime, clock_id, time);
  if (result == 0 && clock_id == CLOCK_REALTIME) time->tv_sec += offset_s;
  return result;
}

time_t read_seconds(time_t* result) {
  struct timespec now;
  read_clock(CLOCK_REALTIME, &now);
  if (result != NULL) *result = now.tv_sec;
  return now.tv_sec;
}
