// All of one node's state, and the parts of a step that need no other node.
//
// A step is step_border(), step_interior() and settle(). After settle() the region holds one whole state.
// Nothing from another node ever reaches an interior block, so its next step can begin before settle().
#pragma once

#include <atomic>
#include <exception>
#include <functional>
#include <memory>
#include <vector>

#include "solver/solver.hpp"
#include "step/block_set.hpp"
#include "step/block_stepper.hpp"
#include "step/post.hpp"

namespace halo {

struct RegionSettings {
  uint64_t seed = 0;
  NodeIndex self = 0;
  size_t block_agents = 0;
  Simd simd = Simd::avx512;
  std::function<double()> clock_seconds;  ///< called from any thread
  double modelled_seconds_per_agent = 0;  ///< if not 0, a block's cost is worked out and not measured
  size_t frame_header_bytes = 0;          ///< for which the solver leaves room
};

/// What the rules did in one step.
struct Tally {
  uint64_t births = 0, deaths = 0, letters_sent = 0, letters_dropped = 0;
  Observations observations;
};

class Region {
 public:
  /// Called on the thread that has just stepped the block, while its agents are still in the cache.
  using AfterBlock = std::function<void(const Block&)>;

  Region(ModelPtr model, std::shared_ptr<const Layout> layout, Workers& workers, RegionSettings settings);

  const Model& model() const { return *model_; }
  const Layout& layout() const { return *layout_; }
  const BlockSet& blocks() const { return blocks_; }
  GridSet& grids() { return *grids_; }
  const GridSet& grids() const { return *grids_; }
  Solver& solver() { return solver_; }
  uint64_t state() const { return state_; }
  uint64_t agents() const { return blocks_.agents() + left_ahead_; }
  uint64_t memory_bytes() const;

  /// Makes work that is under way end soon, leaving the state in ruins. Any thread may call it.
  void abandon() { abandoned_ = true; }
  bool abandoned() const { return abandoned_; }

  /// Adds the region's part of the model's first population. Throws ModelFailure.
  void populate(uint64_t most_bytes = UINT64_MAX);
  /// Adds whatever of the parcel lies in the region.
  void load(const ParcelView& parcel);
  /// Takes a new layout, and returns as parcels, for each node, what is now that node's.
  std::map<NodeIndex, std::vector<Bytes>> adopt(std::shared_ptr<const Layout> layout);
  /// After populate, load or adopt: says which state the region holds. Call settle() next.
  void begin_at(uint64_t state);

  /// Before each step.
  void set_moment(Moment moment) { moment_ = std::move(moment); }
  /// Afterwards the border's outboxes, and the grids, hold all that other nodes need of this step.
  void step_border(const AfterBlock& after_block);
  const std::vector<Outbox>& border_outboxes() const { return border_outboxes_; }
  void step_interior();
  /// May come before settle(), unless that state is to be captured, surveyed or handed over. Takes interior
  /// blocks one step further, until `enough` says so. What a rule throws is kept for step_interior().
  void step_ahead(const std::function<bool()>& enough);
  /// Takes in other nodes' migrants, loose ghosts and letters. The grids must have read
  /// from every peer. Blocks' `remote_ghosts` are the caller's to set afterwards. Throws Corrupt.
  Tally settle(std::vector<Delivery> deliveries);

  /// After settle(), which takes no account of the solver: the first round of its part of the step.
  Solver::Round begin_solving();
  /// Counts in the next survey, spread over the region by volume.
  void add_grid_seconds(double seconds) { grid_seconds_ += seconds; }

  /// Gets an equal share of the memory that the next capture still lacks. Fresh pages cost four times as much
  /// as the copy itself, which would make one step much slower than the rest.
  void prepare_capture(uint64_t calls_left);
  /// The whole state, as parcels.
  std::vector<Bytes> capture();
  /// Each block's mean cost since the last survey or layout.
  std::vector<BlockLoad> survey();

 private:
  enum class Part : uint8_t { border, interior };
  static Part part_of(const Block& block) { return block.border ? Part::border : Part::interior; }

  /// Calls step(block, thread) for the part's blocks that are not ahead.
  void for_each_due(Part part, const std::function<void(Block&, size_t)>& step);
  void step_block(Block& block, size_t thread, Outbox& outbox, const AfterBlock& after_block = {});
  std::vector<Delivery> own_deliveries();
  void add_agents(Outbox& outbox);
  void settle_interior();
  void make_ready(Part part);
  bool replan_is_due() const;
  void take_in_migrants(std::span<const Delivery> deliveries);
  void spread_ghosts(std::span<const Delivery> deliveries);
  void post_letters(std::span<const Delivery> deliveries);
  void replan();
  void cut_overfull_blocks();
  void for_each_outbox(const std::function<void(Outbox&)>& visit);

  ModelPtr model_;
  std::shared_ptr<const Layout> layout_;
  Workers& workers_;
  RegionSettings settings_;
  std::vector<RowFormat> formats_;
  BlockSet blocks_;
  std::unique_ptr<GridSet> grids_;
  Solver solver_;
  DepositTable solver_deposits_;
  std::vector<std::unique_ptr<BlockStepper>> steppers_;  ///< this and the outboxes: one for each thread
  std::vector<Outbox> border_outboxes_, interior_outboxes_, ahead_outboxes_;
  AddressBook addresses_;  ///< of the step that is being settled
  std::atomic<uint64_t> letters_dropped_ = 0;
  uint64_t left_ahead_ = 0;  ///< agents that are gone from the blocks that are ahead
  std::exception_ptr failure_ahead_;
  Bytes loaded_letters_;               ///< until begin_at()
  std::vector<Bytes> capture_memory_;  ///< for the first few blocks
  Moment moment_;
  uint64_t state_ = 0;
  uint64_t surveyed_state_ = 0;
  double grid_seconds_ = 0;  ///< since the last survey
  std::atomic<bool> abandoned_ = false;
};

}  // namespace halo
