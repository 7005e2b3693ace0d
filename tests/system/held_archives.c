// For LD_PRELOAD: hinders the making of the folder in which `halo job` writes an archive. While the folder
// $HELD has a file of that folder's name, such as step-4, the call waits, and makes the file `waiting` there.
// While it has a file `quota`, the call fails, and makes the file `refused`.
// A file such as once-step-4 is removed by the first such call, which then never returns.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

static int has(int folder, const char* name) { return faccessat(folder, name, F_OK, 0) == 0; }
static void make(int folder, const char* name) { close(openat(folder, name, O_CREAT | O_WRONLY, 0600)); }

int mkdir(const char* path, mode_t mode) {
  if (strstr(path, "/drafts/") && strncmp(basename(path), "step-", 5) == 0) {
    const int held = open(getenv("HELD"), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
    char once[64];
    snprintf(once, sizeof once, "once-%s", basename(path));
    const int hangs = unlinkat(held, once, 0) == 0;
    for (; hangs || has(held, basename(path)); usleep(20000)) make(held, "waiting");
    const int is_refused = has(held, "quota");
    if (is_refused) make(held, "refused");
    close(held);
    if (is_refused) return errno = EDQUOT, -1;
  }
  return ((__typeof__(&mkdir))dlsym(RTLD_NEXT, "mkdir"))(path, mode);
}
