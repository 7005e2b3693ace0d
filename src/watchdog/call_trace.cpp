#include "watchdog/call_trace.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>

#include "agents/model_call.hpp"
#include "base/checksum.hpp"
#include "base/descriptor.hpp"
#include "host/machine.hpp"

namespace halo {
namespace {

namespace fs = std::filesystem;

constexpr const char* shared_memory = "/dev/shm";
constexpr std::string_view file_prefix = "halo-calls-";
constexpr auto age_of_litter = std::chrono::hours(48);
/// Beside the workers: the loop's thread and the compute thread.
constexpr size_t other_threads = 2;

/// The call sites follow.
struct alignas(CallSite) Header {
  uint64_t site_bytes = sizeof(CallSite);
  uint64_t run = 0;
  uint64_t epoch = 0;
  uint64_t memory_kills = 0;
};

/// Ages count up to the folder's last change, which is by the same clock as the files' times.
void remove_litter() {
  std::error_code error;
  const fs::file_time_type latest = fs::last_write_time(shared_memory, error);
  if (error) return;
  for (const fs::directory_entry& entry : fs::directory_iterator(shared_memory, error)) {
    if (!entry.path().filename().string().starts_with(file_prefix)) continue;
    const fs::file_time_type written = entry.last_write_time(error);
    if (!error && latest - written > age_of_litter) fs::remove(entry, error);
  }
}

/// How many processes the kernel has killed for their memory, on the whole machine.
uint64_t count_memory_kills() {
  std::ifstream file("/proc/vmstat");
  std::string name;
  for (uint64_t count = 0; file >> name >> count;) {
    if (name == "oom_kill") return count;
  }
  return 0;
}

/// Any user can put a file in that folder.
bool is_own_file(const fs::path& file) {
  struct stat status {};
  return lstat(file.c_str(), &status) == 0 && S_ISREG(status.st_mode) && status.st_uid == geteuid();
}

template <class Plain>
bool read(std::ifstream& file, Plain& value) {
  return static_cast<bool>(file.read(reinterpret_cast<char*>(&value), sizeof value));
}

}  // namespace

CallTrace::CallTrace(const fs::path& data_folder, size_t threads) : sites_(threads + other_threads) {
  const std::string owner = fmt::format("{} {}", machine_name(), fs::absolute(data_folder).string());
  file_ = fs::path(shared_memory) / fmt::format("{}{:016x}", file_prefix, checksum(view_of(owner)));
  setup_file_ = file_.string() + "-setup";
}

std::optional<Death> CallTrace::take_death() const {
  remove_litter();
  if (!is_own_file(file_)) return std::nullopt;
  std::ifstream file(file_, std::ios::binary);
  unlink(file_.c_str());
  Header header;
  if (!read(file, header) || header.site_bytes != sizeof(CallSite)) return std::nullopt;

  Death death;
  death.set_run(header.run);
  death.set_epoch(header.epoch);
  bool is_step_known = true;
  for (CallSite site; read(file, site);) {
    is_step_known &= site.has_step();
    death.set_step(std::max(death.step(), site.step));
    if (site.code != CallSite::Code::none) death.add_places(fit_for_metadata(site.describe()));
  }
  const bool for_memory = count_memory_kills() > header.memory_kills;
  if (!for_memory && death.places().empty()) return std::nullopt;
  death.set_cause(for_memory ? Death::OUT_OF_MEMORY : Death::KILLED);
  death.set_text(
      fmt::format("{} was running when its node was killed{}",
                  death.places().empty() ? fmt::format("step {}: no rule", death.step()) : death.places(0),
                  for_memory ? " for lack of memory" : ""));
  if (!is_step_known) death.clear_step();
  return death;
}

/// Each trace takes the addresses of the last, so a call that began under that one still has its site.
void CallTrace::begin(const ModelWork& work) {
  end();
  const size_t bytes = sizeof(Header) + sites_ * sizeof(CallSite);
  const int descriptor = open(file_.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0600);
  if (descriptor < 0) return;
  tracing_ = true;
  const int flags = MAP_SHARED | (mapping_ != nullptr ? MAP_FIXED : 0);
  void* const memory = posix_fallocate(descriptor, 0, static_cast<off_t>(bytes)) == 0
                           ? mmap(mapping_, bytes, PROT_READ | PROT_WRITE, flags, descriptor, 0)
                           : MAP_FAILED;
  close(descriptor);
  if (memory == MAP_FAILED) return end();
  mapping_ = memory;
  auto* const header =
      new (memory) Header{.run = work.run, .epoch = work.epoch, .memory_kills = count_memory_kills()};
  ThreadCalls::trace_into({reinterpret_cast<CallSite*>(header + 1), sites_});
}

void CallTrace::end() {
  ThreadCalls::trace_into({});
  if (std::exchange(tracing_, false)) unlink(file_.c_str());
}

KillsInSetup CallTrace::take_kills_in_setup() const {
  if (!is_own_file(setup_file_)) return {};
  std::ifstream file(setup_file_, std::ios::binary);
  end_setup();
  KillsInSetup kills;
  return read(file, kills) ? kills : KillsInSetup{};
}

void CallTrace::begin_setup(const KillsInSetup& if_killed) const {
  const Descriptor file(open(setup_file_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (file.is_open()) std::ignore = write(file.number(), &if_killed, sizeof if_killed);
}

void CallTrace::end_setup() const { unlink(setup_file_.c_str()); }

}  // namespace halo
