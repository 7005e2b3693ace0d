// The functions that the packaged programs take from a glibc newer than 2.28, written with what 2.28 has.
// Every packaged program loads this library before glibc, so that new systems test what old ones run.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <link.h>
#include <malloc.h>
#include <pthread.h>
#include <signal.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

// Zero is always safe: it makes libstdc++ use atomic reference counts.
char __libc_single_threaded = 0;

// On x86-64 the kernel's struct stat is glibc's, and so is struct stat64.
int fstatat(int folder, const char* path, struct stat* out, int flags) {
  return (int)syscall(SYS_newfstatat, folder, path, out, flags);
}
int stat(const char* path, struct stat* out) { return (int)syscall(SYS_stat, path, out); }
int lstat(const char* path, struct stat* out) { return (int)syscall(SYS_lstat, path, out); }
int fstat(int file, struct stat* out) { return (int)syscall(SYS_fstat, file, out); }
int stat64(const char* path, struct stat64* out) { return (int)syscall(SYS_stat, path, out); }
int lstat64(const char* path, struct stat64* out) { return (int)syscall(SYS_lstat, path, out); }
int fstat64(int file, struct stat64* out) { return (int)syscall(SYS_fstat, file, out); }

pid_t gettid(void) { return (pid_t)syscall(SYS_gettid); }
int tgkill(pid_t process, pid_t thread, int signal) {
  return (int)syscall(SYS_tgkill, process, thread, signal);
}

// Profiles' timers send signals, which needs nothing of glibc's. A timer_t holds the kernel's number.
int timer_create(clockid_t clock, struct sigevent* event, timer_t* timer) {
  int number = 0;
  if (event != NULL && event->sigev_notify == SIGEV_THREAD) return errno = EINVAL, -1;
  if (syscall(SYS_timer_create, clock, event, &number) != 0) return -1;
  *timer = (timer_t)(intptr_t)number;
  return 0;
}
int timer_settime(timer_t timer, int flags, const struct itimerspec* next, struct itimerspec* last) {
  return (int)syscall(SYS_timer_settime, (intptr_t)timer, flags, next, last);
}
int timer_delete(timer_t timer) { return (int)syscall(SYS_timer_delete, (intptr_t)timer); }

uint32_t arc4random(void) {
  uint32_t value = 0;
  while (syscall(SYS_getrandom, &value, sizeof value, 0) != sizeof value) {
    if (errno != EINTR) abort();
  }
  return value;
}

// Only the compiler's report on its own memory calls this.
struct mallinfo2 mallinfo2(void) {
  const struct mallinfo2 unknown = {0};
  return unknown;
}

static void close_or_mark(int file, int flags) {
  (flags & CLOSE_RANGE_CLOEXEC) != 0 ? fcntl(file, F_SETFD, FD_CLOEXEC) : close(file);
}

// Kernels before 5.11 lack this call or its flag. It is used between fork and exec, so it allocates nothing.
int close_range(unsigned lowest, unsigned highest, int flags) {
  const int folder = open("/proc/self/fd", O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (folder < 0) {
    struct rlimit limit = {0};
    getrlimit(RLIMIT_NOFILE, &limit);
    for (rlim_t file = lowest; file <= highest && file < limit.rlim_cur; ++file)
      close_or_mark((int)file, flags);
    return 0;
  }
  struct Entry {
    uint64_t inode, next;
    uint16_t bytes;
    uint8_t type;
    char name[];
  };
  _Alignas(struct Entry) char buffer[4096];
  for (long bytes = 0; (bytes = syscall(SYS_getdents64, folder, buffer, sizeof buffer)) > 0;) {
    for (long at = 0; at < bytes;) {
      const struct Entry* entry = (const struct Entry*)(buffer + at);
      at += entry->bytes;
      if (entry->name[0] == '.') continue;
      unsigned file = 0;
      for (const char* digit = entry->name; *digit != 0; ++digit) file = 10 * file + (unsigned)(*digit - '0');
      if (lowest <= file && file <= highest && (int)file != folder) close_or_mark((int)file, flags);
    }
  }
  return close(folder);
}

void closefrom(int lowest) { close_range((unsigned)lowest, ~0U, 0); }

static int wait_by_wall_clock(pthread_cond_t* condition, pthread_mutex_t* mutex, clockid_t clock,
                              const struct timespec* deadline) {
  const int64_t second = 1000000000, longest_wait_s = 3600;
  struct timespec now, wall;
  clock_gettime(clock, &now);
  clock_gettime(CLOCK_REALTIME, &wall);
  if (deadline->tv_sec < now.tv_sec) return ETIMEDOUT;
  const int shortened = deadline->tv_sec - now.tv_sec > longest_wait_s;
  const int64_t left_ns = shortened
                              ? longest_wait_s * second
                              : (deadline->tv_sec - now.tv_sec) * second + deadline->tv_nsec - now.tv_nsec;
  const int64_t end_ns = wall.tv_sec * second + wall.tv_nsec + left_ns;
  const struct timespec end = {.tv_sec = end_ns / second, .tv_nsec = end_ns % second};
  const int result = pthread_cond_timedwait(condition, mutex, &end);
  return shortened && result == ETIMEDOUT ? 0 : result;  // callers expect spurious wake-ups
}

// Before glibc 2.30 a wait can only be timed by the wall clock, and setting that clock back prolongs it.
// So this one function prefers glibc's own.
int pthread_cond_clockwait(pthread_cond_t* condition, pthread_mutex_t* mutex, clockid_t clock,
                           const struct timespec* deadline) {
  __typeof__(pthread_cond_clockwait)* const own = dlsym(RTLD_NEXT, "pthread_cond_clockwait");
  return (own != NULL ? own : wait_by_wall_clock)(condition, mutex, clock, deadline);
}

// libgcc finds the unwind table of an address with this, for each frame that an exception passes.
struct Search {
  uintptr_t address;
  struct dl_find_object* found;
};

static int look_in_object(struct dl_phdr_info* object, size_t size, void* argument) {
  (void)size;
  const struct Search* search = argument;
  uintptr_t low = UINTPTR_MAX, high = 0, table = 0;
  int holds_address = 0;
  for (int index = 0; index < object->dlpi_phnum; ++index) {
    const Elf64_Phdr* segment = &object->dlpi_phdr[index];
    const uintptr_t start = object->dlpi_addr + segment->p_vaddr, end = start + segment->p_memsz;
    if (segment->p_type == PT_GNU_EH_FRAME) table = start;
    if (segment->p_type != PT_LOAD) continue;
    holds_address |= start <= search->address && search->address < end;
    if (start < low) low = start;
    if (end > high) high = end;
  }
  if (!holds_address) return 0;
  *search->found = (struct dl_find_object){
      .dlfo_map_start = (void*)low, .dlfo_map_end = (void*)high, .dlfo_eh_frame = (void*)table};
  return 1;
}

int _dl_find_object(void* address, struct dl_find_object* found) {
  struct Search search = {(uintptr_t)address, found};
  return dl_iterate_phdr(look_in_object, &search) == 1 ? 0 : -1;
}

// A program linked with glibc 2.34 or later leaves it to glibc to run its constructors. An older glibc
// expects to be handed a function that does so, and a newer one still accepts that.
typedef void Constructor(int, char**, char**);
typedef int Main(int, char**, char**);

static int take_first_object(struct dl_phdr_info* object, size_t size, void* program) {
  (void)size;
  *(struct dl_phdr_info*)program = (struct dl_phdr_info){
      .dlpi_addr = object->dlpi_addr, .dlpi_phdr = object->dlpi_phdr, .dlpi_phnum = object->dlpi_phnum};
  return 1;
}

static void run_constructors(int count, char** arguments, char** environment) {
  struct dl_phdr_info program;
  dl_iterate_phdr(take_first_object, &program);
  const Elf64_Dyn* entry = NULL;
  for (int index = 0; index < program.dlpi_phnum; ++index) {
    if (program.dlpi_phdr[index].p_type == PT_DYNAMIC)
      entry = (const Elf64_Dyn*)(program.dlpi_addr + program.dlpi_phdr[index].p_vaddr);
  }
  Constructor *first = NULL, **others = NULL;
  size_t other_count = 0;
  for (; entry != NULL && entry->d_tag != DT_NULL; ++entry) {
    if (entry->d_tag == DT_INIT) first = (Constructor*)(program.dlpi_addr + entry->d_un.d_ptr);
    if (entry->d_tag == DT_INIT_ARRAY) others = (Constructor**)(program.dlpi_addr + entry->d_un.d_ptr);
    if (entry->d_tag == DT_INIT_ARRAYSZ) other_count = entry->d_un.d_val / sizeof *others;
  }
  if (first != NULL) first(count, arguments, environment);
  for (size_t index = 0; index < other_count; ++index) others[index](count, arguments, environment);
}

int __libc_start_main(Main* run, int count, char** arguments, Constructor* construct, void (*destroy)(void),
                      void (*unload)(void), void* stack_end) {
  __typeof__(__libc_start_main)* const start = dlvsym(RTLD_NEXT, "__libc_start_main", "GLIBC_2.2.5");
  return start(run, count, arguments, construct != NULL ? construct : run_constructors, destroy, unload,
               stack_end);
}
