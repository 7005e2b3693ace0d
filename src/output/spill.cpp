#include "output/spill.hpp"

#include <unistd.h>

#include <cstdlib>
#include <filesystem>

namespace halo {

std::shared_ptr<std::FILE> scratch_file() {
  std::string path = std::filesystem::temp_directory_path() / "halo-XXXXXX";
  const int descriptor = mkstemp(path.data());
  std::FILE* file = descriptor < 0 ? nullptr : fdopen(descriptor, "w+b");
  if (file == nullptr) throw std::system_error(errno, std::generic_category(), "cannot make " + path);
  unlink(path.c_str());
  return {file, [](std::FILE* open) { std::fclose(open); }};
}

}  // namespace halo
