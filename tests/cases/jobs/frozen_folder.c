// For LD_PRELOAD: while the file $FROZEN is there, writes to any file below a folder `results` wait.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static void wait_for_thaw(int file) {
  const int error = errno;
  const char* mark = getenv("FROZEN");
  char link[32], path[4096] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  while (mark && access(mark, F_OK) == 0 && readlink(link, path, sizeof path - 1) > 0 &&
         strstr(path, "/results/"))
    usleep(20000);
  errno = error;
}

ssize_t write(int file, const void* bytes, size_t count) {
  wait_for_thaw(file);
  return ((__typeof__(&write))dlsym(RTLD_NEXT, "write"))(file, bytes, count);
}

int fsync(int file) {
  wait_for_thaw(file);
  return ((__typeof__(&fsync))dlsym(RTLD_NEXT, "fsync"))(file);
}

int fflush(FILE* stream) {
  if (stream) wait_for_thaw(fileno(stream));
  return ((__typeof__(&fflush))dlsym(RTLD_NEXT, "fflush"))(stream);
}
