// One peer's tables of ghosts. Raw rows are read in the frame that brought them; deltas patch them in place.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "exchange/frame.hpp"
#include "step/block_set.hpp"

namespace halo {

class GhostReceiver {
 public:
  /// Brings the tables up to date with the peer's frame for a step, and drops those that it does not
  /// name. No block may be reading them. Throws Corrupt.
  void update(const World& world, const std::vector<RowFormat>& formats, std::shared_ptr<const Bytes> frame,
              const std::vector<Section>& sections);

  /// Adds each table to the `remote_ghosts` of the blocks that can see into it.
  void show_to(const BlockSet& blocks, double radius);

 private:
  struct Table {
    Box bounds;
    ByteView rows;  ///< in frame_, or `patched`
    Bytes patched;
    std::vector<Block*> readers;
    uint64_t readers_version = ~uint64_t{0};
  };
  using Tables = std::map<std::pair<uint32_t, uint32_t>, Table>;  ///< by key and kind

  Tables tables_;
  std::shared_ptr<const Bytes> frame_;
};

}  // namespace halo
