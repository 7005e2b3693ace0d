// Turns a region's border into frames, and frames back into its surroundings. One lasts as long as a layout.
// It runs on the compute thread, and knows nothing of when frames come or go.
#pragma once

#include <map>
#include <vector>

#include "exchange/ghost_receiver.hpp"
#include "exchange/ghost_sender.hpp"
#include "exchange/links.hpp"
#include "step/region.hpp"

namespace halo {

/// The nodes that `self` exchanges a frame with in every step. Each is a peer of the other.
std::vector<NodeIndex> peers_of(const Model& model, const Layout& layout, NodeIndex self);

/// The other nodes that own, in `theirs`, some of what `self` owns in `mine`.
std::vector<NodeIndex> overlapping(const Domain& domain, const Layout& mine, const Layout& theirs,
                                   NodeIndex self);

class Halo {
 public:
  Halo(Region& region, Workers& workers, const RegionSettings& settings, HaloCodec codec);

  /// Both return a frame for each peer, and the second also for each far node that gets something.
  std::map<NodeIndex, Bytes> introduce();
  std::map<NodeIndex, Bytes> step_border();

  /// Takes all frames of a round, and the forwarded letters. Throws Corrupt.
  Tally settle(Links::Arrived frames, const Links::Arrived& forwarded);

  // Both count from the last time that they were asked for.
  uint64_t take_ghosts_sent() { return ghosts_sent_.exchange(0); }
  /// Of wall time, spent on finding the border, encoding and decoding.
  double take_codec_seconds() { return codec_seconds_.exchange(0) / static_cast<double>(workers_.threads()); }

 private:
  void encode(const Block& block);
  std::map<NodeIndex, Bytes> write_frames();
  void write_frame(NodeIndex node, Bytes& frame);

  Region& region_;
  Workers& workers_;
  NodeIndex self_;
  std::function<double()> clock_seconds_;
  std::vector<RowFormat> formats_;
  std::vector<NodeIndex> peers_;
  GhostSender sender_;
  std::map<NodeIndex, GhostReceiver> receivers_;
  std::atomic<uint64_t> ghosts_sent_ = 0;
  std::atomic<double> codec_seconds_ = 0;  ///< summed over threads
};

}  // namespace halo
