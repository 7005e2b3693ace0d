// Lets a node's next process learn which agents' rules, or which setup, were running when this one was
// killed.
//
// While a trace lasts, the threads' call sites lie in a file of shared memory. It is not in the data folder,
// where a disk that hangs would stop the steps. Without shared memory there is no trace, and no error.
#pragma once

#include <filesystem>
#include <optional>

#include "cluster/node/node.hpp"

namespace halo {

struct KillsInSetup {
  uint64_t run = 0;
  uint64_t count = 0;  ///< of processes in a row
};

class CallTrace {
 public:
  CallTrace(const std::filesystem::path& data_folder, size_t threads);

  /// Reads and removes the trace that a killed process left, and any of other nodes that is days old.
  std::optional<Death> take_death() const;

  void begin(const ModelWork& work);
  void end();

  /// Reads and removes what `begin_setup` left, if the last process did not get to `end_setup`.
  KillsInSetup take_kills_in_setup() const;
  void begin_setup(const KillsInSetup& if_killed) const;
  void end_setup() const;

 private:
  std::filesystem::path file_, setup_file_;
  size_t sites_;
  void* mapping_ = nullptr;
  bool tracing_ = false;
};

}  // namespace halo
