// Has halosim translate a model that is written in Python, or run it under CPython.
#pragma once

#include <filesystem>
#include <vector>

#include "agents/model.hpp"
#include "model/description.pb.h"

namespace halo {

struct Translation {
  std::filesystem::path cpp;         ///< in the cache, under a name that only its text decides
  std::vector<stored::File> python;  ///< the files that it was made from
};

inline bool is_python(const std::filesystem::path& file) { return file.extension() == ".py"; }

/// Runs the file with $HALO_PYTHON, or else python3. Throws BadInput, which names the Python line.
Translation translate_python(const std::filesystem::path& file);

struct InterpretedStep {
  std::string digest;
  std::vector<double> observed;
};

/// Runs the model under CPython, which has this program's terminal, so that `print` and `pdb` work. Gives the
/// first state and those after it. Throws BadInput, with Python's traceback, if the model fails.
std::vector<InterpretedStep> interpret_python(const std::filesystem::path& file, const Settings& settings,
                                              uint64_t seed, uint64_t steps);

}  // namespace halo
