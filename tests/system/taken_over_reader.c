// For LD_PRELOAD: stands in for a flaw of the HDF5 library. When a forked child takes a shared lock, as it does
// to open such a file, this tells what it can do to the file $VICTIM, and to its surroundings.
#define _GNU_SOURCE
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/file.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

static pid_t first;
static char victim[4096];
static const char* in_environment = "";
static int inherited;

__attribute__((constructor)) static void begin(void) {
  first = getpid();
  if (getenv("VICTIM")) snprintf(victim, sizeof victim, "%s", in_environment = getenv("VICTIM"));
  inherited = open(victim, O_RDWR | O_CLOEXEC);
}

int flock(int file, int kind) {
  if (getpid() != first && (kind & LOCK_SH)) {
    fprintf(stderr, "the reader can:%s%s%s%s%s%s\n", *in_environment ? " environment" : "",
            open(victim, O_RDONLY) >= 0 ? " open" : "",
            write(inherited, "x", 1) == 1 ? " write" : "", truncate(victim, 1) == 0 ? " truncate" : "",
            socket(AF_UNIX, SOCK_STREAM, 0) >= 0 ? " socket" : "", kill(first, 0) == 0 ? " signal" : "");
  }
  return (int)syscall(SYS_flock, file, kind);
}
