#include "migrate/confinement.hpp"

#include <dlfcn.h>
#include <elf.h>
#include <fmt/format.h>
#include <linux/audit.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sched.h>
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
#include <map>
#include <regex>
#include <sstream>
#include <vector>

#include "base/error.hpp"
#include "model/files.hpp"
#include "model/isolation.hpp"
#include "model/plain_build.hpp"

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

namespace fs = std::filesystem;

/// The descriptors of what the loader is to get, each once, by the last part of its path.
std::map<std::string, std::atomic<int>, std::less<>> prepared_files;
std::atomic<bool> missed_input = false;

/// Stands in for openat. The C library and the sanitizers can do without the kernel's own files, and the
/// loader without its cache.
void answer_open(int /*signal*/, siginfo_t* /*details*/, void* context) {
  ucontext_t& call = *static_cast<ucontext_t*>(context);
  const std::string_view path = std::bit_cast<const char*>(second_argument_in(call));
  const auto prepared = prepared_files.find(path.substr(path.rfind('/') + 1));
  const int answer = prepared != prepared_files.end() ? prepared->second.exchange(-EACCES) : -EACCES;
  if (answer < 0 && !path.starts_with("/proc/") && !path.starts_with("/sys/") && path != "/etc/ld.so.cache")
    missed_input = true;
  result_in(call) = answer;
}

char* miss_variable(const char* /*name*/) {
  missed_input = true;
  return nullptr;
}

const void* stand_in_for(std::string_view import) {
  if (import == "environ" || import == "__environ") missed_input = true;
  return import == "getenv" || import == "secure_getenv" ? reinterpret_cast<void*>(miss_variable) : nullptr;
}

std::string path_of_copy(int descriptor) { return fmt::format("/proc/self/fd/{}", descriptor); }

int copy_in_memory(ByteView library) {
  const int descriptor = memfd_create("halo-model", MFD_CLOEXEC);
  write_file(path_of_copy(descriptor), library);
  return descriptor;
}

std::vector<std::string> dynamic_names(ByteView library, std::initializer_list<int64_t> tags) {
  const Bytes entries = section_in(library, ".dynamic").value_or(Bytes());
  const std::string texts = string_of(section_in(library, ".dynstr").value_or(Bytes()));
  std::vector<std::string> names;
  for (size_t at = 0; at + sizeof(Elf64_Dyn) <= entries.size(); at += sizeof(Elf64_Dyn)) {
    const auto entry = load<Elf64_Dyn>(entries.data() + at);
    if (std::ranges::count(tags, entry.d_tag) != 0 && entry.d_un.d_val < texts.size())
      names.emplace_back(texts.c_str() + entry.d_un.d_val);
  }
  return names;
}

/// Those of LD_LIBRARY_PATH, and the system's.
std::vector<fs::path> folders_of_libraries() {
  void* const program = dlopen(nullptr, RTLD_NOW);
  Dl_serinfo sizes{};
  if (dlinfo(program, RTLD_DI_SERINFOSIZE, &sizes) != 0) return {};
  std::vector<Dl_serinfo> room(sizes.dls_size / sizeof sizes + 1, sizes);
  if (dlinfo(program, RTLD_DI_SERINFO, room.data()) != 0) return {};
  std::vector<fs::path> folders;
  for (const Dl_serpath& folder : std::span(&room[0].dls_serpath[0], sizes.dls_cnt))
    folders.emplace_back(folder.dls_name);
  folders.emplace_back("/usr/local/lib");
  return folders;
}

/// Copies what `library`, which lies in `home`, needs and this process lacks. None of their code runs yet.
void prepare_libraries_of(ByteView library, const fs::path& home, std::vector<fs::path> folders) {
  for (const std::string& list : dynamic_names(library, {DT_RPATH, DT_RUNPATH})) {
    std::istringstream own(std::regex_replace(list, std::regex(R"(\$ORIGIN|\$\{ORIGIN\})"), home.string()));
    auto next = folders.begin();
    for (std::string folder; std::getline(own, folder, ':');) next = folders.emplace(next, folder) + 1;
  }
  for (const std::string& name : dynamic_names(library, {DT_NEEDED})) {
    const auto found = std::ranges::find_if(folders, [&](const fs::path& folder) {
      std::error_code unreadable;
      return fs::is_regular_file(folder / name, unreadable);
    });
    if (found == folders.end() || dlopen(name.c_str(), RTLD_NOW | RTLD_NOLOAD) != nullptr) continue;
    const fs::path path = *found / name;
    if (prepared_files.contains(path.filename().native()) ||
        path.filename().native().find(".so") == std::string::npos)
      continue;
    const Bytes needed = read_file(path);
    if (!section_in(needed, ".dynamic")) continue;
    // Those of the system read variables only to tune themselves.
    const bool is_of_system = path.native().starts_with("/lib") || path.native().starts_with("/usr/lib");
    prepared_files[path.filename()] =
        is_of_system ? copy_in_memory(needed) : copy_in_memory(isolated(needed, stand_in_for));
    prepare_libraries_of(needed, path.parent_path(), folders);
  }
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
  prepare_libraries_of(plugin, {}, folders_of_libraries());
  const int copy = copy_in_memory(isolated(plugin, stand_in_for));
  prepared_files[std::to_string(copy)] = copy;
  const std::string path = path_of_copy(copy);
  confine();
  void* const library = dlopen(path.c_str(), RTLD_NOW | RTLD_LOCAL);
  if (library == nullptr) throw BadInput(fmt::format("the model's plug-in cannot be loaded: {}", dlerror()));
  return library;
}

bool has_missed_input() { return missed_input; }

}  // namespace halo::migrate
