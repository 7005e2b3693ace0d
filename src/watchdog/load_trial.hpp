// Loads a model in another process first, to see whether its setup would end this one.
//
// A node can survive a crash or a loop (rule_watchdog.hpp), but not a kill or `_exit`. The client has loaded
// the model already, so a trial is worth its time only for one that may act otherwise here.
#pragma once

#include <span>
#include <string_view>

#include "agents/model.hpp"
#include "base/bytes.hpp"
#include "platform/loop.hpp"

namespace halo {

/// Such as "has not returned after 60 s", with advice.
std::string words_for_timeout(Duration rule_timeout);

/// Throws BadInput if the other process ends in a way that no watchdog could prevent, takes more memory than
/// the whole node may, or sleeps for that long. If it computes for so long, there is no verdict.
void try_load_apart(ByteView plugin, const Settings& settings, Duration time, uint64_t memory_bytes);

/// The other process is this program, with this as its first argument.
inline constexpr std::string_view trial_option = "--load-trial";
/// Takes the arguments that follow.
[[noreturn]] void be_load_trial(std::span<char*> arguments);

}  // namespace halo
