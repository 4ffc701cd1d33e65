// Adds CLOCK_OFFSET_S seconds to CLOCK_REALTIME in a process that preloads this library.
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock_id, struct timespec *time) {
  int result = syscall(SYS_clock_gettime, clock_id, time);
  const char *offset_s = getenv("CLOCK_OFFSET_S");
  if (result == 0 && offset_s && clock_id == CLOCK_REALTIME) time->tv_sec += atol(offset_s);
  return result;
}
