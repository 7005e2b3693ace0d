// One node's part of every grid, with a margin wide enough that a step needs one message to each peer,
// however many sub-steps it has.
//
// A step, in order:
//   1. diffuse(), at any time before 3. Agents go on reading the old values until 5.
//   2. deposit(), for the agents within reach() of another node's region.
//   3. write_for() each peer: the diffused voxels that we own, and our deposits, in its part or margin.
//   4. deposit() for the other agents, and read_from() each peer, in any order.
//   5. finish_step().
// When the set is new, or has been loaded, margins are filled by 3, 4 and 5 with no diffuse().
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "agents/feedback.hpp"
#include "agents/observations.hpp"
#include "agents/parcel.hpp"
#include "base/workers.hpp"
#include "grid/deposit_table.hpp"
#include "space/layout.hpp"

namespace halo {

struct Deposit {
  uint32_t grid = 0;
  Vec3 position;
  double amount = 0, uptake = 0;
};

class GridSet {
 public:
  /// Holds nothing of `layout`. Every value starts as 0.
  GridSet(ModelPtr model, const Layout& layout, NodeIndex self);
  ~GridSet();

  /// Every node that we exchange voxels or deposits with is within this of our region, as measured by
  /// Domain::near, and an agent farther than this from all other regions deposits nothing that they need.
  static double reach(const World& world);

  /// Sets the voxels that we own to the first state's.
  void generate();
  /// Copies those voxels of `part` that we own.
  void load(const GridPart& part);
  /// The voxels that we own, as parcels.
  std::vector<Bytes> parcels() const;
  uint64_t memory_bytes() const;

  /// For a position in our region. Safe from many threads, also during diffuse().
  double concentration(uint32_t grid, const Vec3& position) const;
  Vec3 gradient(uint32_t grid, const Vec3& position) const;
  /// Adds it to a thread's own table. Throws std::out_of_range unless the exact sums can hold it.
  void note(const Deposit& deposit, DepositTable& table) const;

  void diffuse(Workers& workers);
  /// Right after diffuse(): makes the changes that fire. Throws ModelFailure.
  void change(const Moment& moment);
  /// Empties the table.
  void deposit(DepositTable& table);
  /// Appends nothing for a node that needs nothing. Safe from many threads, for different peers.
  void write_for(NodeIndex peer, Bytes& out) const;
  /// Takes exactly what the peer's write_for appended. Throws Corrupt.
  void read_from(NodeIndex peer, ByteView bytes);
  /// Between this node's last deposit() and its first read_from(). While `read` runs, agents that are farther
  /// than reach() from all other regions get the values that finish_step() will give. Others get nonsense.
  void preview(const std::function<void()>& read);
  /// Records in `observations`, if given, each voxel's total uptake.
  void finish_step(Observations* observations = nullptr);

 private:
  struct Grids;
  std::unique_ptr<Grids> grids_;
};

}  // namespace halo
