// A run's model as it is stored: a plug-in, followed by a description that needs no code to be read.
//
// Loaders ignore what follows a shared object, so the whole is still a plug-in.
#pragma once

#include <optional>

#include "agents/model.hpp"
#include "base/bytes.hpp"
#include "model/description.pb.h"

namespace halo {

/// Rises with each release that computes other bits for some model than the release before it.
inline constexpr uint32_t results_version = 4;

stored::Release this_release();

/// `plugin` with `description` in place of any that it had. Equal arguments give equal bytes.
Bytes with_description(ByteView plugin, const stored::Description& description);

/// Nothing if `model` is a bare plug-in. Throws Corrupt.
std::optional<stored::Description> description_in(ByteView model);

/// For what a run has stored. Throws BadInput, which names `halo migrate`, if that is a bare plug-in.
stored::Description description_of_run(ByteView model);

/// The tables and images that are stored in `model`, together with `others`. Throws Corrupt.
Datasets datasets_in(ByteView model, Datasets others = {});

/// `model` without its description.
ByteView plugin_in(ByteView model);

/// Whether the description's plug-in may be loaded by this program. Otherwise it must be built again.
bool is_for_this_release(const stored::Description& description);

}  // namespace halo
