// Has halosim translate a model that is written in Python, or run it under CPython. The other end is
// python/halosim/lang/handover.py, which describes what passes between the two.
#pragma once

#include <filesystem>
#include <map>
#include <vector>

#include "agents/model.hpp"
#include "model/description.pb.h"

namespace halo {

struct Translation {
  std::filesystem::path cpp;        ///< in the cache, under a name that only its text decides
  uint64_t meaning = 0;             ///< see stored::File
  std::vector<stored::File> input;  ///< the files that it was made from
};

inline bool is_python(const std::filesystem::path& file) { return file.extension() == ".py"; }
/// halosim hands a class over as such a file.
inline bool is_translation(const std::filesystem::path& file) { return file.extension() == ".translation"; }

/// Runs a .py file with $HALO_PYTHON, or else python3. Throws BadInput, which names the Python line.
Translation translation_of(const std::filesystem::path& file);

struct InterpretedStep {
  std::string digest, digest_of_rows;
  std::vector<double> observed;
};

struct CaseForPython {
  uint64_t seed = 0, steps = 0;
  std::map<std::string, std::vector<double>> parameters;  ///< as from `numbers_of`
};

/// Runs the model under CPython, which has this program's terminal, so that `print` and `pdb` work. Gives the
/// first state and those after it. Throws BadInput, with Python's traceback, if the model fails. A class is
/// run by the Python that has it, for which the standard input must be a socket.
std::vector<InterpretedStep> interpret_python(const std::filesystem::path& file, const CaseForPython& asked);

}  // namespace halo
