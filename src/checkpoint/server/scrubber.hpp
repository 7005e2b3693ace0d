// Reads a node's copies again and again, slowly, so that damage is found while another copy is still sound.
//
// It only reads. A damaged copy leaves the node's inventory, and the coordinator then has it made again. A
// copy that was taken for damaged and now reads well, as after a passing error of the disk, is counted again.
#pragma once

#include "checkpoint/server/shelf.hpp"

namespace halo {

class Scrubber {
 public:
  Scrubber(Calls& calls, Shelf& shelf);

 private:
  void begin_pass();
  void next_piece();
  void read_on();
  void pause(uint64_t bytes_read, void (Scrubber::*next)());

  Calls& calls_;
  Shelf& shelf_;
  std::set<std::string> seen_;  ///< at the beginning of the last pass
  std::vector<Piece> to_read_;  ///< the last is being read
  bool was_damaged_ = false;    ///< before this reading began
  std::vector<IndexEntry> entries_;
  size_t next_entry_ = 0;
  uint64_t next_offset_ = 0;
  Lifetime lifetime_;
};

}  // namespace halo
