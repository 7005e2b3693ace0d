// No release before 0.2 recorded the options with which a model was built. This finds those that can have
// mattered. See journal/unrecorded-options.md.
#pragma once

#include "base/bytes.hpp"
#include "model/description.pb.h"

namespace halo {

/// `now` is how the model of the old `plugin` has been built again. Throws BadInput, which says what to give,
/// - if its files test a macro that neither they nor the command settle, with -D or -U, or
/// - if the plug-in's debugging data names a flag that changes what a source means, and the command lacks it.
void require_stated_options(ByteView plugin, const stored::Source& now);

/// A line of the files of `now`, such as "line 30 of cell.cpp", in which the old `plugin` has code at a
/// column where no token begins. The compiler was then given another text: the file has been edited, or a -D
/// has replaced a word. Empty if there is none, or if the plug-in has no line tables.
std::string line_compiled_otherwise(ByteView plugin, const stored::Source& now);

}  // namespace halo
