// Gives a stored run the model that has been built again for it.
#pragma once

#include "output/saved_run.hpp"

namespace halo::cli {

/// What the user has said about the model that is built again.
struct Renewal {
  std::string model;  ///< empty, unless they have named it
  bool other_compiler = false;
};

/// Amends `run` with `renewed`, which is from `renewed_model`. If the run's release did not record the
/// compiler's options, either the user has stated them or `renewed` must compute the first saved step again.
/// Otherwise throws BadInput. See journal/unrecorded-options.md.
void adopt_model(SavedRun& run, Bytes renewed, const Renewal& renewal);

}  // namespace halo::cli
