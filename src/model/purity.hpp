// Refuses a model that uses what cannot give the same bits twice: libm, outside randomness, or the clock.
#pragma once

#include <filesystem>
#include <string>

#include "base/bytes.hpp"
#include "model/precompiled_headers.hpp"

namespace halo {

/// Reads the symbols of an ELF object or plug-in. Throws BadInput that names each offence and its
/// replacement. It cannot see a call that the compiler has folded or inlined, so an object built
/// without optimisation tells more than a finished plug-in.
void refuse_impure(ByteView object);

/// The same for preprocessed `text`. `compile` is a command with its flags. An optimiser folds exp(1.0) and
/// inlines distributions, so this makes an `object` without one.
void check_purity(const std::string& compile, const std::filesystem::path& text,
                  const std::filesystem::path& object, const PrecompiledHeaders& headers);

}  // namespace halo
