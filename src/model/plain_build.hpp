// A plug-in carries a second shared object, its plain build: the same rules, compiled with less optimisation.
// The reference runs that, so that an optimiser's mistake is unlikely to be in both.
//
// It lies in a section that is never loaded, and so travels wherever the plug-in's bytes do.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.hpp"
#include "model/description.pb.h"

namespace halo {

std::optional<Bytes> section_in(ByteView plugin, std::string_view wanted);

/// The plain build in `plugin`, to be given to load_model. A plug-in that was built by hand has none.
std::optional<Bytes> plain_build_in(ByteView plugin);

/// Assembler source that makes the file `plain_build` a part of any plug-in that it is linked into.
std::string assembly_that_embeds(const std::filesystem::path& plain_build);

/// Does what the compiler's `command`, with its `-o OBJECT -c SOURCE`, would do, for either build. But
/// `last_flags` override its own, and the source's settings for the optimiser are left out. Returns the
/// warnings. For the plain build, it throws BadInput as compile_and_inspect and check_purity do.
/// With -DHALO_LIBRARY among those flags, it zeroes nothing and checks less.
std::string compile_plainly(std::vector<std::string> command, const std::string& last_flags);

/// What compile_plainly has made the fast build's `objects` from.
stored::Source source_of_objects(const std::vector<std::string>& objects);

}  // namespace halo
