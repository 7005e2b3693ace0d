#include "output/recorded/series.hpp"

#include <fmt/format.h>
#include <tbb/parallel_sort.h>

#include "agents/chosen_names.hpp"
#include "cluster/metadata_file.hpp"
#include "output/recorded/archived.hpp"
#include "recording/options.hpp"

namespace halo {
namespace {

uint64_t step_of_row(const std::byte* row) { return load<uint64_t>(row + sizeof(AgentHead)); }

Bytes sorted_rows(const Bytes& rows, size_t row_bytes, bool has_sequence) {
  std::vector<std::tuple<uint64_t, Id, uint32_t, const std::byte*>> keys;
  keys.reserve(rows.size() / row_bytes);
  for (const std::byte* row = rows.begin(); row != rows.end(); row += row_bytes) {
    keys.emplace_back(step_of_row(row), load<AgentHead>(row).id,
                      has_sequence ? load<uint32_t>(row + sizeof(AgentHead) + RecordPlan::sequence_at) : 0,
                      row);
  }
  tbb::parallel_sort(keys);
  Bytes sorted;
  sorted.reserve(rows.size());
  for (const auto& key : keys) sorted.append({std::get<3>(key), row_bytes});
  return sorted;
}

/// A chain of jobs is one run to its user, so to begin with a later job's rows would be a wrong answer.
void require_rows_of_earlier_jobs(const RunMetadata& run, uint64_t first_asked) {
  if (!run.definition().has_job_origin()) return;
  const JobOrigin& chain = run.definition().job_origin();
  const uint64_t first = run.recording().end_step() == 0
                             ? run.definition().first_step()
                             : std::min(run.recording().first_step(), run.definition().first_step());
  // An origin with a run and no state is that of a client's run, which a job has gone on with.
  const uint64_t began = chain.run() != 0 && chain.hash().empty() ? chain.recorded_from() : chain.step();
  if (first <= std::max(first_asked, began)) return;
  throw BadInput(fmt::format(
      "the rows here begin at step {0}, but the chain of jobs began at step {1}. Read the job's archives for "
      "any earlier rows, or give --first-step {2}",
      first, began, first + 1));
}

}  // namespace

RecordPlanPtr record_plan_of(SavedRun& run) {
  return plan_recording(run.model()->world, run.definition().recording());
}

RecordedSeries::RecordedSeries(SavedRun& run, const std::string& name, Selection selection, StepRange steps)
    : run_(run),
      plan_(record_plan_of(run)),
      selection_(std::move(selection)),
      first_asked_(steps.first),
      first_step_(std::max(steps.first, run.metadata().recording().first_step())),
      end_step_(progress_of(run.metadata())) {
  if (steps.last < end_step_) end_step_ = steps.last + 1;
  std::string names;
  for (const RecordPlan::Series& series : plan_->series) names += (names.empty() ? "" : ", ") + series.name;
  number_ = std::ranges::find(plan_->series, name, &RecordPlan::Series::name) - plan_->series.begin();
  if (number_ == plan_->series.size()) {
    throw BadInput(
        fmt::format("the run has not recorded '{}', but {}. A run records its model's tables, frames "
                    "with --frames, and births and deaths with --lineage",
                    name, names.empty() ? "nothing at all" : "only " + names));
  }
  world_ = plan_->model->world;
  world_.units = run.model()->world.units;
  const auto own = plan_->model->world.kinds.begin() + plan_->table_of(number_, 0);
  world_.kinds.assign(own, own + plan_->kinds);
  std::set<std::string> kinds;
  for (uint32_t kind = 0; kind < plan_->kinds; ++kind) {
    if (plan_->series[number_].has_kind[kind]) kinds.insert(world_.kinds[kind].name);
  }
  check_chosen(selection_.kinds, kinds, "recorded kind");
  if (selection_.kinds.empty()) selection_.kinds.assign(kinds.begin(), kinds.end());
  if (!selection_.fields.empty()) selection_.fields.emplace_back("step");
  tables_ = chosen_tables(world_, selection_);
}

std::vector<uint64_t> RecordedSeries::steps() const {
  const uint64_t every = std::max<uint64_t>(plan_->series[number_].every, 1);
  std::vector<uint64_t> steps;
  if (first_step_ >= end_step_) return steps;
  for (uint64_t number = first_step_ / every; number <= (end_step_ - 1) / every; ++number) {
    if (number * every >= first_step_) steps.push_back(number * every);
  }
  return steps;
}

void RecordedSeries::scan(const std::function<void(const Rows&, uint64_t)>& visit,
                          size_t memory_bytes) const {
  const RunMetadata& metadata = run_.metadata();
  if (metadata.recording().end_step() < end_step_)
    throw Corrupt("the run lists no recording of its last steps");
  require_rows_of_earlier_jobs(metadata, first_asked_);
  for (const auto& [id, first, last] :
       segments_in(metadata.recording(), metadata.id(), first_step_, end_step_)) {
    if (stands_for_lost_rows(id) && !run_.is_on_cluster()) {
      throw std::runtime_error(
          fmt::format("the rows of steps {} are lost. Choose other steps with --first-step and --last-step",
                      steps_with_lost_rows(metadata)));
    }
    const Manifest& segment = run_.listing(id).manifest;
    for (uint64_t from = first, count = last - first + 1; from <= last;) {
      count = std::min(count, last - from + 1);
      const std::optional<Rows> rows =
          read(segment, {from, from + count - 1}, count == 1 ? SIZE_MAX : memory_bytes);
      if (rows) visit(*rows, from + count - 1);
      rows ? from += count : count = (count + 3) / 4;
    }
  }
}

/// Nothing if the rows take more than that memory.
std::optional<Rows> RecordedSeries::read(const Manifest& segment, StepRange steps,
                                         size_t memory_bytes) const {
  std::vector<Table> stored = tables_;
  for (Table& table : stored) table.index = plan_->table_of(number_, table.index);
  Rows all{std::vector<Bytes>(tables_.size())};
  size_t bytes = 0;
  ChunkStream stream(run_, segment.shards, {index_box_of(number_, steps.first, steps.last)});
  for (Bytes chunk; !(chunk = stream.next()).empty();) {
    const std::optional<Rows> rows = rows_in(plan_->model->world, stored, selection_, chunk);
    for (size_t table = 0; rows && table < stored.size(); ++table) {
      const size_t row_bytes = stored[table].row_bytes;
      for (const std::byte* row = rows->of_table[table].begin(); row != rows->of_table[table].end();
           row += row_bytes) {
        if (step_of_row(row) < steps.first || step_of_row(row) > steps.last) continue;
        all.of_table[table].append({row, row_bytes});
        bytes += row_bytes;
      }
    }
    if (bytes > memory_bytes) return std::nullopt;
  }
  const bool has_sequence = number_ < run_.model()->world.event_tables.size();
  for (size_t table = 0; table < stored.size(); ++table)
    all.of_table[table] = sorted_rows(all.of_table[table], stored[table].row_bytes, has_sequence);
  return all;
}

std::vector<std::pair<uint64_t, Rows>> RecordedSeries::by_step(const Rows& rows) const {
  std::map<uint64_t, Rows> steps;
  for (size_t table = 0; table < tables_.size(); ++table) {
    const Bytes& bytes = rows.of_table[table];
    for (const std::byte *first = bytes.begin(), *end = first; first != bytes.end(); first = end) {
      while (end != bytes.end() && step_of_row(end) == step_of_row(first)) end += tables_[table].row_bytes;
      std::vector<Bytes>& of_step = steps[step_of_row(first)].of_table;
      of_step.resize(tables_.size());
      of_step[table].append({first, end});
    }
  }
  return {std::move_iterator(steps.begin()), std::move_iterator(steps.end())};
}

void RecordedSeries::for_each_chunk(uint64_t step, const std::function<void(const ChunkView&)>& visit) const {
  const RunMetadata& metadata = run_.metadata();
  for (const RecordedSegment& segment :
       segments_in(metadata.recording(), metadata.id(), step, std::min(step + 1, end_step_))) {
    ChunkStream stream(run_, run_.listing(segment.id).manifest.shards, {index_box_of(number_, step, step)});
    for (Bytes bytes; !(bytes = stream.next()).empty();) {
      const ChunkView stored = unpack(plan_->model->world, bytes);
      ChunkView chunk{.box = stored.box};
      std::vector<AgentRows> kinds(plan_->kinds);
      for (uint32_t kind = 0; kind < kinds.size(); ++kind) {
        const AgentColumns& rows = stored.kinds[plan_->table_of(number_, kind)];
        for (size_t row = 0; row < rows.count; ++row) {
          const ByteView record(rows.records + row * world_.kinds[kind].bytes, world_.kinds[kind].bytes);
          if (load<uint64_t>(record.data()) == step)
            kinds[kind].add(rows.ids[row], rows.position(row), record);
        }
        chunk.kinds.push_back(kinds[kind].columns());
      }
      visit(chunk);
    }
  }
}

}  // namespace halo
