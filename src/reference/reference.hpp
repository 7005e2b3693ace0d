// The oracle: docs/semantics.md as a plain program, on one thread. It has none of the engine's search,
// blocks, vector code or scheduling, so a bug in those cannot hide in both.
#pragma once

#include <cstdint>
#include <vector>

#include "agents/chunk.hpp"
#include "agents/digest.hpp"
#include "agents/feedback.hpp"
#include "agents/observations.hpp"
#include "agents/recorded/rows.hpp"
#include "reference/plain_grid.hpp"
#include "reference/population.hpp"
#include "reference/search.hpp"

namespace halo {

class Reference {
 public:
  /// The count in state `step`, and what happened in the step that made it.
  struct Ledger {
    uint64_t step = 0;
    uint64_t agents = 0;
    uint64_t births = 0, deaths = 0;
    uint64_t agent_messages_sent = 0, agent_messages_dropped = 0;
  };

  /// Starts at step 0, with no agents and with grids of zeros.
  Reference(ModelPtr model, Seed seed, PlainSearch search = PlainSearch::cells);
  /// Holds only what starts in `part`, which are boxes that do not overlap. What happens within reach of
  /// their edges is then wrong, and it is for the caller to look no farther out than is right. Substances
  /// advance only in the whole world.
  Reference(ModelPtr model, Seed seed, std::vector<Box> part);

  /// Makes the first state: the grids, and with `agents` the model's own population. Throws ModelFailure.
  /// Gives up, between plots, once there are more than `most_agents`.
  void generate(bool agents = true, uint64_t most_agents = UINT64_MAX);
  /// Adds a chunk to the state, which is thereby said to be state `step`.
  void load(const ChunkView& chunk, uint64_t step = 0);

  /// Makes the next state. Throws ModelFailure, after which the state is of no use.
  void step() { step_within({model_->domain.box()}); }
  /// The same, but agents outside `boxes` are only seen: they do not act, and are gone afterwards.
  /// A part cannot know what the whole world observes in the step, so `observed` gives the ledger's numbers.
  void step_within(const std::vector<Box>& boxes, std::span<const double> observed = {});
  /// Whether the model has ended the run with this state.
  bool ended() const { return ended_; }

  /// Later steps record by this plan.
  void record(RecordPlanPtr plan) { plan_ = std::move(plan); }
  /// The frames of this state, and the rows of the step that made it. Call it once for each state.
  RecordedRows take_recorded();

  const Ledger& ledger() const { return ledger_; }
  /// What was observed in the step that made this state.
  const Observations& observations() const { return observations_; }
  /// Valid until the state changes. If only a part is held, it has no voxels: ask grid() for them.
  ChunkView state() const;
  const PlainGrid& grid(uint32_t index) const { return grids_[index]; }
  /// What agents have given to a voxel of a substance, and taken from it, since it last advanced.
  std::pair<double, double> take_deposits(uint32_t grid, Voxel voxel) {
    return grids_[grid].take_deposits(voxel);
  }
  Digest digest() const { return digest_of(model_->world, state()); }

 private:
  class Turn;
  class Founders;

  void sort_agent_messages();
  void drop_agent_messages_to_the_dead();

  ModelPtr model_;
  Seed seed_;
  PlainSearch search_ = PlainSearch::cells;
  std::vector<Box> part_;
  std::vector<Population> kinds_;
  Bytes agent_messages_;
  std::shared_ptr<const std::vector<SubstanceRule>> substances_;
  std::vector<PlainGrid> grids_;
  std::vector<GlobalValue> globals_;
  Moment moment_;
  bool ended_ = false;
  Ledger ledger_;
  Observations observations_;
  RecordPlanPtr plan_;
  RecordedRows recorded_;
};

}  // namespace halo
