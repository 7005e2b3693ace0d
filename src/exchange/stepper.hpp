// One node's part of an epoch: holds its region's state, and steps it in time with its neighbours.
//
// Blocks step on their own, as schedule.hpp says. These frames lead to a state:
//   step    One to each peer, even if empty, as soon as the blocks near that peer have stepped. It has
//           ghosts, migrants, agent messages, deposits and voxels. If the layout changes, the agents in
//           space that changes hands are just more migrants, and the peers are those of both layouts.
//   far     Only in a step that allows long moves. Agents that go far travel straight to their new owners,
//           and their agent messages after them. Every node within range gets a last frame.
//   tally   If there is no such range, only nodes that get something do, and counts go up and down a tree to
//           tell each node how many senders to wait for.
//   solve   Only in a step in which the solver acts: its rounds (solver/solver.hpp).
//   digest  Only from a node that leaves to its heir (heirs.hpp).
//   account Only from a stand-in to the heir of a lost node (replay.hpp).
// They are logged, so a later epoch can *adopt* the stepper, and have those sent again that were lost
// (links.hpp). No block is more than one step ahead of a block within its reach, on any node, which bounds
// every queue. No block that a frame can concern is stepped before that frame is in, so a lost one can stall
// a run but not falsify it.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <set>
#include <vector>

#include "agents/compression/compressed_chunk.hpp"
#include "base/workers.hpp"
#include "exchange/agenda.hpp"
#include "exchange/cast.hpp"
#include "exchange/halo_codec.hpp"
#include "exchange/step_failure.hpp"
#include "exchange/step_report.hpp"
#include "platform/loop.hpp"
#include "space/layout.hpp"

namespace halo {

/// What makes a stepper an heir of the node `self`.
struct Inheritance {
  StepperId id = first_heir_id;
  LayoutPath layouts;  ///< with the changes that were planned before the first plan that it follows
};

struct StepperSettings {
  uint64_t run = 0;
  uint64_t epoch = 0;
  Seed seed;
  NodeIndex self = 0;
  HaloCodec codec = HaloCodec::automatic;
  size_t block_agents = 0;               ///< about how many agents a block should hold; 0 for the default
  Simd simd = Simd::avx512;              ///< the most to use, if the processor has it
  uint64_t snapshot_bytes = UINT64_MAX;  ///< blocks wait to be captured while so many are not yet freed
  /// If not 0, compute times are worked out from this and not measured, so that a simulation replays.
  double modelled_seconds_per_agent = 0;
  double meter_reach = 0;               ///< see SolverTuning
  uint64_t memory_budget = UINT64_MAX;  ///< pairs are kept only while they fit in it beside the state
  StepTesting testing = StepTesting::from_environment();
  RecordPlanPtr recording;  ///< null if the run records nothing
  std::optional<Inheritance> inheritance;
  CastPtr
      cast;  ///< makes it a stand-in, or the heir of a lost node, as `self` says. Its layouts are the cast's
};

class Stepper {
 public:
  using Failure = StepFailure;

  /// All but `send` are called on the loop. Those may call the stepper, or destroy it.
  struct Hooks {
    /// Called by the thread that has made the frame, perhaps after the stepper has been destroyed.
    std::function<void(StepperId to, Bytes frame)> send;
    std::function<void(StepReport)> stepped;
    /// Each chunk of this node's part of a state that is to be saved, as its block comes to that state.
    std::function<void(uint64_t step, CompressedChunk chunk, std::function<void()> freed)> captured;
    /// After the last of them, if there were any, and after the step's report.
    std::function<void(uint64_t step)> snapshot_ended;
    /// What each block costs, judged by its steps since the last load report. After the step's report.
    std::function<void(uint64_t step, std::vector<BlockLoad>)> loads_reported;
    /// Nothing is called after this.
    std::function<void(Failure)> failed;
    /// A node has sent its heir the digest of its last state; or an heir has found its own to be the same.
    /// In a replay: a stand-in has sent its last account; or the heir has found the replay confirmed.
    std::function<void()> handed_over;
    /// A frame was damaged, or one before it was lost. The stepper is unharmed, and can be adopted. Without
    /// this hook it has `failed`.
    std::function<void(Failure)> missed_frame;
  };

  Stepper(Loop& loop, std::shared_ptr<Workers> workers, ModelPtr model, std::shared_ptr<const Layout> layout,
          const StepperSettings& settings, Hooks hooks);
  /// May be called at any time. Work under way on the compute thread ends soon, and unseen.
  ~Stepper();

  /// Before anything else: it is to hold no state and take no step. What is generated or loaded goes on a
  /// MemoryMap with this grain, whose boxes `start` gives to Hooks::loads_reported.
  void map_only(uint64_t grain_bytes);
  /// Or: it is to take only the step that makes `state`, and that dry (Outbox::dry_map). It captures nothing,
  /// and tells nothing of that state but where its memory would lie, by Hooks::loads_reported.
  void map_next_state(uint64_t state, uint64_t grain_bytes);
  /// Before anything is loaded: about how many agents the region will have.
  void expect(uint64_t agents);
  /// Makes the region's part of the first state: the grids, and with `agents` the model's own population.
  /// Fails as soon as that takes more than `most_bytes`; a map is then scaled up from what it has.
  void generate(bool agents = true, uint64_t most_bytes = UINT64_MAX);
  /// Where the chunks lie that it must be given: the region and, for an heir, a rim round that.
  std::vector<Box> space_to_load() const;
  /// Adds whatever of a chunk lies in the region. `done` tells when its memory is free again. Fails
  /// if the region then takes more than `most_bytes`.
  void load(Bytes chunk, std::function<void()> done, uint64_t most_bytes = UINT64_MAX);
  /// Says that all is generated or loaded, and is state `step`. To capture that very state, give the plan
  /// first.
  void start(uint64_t step);

  /// Throws Corrupt.
  void follow(const Plan& plan);
  /// Begins no further step until a new plan allows it. Returns the last step that any block may have begun.
  uint64_t withdraw_steps();

  /// Takes a frame from the halo lane, at any time and on any thread. One of another run or epoch is ignored.
  /// `sender` only goes into a Failure.
  void receive(Bytes frame, const std::string& sender = {});

  /// It sends nothing until `resume`, and goes as far as the frames that it has allow. The caller must give
  /// it no frame meanwhile.
  void hold();
  /// While it is held: what it has had from each node since that state.
  std::vector<Testimony> testimonies(uint64_t saved_state) const;
  /// While it is held: see Links::redirect.
  void redirect(NodeIndex node, StepperId heir, uint64_t first_state);
  /// It goes on in that epoch, with those steppers, and `send` in the hook's place. Throws Corrupt.
  void resume(uint64_t epoch, const std::set<StepperId>& steppers, decltype(Hooks::send) send);
  /// No frame for this state or a later one has been dropped from its logs for those steppers.
  uint64_t first_logged_state(const std::set<StepperId>& steppers) const;
  /// Whether those have the frames that a peer is likely to lack.
  bool has_recent_frames(const std::set<StepperId>& steppers) const;

  /// Whether it has work, and is not only waiting.
  bool is_busy() const;
  /// The steppers whose frames are holding this one up.
  std::vector<StepperId> waiting_for() const;

  /// What the logs may take: a part of what the state leaves of the memory budget.
  uint64_t room_for_logs() const;
  /// The heir gets no more frames. That is also so once its log has outgrown the room.
  void abandon(StepperId heir);
  /// Those of the heirs that the plans list.
  std::vector<StepperId> abandoned_heirs() const;

 private:
  class Parts;
  std::shared_ptr<Parts> parts_;
};

}  // namespace halo
