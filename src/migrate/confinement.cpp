#include "migrate/confinement.hpp"

#include <dlfcn.h>
#include <fmt/format.h>
#include <sys/mman.h>

#include <atomic>

#include "base/confinement.hpp"
#include "base/error.hpp"
#include "model/files.hpp"
#include "model/isolation.hpp"

namespace halo::migrate {
namespace {

std::atomic<int> answer_to_open = -EACCES;
std::atomic<bool> missed_input = false;

/// The loader's call, which is the first, gets the plug-in. The C library and the sanitizers can do without
/// the kernel's own files.
int open_plugin(std::string_view path) {
  if (!path.starts_with("/proc/") && !path.starts_with("/sys/")) missed_input = true;
  return answer_to_open.exchange(-EACCES);
}

char* miss_variable(const char* /*name*/) {
  missed_input = true;
  return nullptr;
}

const void* stand_in_for(std::string_view import) {
  if (import == "environ" || import == "__environ") missed_input = true;
  return import == "getenv" || import == "secure_getenv" ? reinterpret_cast<void*>(miss_variable) : nullptr;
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
  if (!confine(open_plugin)) throw BadInput("this machine's kernel cannot confine its plug-in");
  void* const library = dlopen(path.c_str(), RTLD_NOW | RTLD_LOCAL);
  if (library == nullptr) throw BadInput(fmt::format("the model's plug-in cannot be loaded: {}", dlerror()));
  return library;
}

bool has_missed_input() { return missed_input; }

}  // namespace halo::migrate
