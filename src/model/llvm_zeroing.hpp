// For clang++, what share/halo/zeroing/gcc_plugin.cpp is for g++. See zeroing.hpp.
#pragma once

#include <string>
#include <string_view>

namespace halo {

/// `code` is LLVM's text as clang++ emits it, before any pass, and with the names of its values.
std::string with_zeroing(std::string_view code);

}  // namespace halo
