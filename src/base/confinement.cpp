#include "base/confinement.hpp"

#include <linux/audit.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <ucontext.h>
#include <unistd.h>

#include <atomic>
#include <bit>
#include <csignal>
#include <cstddef>
#include <vector>

namespace halo {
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

std::atomic<OpenStandIn> open_stand_in = nullptr;

void answer_open(int /*signal*/, siginfo_t* /*details*/, void* context) {
  ucontext_t& call = *static_cast<ucontext_t*>(context);
  result_in(call) = open_stand_in.load()(std::bit_cast<const char*>(second_argument_in(call)));
}

std::vector<sock_filter> confining_filter(std::initializer_list<int> further_calls) {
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
  for (const uint32_t call : further_calls) answer_if(call, SECCOMP_RET_ALLOW);
  // A thread shares this filter. The C library falls back from clone3, whose flags no filter can see.
  for (const uint32_t call : {SYS_rseq, SYS_set_robust_list}) answer_if(call, SECCOMP_RET_ALLOW);
  answer_if(SYS_clone3, SECCOMP_RET_ERRNO | ENOSYS);
  skip(SYS_clone, 0, 4);
  look_at(offsetof(seccomp_data, args));
  filter.push_back(BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, CLONE_THREAD, 0, 1));
  answer(SECCOMP_RET_ALLOW);
  answer(denied);
  // The standard errors may be a terminal, which must not be read.
  skip(SYS_read, 2, 0);
  skip(SYS_pread64, 1, 0);
  answer(denied);
  look_at(offsetof(seccomp_data, args));
  answer_if(STDERR_FILENO, denied);
  answer(SECCOMP_RET_ALLOW);
  return filter;
}

}  // namespace

bool confine(OpenStandIn open, std::initializer_list<int> further_calls) {
  open_stand_in = open;
  const rlimit no_core{};
  struct sigaction action {};
  action.sa_sigaction = answer_open;
  action.sa_flags = SA_SIGINFO;
  sigaddset(&action.sa_mask, SIGSYS);
  std::vector<sock_filter> filter = confining_filter(further_calls);
  const sock_fprog program{static_cast<uint16_t>(filter.size()), filter.data()};
  return setrlimit(RLIMIT_CORE, &no_core) == 0 && sigaction(SIGSYS, &action, nullptr) == 0 &&
         pthread_sigmask(SIG_UNBLOCK, &action.sa_mask, nullptr) == 0 &&
         prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 &&
         syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_TSYNC, &program) == 0;
}

}  // namespace halo
