#include "model/library.hpp"

#include <dlfcn.h>
#include <elf.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstring>
#include <deque>
#include <filesystem>
#include <mutex>
#include <system_error>

#include "agents/model_life.hpp"
#include "base/error.hpp"
#include "model/files.hpp"
#include "model/isolation.hpp"

namespace halo {
namespace {

constexpr size_t most_unused = 4;

/// A sanitizer needs its own heap, and writes in the code's data.
#ifdef HALO_SANITIZED
constexpr bool is_sanitized = true;
#else
constexpr bool is_sanitized = false;
#endif

struct Loader {
  std::mutex mutex;
  uint64_t loads = 0;
  std::deque<void*> unused;  ///< the oldest first
};

/// It is never destroyed, since a model may outlive main.
Loader& loader() {
  static auto* const the_one = new Loader;
  return *the_one;
}

/// The loader knows a library by its path, and a descriptor's number comes again. So the path spells `serial`
/// in binary, with separators that change nothing. It has the process's number, for a debugger.
std::string unique_path_of(int file, uint64_t serial) {
  std::string path = std::filesystem::canonical("/proc/self/fd").string() + "/";
  for (; serial != 0; serial /= 2) path += serial % 2 == 0 ? "/" : "./";
  return path + std::to_string(file);
}

void* open_library(const std::string& path) {
  void* library = dlopen(path.c_str(), RTLD_NOW | RTLD_LOCAL);
  if (library == nullptr) throw BadInput(fmt::format("the model's plug-in cannot be loaded: {}", dlerror()));
  return library;
}

}  // namespace

bool is_cut_short(ByteView plugin) {
  Elf64_Ehdr header;
  if (plugin.size() < sizeof header) return true;
  std::memcpy(&header, plugin.data(), sizeof header);
  return text_of(plugin).starts_with(ELFMAG) &&
         header.e_shoff + uint64_t{header.e_shnum} * header.e_shentsize > plugin.size();
}

Library::Library(ByteView plugin) {
  if (is_cut_short(plugin))
    throw BadInput("the model's plug-in cannot be loaded: it is cut short; build it again");
  Loader& all = loader();
  const std::scoped_lock lock(all.mutex);
  for (; all.unused.size() > most_unused; all.unused.pop_front()) {
    const ModelTeardown teardown;
    dlclose(all.unused.front());
  }
  if (!is_sanitized && !declares_shared_writes(plugin)) memory_.emplace(plugin);
  file_ = memfd_create("halo-model", MFD_CLOEXEC);
  if (file_ < 0) throw std::system_error(errno, std::generic_category(), "cannot hold the model in memory");
  try {
    const std::string path = unique_path_of(file_, all.loads++);
    write_file(path, isolated(plugin, is_sanitized ? nullptr : ModelMemory::replacement_for));
    handle_ = open_library(path);
  } catch (...) {
    close(file_);
    throw;
  }
}

void Library::set_up(const std::function<void()>& setup) { memory_ ? memory_->set_up(setup) : setup(); }

void Library::while_frozen(const std::function<void()>& work) {
  if (!memory_) return work();
  freeze();
  const std::unique_ptr<ModelMemory, void (*)(ModelMemory*)> undo(
      &*memory_, [](ModelMemory* memory) { memory->fill_again(); });
  work();
}

void Library::freeze() {
  if (memory_) memory_->freeze(handle_);
}

void Library::thaw() {
  if (memory_) memory_->thaw();
}

Library::~Library() {
  Loader& all = loader();
  const std::scoped_lock lock(all.mutex);
  all.unused.push_back(handle_);
  if (file_ >= 0) close(file_);
}

}  // namespace halo
