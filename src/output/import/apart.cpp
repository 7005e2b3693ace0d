#include "output/import/apart.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <cstring>
#include <filesystem>

#include "base/confinement.hpp"
#include "base/error.hpp"
#include "output/spill.hpp"

namespace halo {
namespace {

/// The first letter of a child's report. The rest is an error's text.
enum Ending : char { done = 'd', bad_input = 'b', failed = 'f' };

[[noreturn]] void fail_for_room(int error) {
  throw std::system_error(
      error, std::generic_category(),
      "cannot keep the imported rows in a temporary file; set TMPDIR to a folder with room");
}

/// Of a confined child.
struct OnlyFile {
  std::string_view path;
  int descriptor = -EACCES;
} only_file;

std::atomic<bool> has_read_confined = false;  ///< so that only the first child warns

int open_only_file(std::string_view path) {
  if (path != only_file.path) return -EACCES;
  if (only_file.descriptor < 0) return only_file.descriptor;
  syscall(SYS_lseek, only_file.descriptor, 0, SEEK_SET);
  return static_cast<int>(syscall(SYS_dup, only_file.descriptor));
}

/// It may hold tokens and passwords, which a reader that a file has taken over could put among the rows.
void wipe_environment() {
  for (char** variable = environ; variable != nullptr && *variable != nullptr; ++variable) {
    if (!std::string_view(*variable).starts_with("HDF5_")) explicit_bzero(*variable, std::strlen(*variable));
  }
}

/// Returns false if the kernel cannot do that.
bool confine_to(const std::string& file, std::initializer_list<int> outputs) {
  namespace fs = std::filesystem;
  for (const fs::path& link : std::vector<fs::path>(fs::directory_iterator("/proc/self/fd"), {})) {
    const int number = std::stoi(link.filename());
    std::error_code is_closed;  // `file` may be named by a descriptor.
    if (std::ranges::count(outputs, number) == 0 && !fs::equivalent(link, file, is_closed)) close(number);
  }
  const int descriptor = open(file.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC);
  only_file = {file, descriptor < 0 ? -errno : descriptor};
  wipe_environment();
  // clang-format off
  return confine(open_only_file, {SYS_dup, SYS_lseek, SYS_flock, SYS_fstatfs, SYS_ftruncate, SYS_setitimer,
#ifdef __x86_64__
                                  SYS_stat, SYS_lstat, SYS_readlink,
#endif
                                  SYS_readlinkat, SYS_madvise});
  // clang-format on
}

/// `readable` is null for a child that is not confined.
[[noreturn]] void be_child(const std::function<void(ApartOutput&)>& work, std::FILE* out, std::FILE* report,
                           const std::string* readable) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  const rlimit no_core{};
  setrlimit(RLIMIT_CORE, &no_core);
  for (const int signal : {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGABRT, SIGPROF}) std::signal(signal, SIG_DFL);
  std::string text(1, done);
  try {
    if (readable != nullptr && !confine_to(*readable, {fileno(out), fileno(report), STDERR_FILENO}) &&
        !has_read_confined) {
      fmt::print(stderr,
                 "halo: warning: this kernel has no seccomp, so the HDF5 library reads {} with your rights. "
                 "Import only files that you trust.\n",
                 *readable);
    }
    ApartOutput output(out);
    ApartOutput::show_progress();
    work(output);
    if (std::fflush(out) != 0) fail_for_room(errno);
  } catch (const BadInput& error) {
    text = fmt::format("{:c}{}", +bad_input, error.what());
  } catch (const std::system_error& error) {
    text = fmt::format("{:c}{}", +failed, error.what());
  } catch (...) {
    _exit(1);
  }
  _exit(ftruncate(fileno(out), text[0] == done ? ftello(out) : 0) != 0 ||
        write(fileno(report), text.data(), text.size()) < 0);
}

std::shared_ptr<std::FILE> read_in_child(const std::string& file,
                                         const std::function<void(ApartOutput&)>& work, bool is_confined) {
  std::shared_ptr<std::FILE> out = scratch_file();
  const std::shared_ptr<std::FILE> report = scratch_file();
  const pid_t child = fork();
  if (child < 0)
    throw std::system_error(errno, std::generic_category(), "cannot start a process to read " + file);
  if (child == 0) be_child(work, out.get(), report.get(), is_confined ? &file : nullptr);
  if (is_confined) has_read_confined = true;
  while (waitpid(child, nullptr, 0) < 0 && errno == EINTR) continue;

  const std::string text = text_in(report.get());
  if (text.empty())
    throw BadInput(file + " is damaged: the process that read it crashed, looped or ran out of memory");
  if (text[0] == bad_input) throw BadInput(text.substr(1));
  if (text[0] != done) throw std::runtime_error(text.substr(1));
  return out;
}

}  // namespace

void ApartOutput::write(const void* bytes, size_t count) {
  if (count != 0 && std::fwrite(bytes, 1, count, file_) != count) fail_for_room(errno);
}

void ApartOutput::expect_room_for(double bytes) const {
  struct statvfs disk {};
  if (fstatvfs(fileno(file_), &disk) != 0 || disk.f_blocks == 0) return;
  if (bytes > static_cast<double>(disk.f_bavail) * static_cast<double>(disk.f_frsize)) {
    throw BadInput(fmt::format(
        "the imported rows take {:.3g} GB in a temporary file; set TMPDIR to a folder with that room",
        bytes / 1e9));
  }
}

void ApartOutput::show_progress(time_t most_processor_seconds) {
  const itimerval limit{.it_value = {.tv_sec = most_processor_seconds}};
  setitimer(ITIMER_PROF, &limit, nullptr);
}

std::shared_ptr<std::FILE> read_apart(const std::string& file,
                                      const std::function<void(ApartOutput&)>& work) {
  return read_in_child(file, work, /*is_confined=*/false);
}

std::shared_ptr<std::FILE> read_confined(const std::string& file,
                                         const std::function<void(ApartOutput&)>& work) {
  return read_in_child(file, work, /*is_confined=*/true);
}

std::string text_in(std::FILE* file) {
  std::string text;
  std::array<char, 65536> block;
  while (true) {
    const ssize_t count = pread(fileno(file), block.data(), block.size(), std::ssize(text));
    if (count < 0) throw std::system_error(errno, std::generic_category(), "cannot read a temporary file");
    if (count == 0) return text;
    text.append(block.data(), count);
  }
}

}  // namespace halo
