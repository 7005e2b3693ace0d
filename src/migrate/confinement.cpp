#include "migrate/confinement.hpp"

#include <dlfcn.h>
#include <fmt/format.h>
#include <linux/audit.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <ucontext.h>
#include <unistd.h>

#include <atomic>
#include <bit>
#include <csignal>
#include <cstring>
#include <vector>

#include "base/error.hpp"
#include "model/files.hpp"
#include "model/isolation.hpp"

namespace halo::migrate {
namespace {

#ifdef __x86_64__
constexpr uint32_t own_architecture = AUDIT_ARCH_X86_64;
constexpr int access_call = SYS_access;
auto& result_in(ucontext_t& call) { return call.uc_mcontext.gregs[REG_RAX]; }
auto& second_argument_in(ucontext_t& call) { return call.uc_mcontext.gregs[REG_RSI]; }
#else
constexpr uint32_t own_architecture = AUDIT_ARCH_AARCH64;
constexpr int access_call = SYS_faccessat;
auto& result_in(ucontext_t& call) { return call.uc_mcontext.regs[0]; }
auto& second_argument_in(ucontext_t& call) { return call.uc_mcontext.regs[1]; }
#endif

std::atomic<int> answer_to_open = -EACCES;
std::atomic<bool> missed_input = false;

/// Stands in for openat. The loader's call, which is the first, gets the plug-in. The C library and the
/// sanitizers can do without the kernel's own files.
void answer_open(int /*signal*/, siginfo_t* /*details*/, void* context) {
  ucontext_t& call = *static_cast<ucontext_t*>(context);
  const std::string_view path = std::bit_cast<const char*>(second_argument_in(call));
  if (!path.starts_with("/proc/") && !path.starts_with("/sys/")) missed_input = true;
  result_in(call) = answer_to_open.exchange(-EACCES);
}

char* miss_variable(const char* /*name*/) {
  missed_input = true;
  return nullptr;
}

const void* stand_in_for(std::string_view import) {
  if (import == "environ" || import == "__environ") missed_input = true;
  return import == "getenv" || import == "secure_getenv" ? reinterpret_cast<void*>(miss_variable) : nullptr;
}

std::vector<sock_filter> confining_filter() {
  std::vector<sock_filter> filter;
  const auto look_at = [&](uint32_t offset) { filter.push_back(BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offset)); };
  const auto skip = [&](uint32_t value, uint8_t if_equal, uint8_t otherwise) {
    filter.push_back(BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, value, if_equal, otherwise));
  };
  const auto answer = [&](uint32_t verdict) { filter.push_back(BPF_STMT(BPF_RET | BPF_K, verdict)); };
  const auto answer_if = [&](uint32_t value, uint32_t verdict) { skip(value, 0, 1), answer(verdict); };
  constexpr uint32_t denied = SECCOMP_RET_ERRNO | EPERM;

  look_at(offsetof(seccomp_data, arch));
  skip(own_architecture, 1, 0);
  answer(denied);
  look_at(offsetof(seccomp_data, nr));
  answer_if(SYS_openat, SECCOMP_RET_TRAP);
  for (const uint32_t call :
       {SYS_write,          SYS_writev,       SYS_close,       SYS_fstat,       SYS_newfstatat,
        SYS_mmap,           SYS_mprotect,     SYS_munmap,      SYS_mremap,      SYS_brk,
        SYS_futex,          SYS_pipe2,        SYS_getpid,      SYS_gettid,      SYS_clock_gettime,
        SYS_rt_sigprocmask, SYS_rt_sigreturn, SYS_sigaltstack, SYS_sched_yield, SYS_exit,
        SYS_exit_group})
    answer_if(call, SECCOMP_RET_ALLOW);
  // These change nothing, and a `setup` would take their failure for an answer.
  for (const uint32_t call :
       {access_call, SYS_getcwd, SYS_uname, SYS_getuid, SYS_geteuid, SYS_sched_getaffinity, SYS_sysinfo})
    answer_if(call, SECCOMP_RET_ALLOW);
  // The standard errors may be a terminal, which must not be read.
  skip(SYS_read, 2, 0);
  skip(SYS_pread64, 1, 0);
  answer(denied);
  look_at(offsetof(seccomp_data, args));
  answer_if(STDERR_FILENO, denied);
  answer(SECCOMP_RET_ALLOW);
  return filter;
}

void confine() {
  for (char** variable = environ; *variable != nullptr; ++variable)
    std::memset(*variable, 0, std::strlen(*variable));
  const rlimit no_core{};
  struct sigaction action {};
  action.sa_sigaction = answer_open;
  action.sa_flags = SA_SIGINFO;
  std::vector<sock_filter> filter = confining_filter();
  const sock_fprog program{static_cast<uint16_t>(filter.size()), filter.data()};
  if (setrlimit(RLIMIT_CORE, &no_core) != 0 || sigaction(SIGSYS, &action, nullptr) != 0 ||
      prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) != 0 ||
      syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_TSYNC, &program) != 0)
    throw BadInput("this machine's kernel cannot confine its plug-in");
}

}  // namespace

void* load_confined(ByteView plugin) {
  // All that the releases linked a model with. One that this machine lacks may not be needed.
  for (const char* library : {"libstdc++.so.6", "libgcc_s.so.1", "libm.so.6", "libmvec.so.1", "libsleef.so.3",
                              "libpthread.so.0", "libdl.so.2"})
    dlopen(library, RTLD_NOW | RTLD_LOCAL);
  answer_to_open = memfd_create("halo-model", MFD_CLOEXEC);
  const std::string path = fmt::format("/proc/self/fd/{}", answer_to_open.load());
  write_file(path, isolated(plugin, stand_in_for));
  confine();
  void* const library = dlopen(path.c_str(), RTLD_NOW | RTLD_LOCAL);
  if (library == nullptr) throw BadInput(fmt::format("the model's plug-in cannot be loaded: {}", dlerror()));
  return library;
}

bool has_missed_input() { return missed_input; }

}  // namespace halo::migrate
