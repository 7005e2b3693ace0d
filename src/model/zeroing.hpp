// Makes the compiler zero what -ftrivial-auto-var-init=zero leaves out: an object as its constructor begins,
// and a local variable whose declaration a jump skips. No flag does that, so halo adds it after the compiler
// has read the C++. g++ is also made to evaluate operands from left to right, as clang++ does.
// See journal/initialisation.md.
#pragma once

#include <filesystem>
#include <string>

#include "model/precompiled_headers.hpp"

namespace halo {

/// The file that halo loads into g++.
std::filesystem::path plugin_for_gcc();

/// What makes the C++ compiler `compile` order operands, if it needs anything. It writes `probe`.
/// Throws BadInput for a g++ that can load no plug-in.
std::string flags_for_order_alone(const std::string& compile, const std::filesystem::path& probe);

/// Runs `compile`, a compiler with its flags, as `COMPILE INPUT STAGE -o OUTPUT`, where `stage` has `-c` or
/// `-S`. It may write more files beside `output`. Returns and throws as run_compiler does, and also refuses a
/// g++ that can load no plug-in.
std::string compile_with_zeroing(const std::string& compile, const std::filesystem::path& input,
                                 const std::string& stage, const std::filesystem::path& output,
                                 const std::filesystem::path& source = {},
                                 const PrecompiledHeaders& headers = {});

}  // namespace halo
