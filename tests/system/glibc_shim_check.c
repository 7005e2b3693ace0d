// Checks the parts of the shim that no packaged program is sure to reach on a new system.
#include "../../scripts/packager/glibc_shim.c"

#include <assert.h>

static int constructed = 0;
__attribute__((constructor)) static void construct(void) { ++constructed; }

static int64_t now_ns(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1000000000 + now.tv_nsec;
}

int main(void) {
  assert(constructed == 1);

  pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
  pthread_cond_t condition = PTHREAD_COND_INITIALIZER;
  pthread_mutex_lock(&mutex);
  const int64_t end_ns = now_ns() + 100000000;
  const struct timespec end = {end_ns / 1000000000, end_ns % 1000000000}, past = {0, 0};
  assert(wait_by_wall_clock(&condition, &mutex, CLOCK_MONOTONIC, &end) == ETIMEDOUT);
  assert(now_ns() >= end_ns);
  assert(wait_by_wall_clock(&condition, &mutex, CLOCK_MONOTONIC, &past) == ETIMEDOUT);

  for (int file = 10; file < 500; ++file) dup2(STDERR_FILENO, file);  // more than one buffer of entries
  closefrom(12);
  for (int file = 10; file < 500; ++file) assert((fcntl(file, F_GETFD) >= 0) == (file < 12));
  close_range(9, 10, CLOSE_RANGE_CLOEXEC);
  assert(fcntl(10, F_GETFD) == FD_CLOEXEC && fcntl(11, F_GETFD) == 0);

  struct stat status;
  assert(stat("/", &status) == 0 && S_ISDIR(status.st_mode));
  assert(lstat("/proc/self", &status) == 0 && S_ISLNK(status.st_mode));
  assert(fstatat(AT_FDCWD, "/no such file", &status, 0) == -1 && errno == ENOENT);
  assert(gettid() == getpid() && tgkill(getpid(), gettid(), 0) == 0);
  assert(arc4random() != arc4random() || arc4random() != arc4random());
}
