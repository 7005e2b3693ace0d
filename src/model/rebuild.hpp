// Builds a model again from the sources that are stored with a run.
#pragma once

#include "model/compile.hpp"

namespace halo {

/// Whether a flag only chooses what a source means. No other stored flag is obeyed: it might load code into
/// the compiler, or have it write files.
bool is_language_flag(const std::string& flag);

/// The usual compiler, unless the other is of the family that built the model: they order the arguments
/// of a call differently.
std::string compiler_for(const stored::Source& source);

/// Whether rebuild_model has what it needs.
bool can_rebuild(const stored::Source& source);

/// What was linked into `plugin` beside `source`, and is missing from a new build of those same sources. That
/// may still link, with weak defaults in a library's place. Nothing if the user has done the linking.
std::vector<std::string> lost_libraries(ByteView plugin, const stored::Source& source,
                                        const BuiltModel& built);

/// A shipped model is this release's. For another, the files are written to a folder in the cache, and this
/// machine's compiler builds them there. The result keeps the paths that they had.
///
/// A run may be somebody else's. So no stored path is written to, and no stored command is run. The compiler
/// is given only the macros, and the flags that are known to do nothing but set what the source means.
/// The result's warnings name any others. Throws BadInput, also if it has read anything else than the stored
/// files.
BuiltModel rebuild_model(const stored::Source& source);

}  // namespace halo
