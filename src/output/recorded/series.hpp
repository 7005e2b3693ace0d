// Reads one series of a run's recording: a table of events, a film of frames, the births or the deaths.
#pragma once

#include "agents/recorded/plan.hpp"
#include "output/tables/selection.hpp"

namespace halo {

/// Has no series if the run records nothing.
RecordPlanPtr record_plan_of(SavedRun& run);

struct StepRange {
  uint64_t first = 0, last = UINT64_MAX;
};

class RecordedSeries {
 public:
  /// Only steps up to the run's last saved one are ever given. Throws BadInput if the run does not record
  /// that series, or one of the kinds or fields.
  RecordedSeries(SavedRun& run, const std::string& name, Selection selection = {}, StepRange steps = {});

  /// Has the run's kinds, each with the fields of its rows.
  const World& world() const { return world_; }
  /// One for each kind that is recorded and selected.
  const std::vector<Table>& tables() const { return tables_; }
  const TimeAxis& time_axis() const { return run_.time_axis(); }
  bool is_film() const { return plan_->series[number_].every != 0; }
  /// The steps that have a frame or, unless it is a film, all that could have rows.
  std::vector<uint64_t> steps() const;

  /// Gives all rows, some whole steps at a time and in rising order. Each table's are sorted by step, id and
  /// sequence number. It holds about `memory_bytes` of them, or those of one step if that is more.
  void scan(const std::function<void(const Rows&, uint64_t last_step)>& visit,
            size_t memory_bytes = size_t{128} << 20) const;
  /// Cuts what `scan` gives into its steps.
  std::vector<std::pair<uint64_t, Rows>> by_step(const Rows& rows) const;
  /// Gives all rows of one step as chunks of `world()`, in no order and with little memory.
  void for_each_chunk(uint64_t step, const std::function<void(const ChunkView&)>& visit) const;

 private:
  std::optional<Rows> read(const Manifest& segment, StepRange steps, size_t memory_bytes) const;

  SavedRun& run_;
  RecordPlanPtr plan_;
  uint32_t number_ = 0;
  Selection selection_;
  uint64_t first_asked_, first_step_, end_step_;
  World world_;
  std::vector<Table> tables_;
};

}  // namespace halo
