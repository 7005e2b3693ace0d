// Users' names as CSV cells that no spreadsheet evaluates.
#pragma once

#include <string>
#include <string_view>

namespace halo {

/// Puts an apostrophe before each of = + - @ ' that a spreadsheet could find at the start of a cell: at the
/// start of `name`, or after a semicolon, a tab or a line end, with only spaces and quotes in between.
/// halosim's `plain_name` undoes it.
std::string defused(std::string_view name);

/// The defused name, in quotes if CSV needs them.
std::string csv_cell(std::string_view name);

}  // namespace halo
