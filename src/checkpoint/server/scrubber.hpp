// Reads a node's copies again and again, slowly, so that damage is found while another copy is still sound.
//
// It only reads. A copy that fails leaves the node's inventory, and the coordinator then has it made again. A
// copy that was taken for damaged and now reads well, as after a passing error of the disk, is counted again.
#pragma once

#include "checkpoint/server/local_store.hpp"

namespace halo {

class Scrubber {
 public:
  Scrubber(Calls& calls, LocalStore& local_store);

 private:
  void begin_pass();
  void next_shard();

  Calls& calls_;
  LocalStore& local_store_;
  std::optional<std::set<std::string>> seen_;  ///< at the beginning of the last pass
  std::vector<std::string> to_read_;           ///< the last is next
  Lifetime lifetime_;
};

}  // namespace halo
