// Makes the compiler zero what -ftrivial-auto-var-init=zero leaves out: an object as its constructor begins,
// and a local variable whose declaration a jump skips. No flag does that, so halo adds it after the compiler
// has read the C++. g++ is also made to evaluate operands from left to right, as clang++ does.
// See journal/initialisation.md.
#pragma once

#include <filesystem>
#include <string>

namespace halo {

/// What makes the C++ compiler `compile` order operands, if it needs and takes anything. It writes `probe`.
std::string flags_for_order_alone(const std::string& compile, const std::filesystem::path& probe);

/// Preprocessed text in which each block with `co_await` or `co_yield` ends with a declaration. There the
/// plug-in for g++ orders the operands of those statements. Lines keep their numbers. For clang++ it is
/// unchanged.
std::string with_suspensions_marked(const std::string& compile, std::string text);

/// Runs `compile`, a compiler with its flags, as `COMPILE INPUT STAGE -o OUTPUT`, where `stage` has `-c` or
/// `-S`. It may write more files beside `output`. Returns and throws as run_compiler does. A g++ that
/// can load no plug-in compiles without, and the warnings say so.
std::string compile_with_zeroing(const std::string& compile, const std::filesystem::path& input,
                                 const std::string& stage, const std::filesystem::path& output,
                                 const std::filesystem::path& source = {});

}  // namespace halo
