#include "migrate/confinement.hpp"

#include <dlfcn.h>
#include <elf.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <cstring>
#include <map>
#include <regex>
#include <sstream>
#include <vector>

#include "base/confinement.hpp"
#include "base/error.hpp"
#include "model/files.hpp"
#include "model/isolation.hpp"
#include "model/plain_build.hpp"

namespace halo::migrate {
namespace {

namespace fs = std::filesystem;

/// The descriptors of what the loader is to get, each once, by the last part of its path.
std::map<std::string, std::atomic<int>, std::less<>> prepared_files;
std::atomic<bool> missed_input = false;

/// Stands in for openat. The C library and the sanitizers can do without the kernel's own files, and the
/// loader without its cache.
int open_prepared(std::string_view path) {
  const auto prepared = prepared_files.find(path.substr(path.rfind('/') + 1));
  const int answer = prepared != prepared_files.end() ? prepared->second.exchange(-EACCES) : -EACCES;
  if (answer < 0 && !path.starts_with("/proc/") && !path.starts_with("/sys/") && path != "/etc/ld.so.cache")
    missed_input = true;
  return answer;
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
  for (char** variable = environ; *variable != nullptr; ++variable)
    std::memset(*variable, 0, std::strlen(*variable));
  if (!confine(open_prepared)) throw BadInput("this machine's kernel cannot confine its plug-in");
  void* const library = dlopen(path.c_str(), RTLD_NOW | RTLD_LOCAL);
  if (library == nullptr) throw BadInput(fmt::format("the model's plug-in cannot be loaded: {}", dlerror()));
  return library;
}

bool has_missed_input() { return missed_input; }

}  // namespace halo::migrate
