// Judges statics by their effect, and so also the forms that the check of the source misses
// (initialisation.hpp).
//
// Once a static has been initialised after `setup`, some calls are *tried* in two copies of the process. In
// one of them the statics are as `setup` left them, as they would be on a node that began with this call. If
// the results differ, they depend on who came first. A sound model cannot fail this, but a sample is no
// proof. See journal/bugs/static-that-halo-does-not-compile.md.
#pragma once

#include <memory>

#include "agents/model.hpp"
#include "model/model_memory.hpp"

namespace halo {

/// A call of the result throws if its trial fails. `memory` must outlive it.
std::unique_ptr<detail::Plugin> with_static_trials(std::unique_ptr<detail::Plugin> rules, const World& world,
                                                   ModelMemory& memory);

}  // namespace halo
