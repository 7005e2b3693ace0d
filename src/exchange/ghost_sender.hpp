// Finds the agents that other nodes can see, and encodes them.
//
// There is one table for each block, peer and kind. A ghost keeps its row for as long as it stays in
// sight, and the row remembers the agent's place in the block. Agents keep their places too, so last
// step's border is matched to this step's by one comparison of ids each, with no search.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <vector>

#include "exchange/codec_choice.hpp"
#include "step/block_set.hpp"

namespace halo {

class GhostSender {
 public:
  GhostSender(const Model& model, NodeIndex self, HaloCodec codec, Simd simd,
              std::function<double()> clock_seconds);

  /// Call before each round of encode(), to follow changes in the blocks.
  void prepare(const BlockSet& blocks, const Layout& layout);
  /// Call for every border block. Different blocks may be encoded at once.
  void encode(const Block& block);
  /// Appends the sections of all tables for `peer`, and returns how many ghosts they stand for.
  /// Different peers may be written at once.
  uint64_t write_for(NodeIndex peer, Bytes& frame);

 private:
  struct Table {
    Array<uint32_t> agents;  ///< for each row
    Bytes rows;
    Bytes section;
  };
  /// From one block to one peer.
  struct Link {
    std::vector<Box> in_sight;  ///< the parts of the block within a radius of the peer, faces included
    Box bounds;
    std::vector<Table> kinds;
    DeltaTrial trial;
  };
  struct Peer {
    CodecChoice choice;
    std::vector<Link*> links;
  };
  using Links = std::map<NodeIndex, Link>;

  Links links_of(const Block& block, const Layout& layout) const;
  void update_rows(const AgentTable& agents, const Link& link, Table& table, Bytes& rows) const;

  const Model& model_;
  NodeIndex self_;
  HaloCodec codec_;
  Simd simd_;
  std::function<double()> clock_seconds_;
  uint64_t blocks_version_ = ~uint64_t{0};
  std::map<uint64_t, Links> blocks_;  ///< by serial
  std::map<NodeIndex, Peer> peers_;
};

}  // namespace halo
