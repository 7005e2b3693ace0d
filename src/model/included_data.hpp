// A table that a model compiles in with #include is read as C++, in which 060 is 48.
// See journal/included-data.md.
#pragma once

#include <string_view>

namespace halo {

/// Throws BadInput if preprocessed text has, from one of the user's included files,
/// - a number whose leading zero changes its value, in a list or in a file without statements,
/// - in a file without statements, two values that C++ makes one of: 2024-11-12, 1/2, or rows with no comma
///   between them, or
/// - a column of real numbers that may have decimal commas.
void refuse_misread_data(std::string_view text);

}  // namespace halo
