// For LD_PRELOAD: has every file system behave like one on a network. $ODD_DISK is one of
//   no_folder_locks   flock is not supported
//   no_locks          nor is any other lock
//   no_lock_daemon    flock fails with another error
//   nfs, gpfs, lustre flock binds nobody, as between two hosts, and $ODD_NAME is the mount's one option
//   fails_at_close    the first write to a file with $ODD_NAME in its path is lost, and only close says so
//   no_sockets        no socket can be made in a folder with $ODD_NAME in its path
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <libgen.h>
#include <linux/magic.h>
#include <mntent.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <sys/vfs.h>
#include <unistd.h>

#define REAL(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))

// The reader of HDF5 wipes its environment, and its disk is as odd as before.
static char kept_mode[32];
__attribute__((constructor)) static void keep_mode(void) {
  snprintf(kept_mode, sizeof kept_mode, "%s", getenv("ODD_DISK"));
}

static int is(const char* mode) { return strcmp(*kept_mode ? kept_mode : getenv("ODD_DISK"), mode) == 0; }
static int fail(int error) { return errno = error, -1; }

static long shared_magic(void) {
  return is("nfs") ? NFS_SUPER_MAGIC : is("gpfs") ? 0x47504653 : is("lustre") ? 0x0BD00BD0 : 0;
}

int flock(int file, int how) {
  if (is("no_folder_locks") || is("no_locks")) return fail(ENOSYS);
  if (is("no_lock_daemon")) return fail(ENOLCK);
  return shared_magic() ? 0 : REAL(flock)(file, how);
}

int fcntl(int file, int command, ...) {
  va_list rest;
  va_start(rest, command);
  void* argument = va_arg(rest, void*);
  va_end(rest);
  if (is("no_locks") && (command == F_OFD_SETLK || command == F_OFD_GETLK)) return fail(ENOSYS);
  return REAL(fcntl)(file, command, argument);
}

int statfs(const char* path, struct statfs* system) {
  const int result = REAL(statfs)(path, system);
  if (shared_magic() && system->f_type != PROC_SUPER_MAGIC) system->f_type = shared_magic();
  return result;
}

char* hasmntopt(const struct mntent* mount, const char* option) {
  if (!shared_magic()) return REAL(hasmntopt)(mount, option);
  return strcmp(getenv("ODD_NAME"), option) == 0 ? (char*)option : NULL;
}

int bind(int socket, __CONST_SOCKADDR_ARG address, socklen_t size) {
  if (is("no_sockets") && address.__sockaddr__->sa_family == AF_UNIX) {
    char name[sizeof(struct sockaddr_un)] = {0}, folder[4096];
    strncpy(name, address.__sockaddr_un__->sun_path, sizeof name - 1);
    if (realpath(dirname(name), folder) && strstr(folder, getenv("ODD_NAME"))) return fail(EPERM);
  }
  return REAL(bind)(socket, address, size);
}

static _Atomic int has_lost, lost_in = -1;

ssize_t pwrite(int file, const void* bytes, size_t count, off_t at) {
  char link[40], path[4096] = {0};
  sprintf(link, "/proc/self/fd/%d", file);
  if (is("fails_at_close") && readlink(link, path, sizeof path - 1) > 0 && strstr(path, getenv("ODD_NAME")) &&
      has_lost++ == 0) {
    lost_in = file;
    return count;
  }
  return REAL(pwrite)(file, bytes, count, at);
}

ssize_t pwrite64(int file, const void* bytes, size_t count, off64_t at) {
  return pwrite(file, bytes, count, at);
}

int close(int file) {
  const int was_lost = file == lost_in;
  if (was_lost) lost_in = -1;
  const int result = REAL(close)(file);
  return was_lost ? fail(EDQUOT) : result;
}
