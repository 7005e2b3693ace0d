// `halo job-node`: the task that a job starts on each of its machines.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace halo::batch {

/// What a job passes on to each `halo node`. Zeros stand for that command's defaults.
struct NodeResources {
  uint64_t threads = 0, memory_limit_bytes = 0;

  std::vector<std::string> as_options() const;
};

/// Begins the line "address MACHINE IP", which is all that the task does if it is given --show-address.
inline constexpr std::string_view address_word = "address";
/// Begins the line "signalled MACHINE NUMBER", with which a task tells the job of a signal. The launcher
/// carries it, since a file server may show a new file to the job's machine only a minute later.
inline constexpr std::string_view signal_word = "signalled";

struct JobNodeOptions {
  std::string folder, scratch, machine, interface;
  std::optional<uint64_t> first_handed_in, last_cleared;
  NodeResources resources;
};

void be_task(const JobNodeOptions& options);

}  // namespace halo::batch
