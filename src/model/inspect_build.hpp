// Checks what the compiler makes of a model's plain build, since a source can ask for loose arithmetic in
// more ways than a scanner knows.
#pragma once

#include <filesystem>
#include <string>

#include "model/precompiled_headers.hpp"

namespace halo {

/// `compile` is a compiler with its flags. Throws BadInput if they change arithmetic, however they are
/// spelled. It tries them on a probe, in the language of the preprocessed file `text` and beside that.
void refuse_loose_flags(const std::string& compile, const std::filesystem::path& text);

/// Compiles `text` to `assembly`, and throws BadInput if the code
/// - is compiled with a flag that changes arithmetic,
/// - has an instruction that reads or sets the processor's floating-point mode, or that approximates,
/// - has one that asks the processor or the kernel, unless the text declares outside calls harmless,
/// - computes anything but a long double with the x87, which has more digits than a double, or
/// - has a function for which g++ still knows an `optimize` setting.
void compile_and_inspect(const std::string& compile, const std::filesystem::path& text,
                         const std::filesystem::path& assembly, const PrecompiledHeaders& headers);

}  // namespace halo
