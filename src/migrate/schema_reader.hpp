// Has a confined process of its own read the schema of a release's plug-in, so that reading somebody's run
// gives their code no rights. See journal/bugs/reading-old-archive-runs-code.md.
#pragma once

#include <span>
#include <string_view>

#include "migrate/released_plugin.hpp"

namespace halo::migrate {

/// What `read_released_schema` gives. Throws BadInput, also if the plug-in needs a file.
ReleasedSchema read_schema_confined(ByteView plugin, const Settings& settings);

/// The program's first argument, if it is that process. It passes the others to `be_schema_reader`.
inline constexpr std::string_view schema_reader_option = "--read-released-schema";
[[noreturn]] void be_schema_reader(std::span<char*> arguments);

}  // namespace halo::migrate
