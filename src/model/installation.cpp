#include "model/installation.hpp"

namespace halo {

const Installation& installation() {
  static const Installation found = [] {
    const std::filesystem::path program = std::filesystem::read_symlink("/proc/self/exe");
    const std::filesystem::path root = program.parent_path().parent_path();
    return Installation{.program = program,
                        .headers = root / "include",
                        .libraries = root / "lib",
                        .models = root / "lib/halo/models",
                        .model_sources = root / "lib/halo/model_sources",
                        .shared_files = root / "share/halo"};
  }();
  return found;
}

}  // namespace halo
