#include "model/cpp_library.hpp"

#include <dlfcn.h>
#include <link.h>

#include "model/run_compiler.hpp"

namespace halo {

std::string flags_for_own_cpp_library(const std::string& command) {
  const auto find = [&](const std::string& name) {
    const std::string said = run_compiler(command, "-print-file-name=" + name);
    return std::filesystem::path(said.substr(0, said.find('\n')));
  };
  static void* const library = dlopen("libstdc++.so.6", RTLD_LAZY | RTLD_NOLOAD);
  const link_map* own = nullptr;
  std::error_code unknown;
  if (library == nullptr || dlinfo(library, RTLD_DI_LINKMAP, &own) != 0 ||
      equivalent(find("libstdc++.so"), own->l_name, unknown) || !find("libstdc++.a").is_absolute())
    return "";
  // Since g++ 13, <iostream> names this symbol, and never calls it. It would bring in a second std::cout.
  return for_shell(own->l_name) +
         " -static-libstdc++ -Wl,--exclude-libs,libstdc++.a,--defsym,_ZSt21ios_base_library_initv=0";
}

}  // namespace halo
