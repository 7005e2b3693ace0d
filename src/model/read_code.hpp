// halo checks the statics of the files that it compiles (initialisation.hpp). It marks those objects, and a
// static of any other code fails the run if it is first reached after `setup` (model_memory.hpp).
// See journal/unread-statics.md.
#pragma once

#include <filesystem>
#include <string>

namespace halo {

/// The header that a file must include if its object is to be marked.
std::filesystem::path header_of_read_code();

/// Points the object's calls that begin a static or a call_once at that header's functions. An object for
/// link-time optimisation has no calls yet, and stays unmarked.
void mark_as_read(const std::filesystem::path& object);

}  // namespace halo
