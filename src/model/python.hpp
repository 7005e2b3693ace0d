// Has halosim translate a model that is written in Python.
#pragma once

#include <filesystem>
#include <vector>

#include "model/description.pb.h"

namespace halo {

struct Translation {
  std::filesystem::path cpp;         ///< in the cache, under a name that only its text decides
  std::vector<stored::File> python;  ///< the files that it was made from
};

inline bool is_python(const std::filesystem::path& file) { return file.extension() == ".py"; }

/// Runs the file with $HALO_PYTHON, or else python3. Throws BadInput, which names the Python line.
Translation translate_python(const std::filesystem::path& file);

}  // namespace halo
