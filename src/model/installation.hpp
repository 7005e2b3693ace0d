// Where halo's own files are. A build folder, an installation and a package all have this shape.
#pragma once

#include <filesystem>

namespace halo {

struct Installation {
  std::filesystem::path program;  ///< the running executable
  std::filesystem::path headers, libraries, models, model_sources, shared_files;
};

/// Found from the running executable, so the whole folder may be moved.
const Installation& installation();

}  // namespace halo
