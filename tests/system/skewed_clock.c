// Preloaded into a node, moves its calendar clock by $SKEW_S seconds. (libfaketime would do, but it also
// moves absolute timers on the monotonic clock, which then never fire.)
// With $JUMP_EVERY_S, the direction changes that often.
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec* now) {
  const long failed = syscall(SYS_clock_gettime, clock, now);
  if (!failed && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) {
    const char* period = getenv("JUMP_EVERY_S");
    const int is_reversed = period && now->tv_sec / atol(period) % 2 == 1;
    now->tv_sec += (is_reversed ? -1 : 1) * atol(getenv("SKEW_S"));
  }
  return (int)failed;
}

time_t time(time_t* out) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  if (out) *out = now.tv_sec;
  return now.tv_sec;
}
