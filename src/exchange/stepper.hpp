// One node's part of one epoch: holds its region's state, and steps it in time with its neighbours.
//
// State s + 1 is reached in these rounds. A round ends when every expected frame has arrived whole.
//   step        Blocks near other regions are stepped first. Then one frame goes to each peer, even if
//               empty, with ghosts, migrants, letters and voxels. The other blocks are stepped meanwhile,
//               and if frames are still missing then, they begin on the step after.
//   tally       Only if the model declares no longest move. Migrants go straight to their new owners,
//               and counts go up and down a tree to tell each node how many far senders to wait for.
//   forward     Only if the model has messages, and only where migrants went: their letters follow them.
//   hand_over   Only if a new layout starts here. Parcels go from old owners to new.
//   introduce   Only at the start, and as `reintroduce` after a hand-over. Peers swap their first ghosts.
//   solve       After step, introduce or reintroduce, only if the solver acts: its rounds
//   (solver/solver.hpp).
// No node can be more than one step ahead of a peer, which bounds every queue. No block that a frame can
// concern is stepped before all frames of the last state are in, so a lost one can stall a run but not
// falsify it.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "base/workers.hpp"
#include "exchange/agenda.hpp"
#include "exchange/codec_choice.hpp"
#include "exchange/step_failure.hpp"
#include "exchange/step_report.hpp"
#include "platform/loop.hpp"
#include "space/layout.hpp"

namespace halo {

struct StepperSettings {
  uint64_t run = 0;
  uint64_t epoch = 0;
  uint64_t seed = 0;
  NodeIndex self = 0;
  HaloCodec codec = HaloCodec::automatic;
  size_t block_agents = 0;   ///< about how many agents a block should hold; 0 for the default
  Simd simd = Simd::avx512;  ///< the most to use, if the processor has it
  /// If not 0, compute times are worked out from this and not measured, so that a simulation replays.
  double modelled_seconds_per_agent = 0;
};

class Stepper {
 public:
  using Failure = StepFailure;

  /// All are called on the loop. They may call the stepper, or destroy it.
  struct Hooks {
    std::function<void(NodeIndex to, Bytes frame)> send;
    std::function<void(StepReport)> stepped;
    /// All of this node's part of the state, after its report. May be no parcels at all.
    std::function<void(uint64_t step, std::vector<Bytes> parcels)> captured;
    /// Means since the last survey or layout, after the step's report.
    std::function<void(uint64_t step, std::vector<BlockLoad>)> surveyed;
    /// Nothing is called after this.
    std::function<void(Failure)> failed;
  };

  Stepper(Loop& loop, std::shared_ptr<Workers> workers, ModelPtr model, std::shared_ptr<const Layout> layout,
          const StepperSettings& settings, Hooks hooks);
  /// May be called at any time. Work under way on the compute thread ends soon, and unseen.
  ~Stepper();

  /// Makes the region's part of the first state: the grids, and with `agents` the model's own population.
  /// Fails as soon as that takes more than `most_bytes`.
  void generate(bool agents = true, uint64_t most_bytes = UINT64_MAX);
  /// Adds whatever of a parcel lies in the region. `done` tells when its memory is free again.
  void load(Bytes parcel, std::function<void()> done);
  /// Says that all is generated or loaded, and is state `step`. To capture that very state, give the plan
  /// first.
  void start(uint64_t step);

  void follow(const Plan& plan);

  /// Takes a frame from the halo lane, at any time. One of another run or epoch is ignored.
  void receive(Bytes frame);

  /// The state that is being made. Safe to read from a signal handler or any thread.
  uint64_t working_on() const;
  /// The nodes whose frames are holding this one up.
  std::vector<NodeIndex> waiting_for() const;

 private:
  class Rounds;
  std::shared_ptr<Rounds> rounds_;
};

}  // namespace halo
