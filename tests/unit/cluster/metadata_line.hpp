// One side's metadata, which a test changes as a coordinator would.
#pragma once

#include "cluster/metadata_merge.hpp"

#include <gmock/gmock.h>

#include <set>

#include "cluster/coordinator/epochs/launcher.hpp"
#include "cluster/id_set.hpp"
#include "cluster/latest_runs.hpp"
#include "cluster/run_ids.hpp"
#include "cluster/timeline.hpp"

namespace halo::metadata_line {

using testing::ElementsAre;

inline std::mt19937_64& chance() {
  static std::mt19937_64 random(1);
  return random;
}

/// A line of commits, as a coordinator makes them.
struct Line {
  Line() { begin_timeline(metadata, chance()); }

  /// The line that a store begins from this one's present metadata.
  Line fork() const {
    Line stale = *this;
    begin_timeline(stale.metadata, chance());
    return stale;
  }

  void commit(const std::function<void(RunMetadata&)>& edit) {
    const Metadata before = metadata;
    edit(latest_run(metadata));
    count_changes(before, metadata);
  }

  uint64_t submit(uint64_t generation = 0) {
    const Metadata before = metadata;
    RunMetadata run;
    run.set_id(reserve_run_id(metadata, chance()()));
    run.mutable_definition()->set_steps(100);
    RunFiles{.model = {blob_name({run.id()}, view_of("model"))}}.write_to(run);
    activate_run(metadata, run, generation);
    count_changes(before, metadata);
    return run.id();
  }

  void save(uint64_t step) {
    begin_epoch(metadata, {});
    commit([&](RunMetadata& run) {
      set_saves(run, {{run.id(), step, metadata.epoch()}});
      run.mutable_last_saved()->set_step(step);
    });
  }

  void end(RunPhase phase) {
    commit([&](RunMetadata& run) {
      run.set_phase(phase);
      if (phase == RUN_STOPPED) note_command(metadata, run);
    });
  }

  void resume(uint64_t steps) {
    commit([&](RunMetadata& run) {
      run.mutable_definition()->set_steps(steps);
      activate_run(metadata, run);
    });
  }

  void repair_from(
      const Line& other,
      const std::function<bool(const Manifest&)>& is_readable = [](const Manifest&) { return true; }) {
    std::vector<MetadataFile> metadata_files{metadata_file_of_forgotten(other.metadata, 1)};
    for (const RunMetadata& run : other.metadata.runs())
      metadata_files.push_back(
          decode_metadata_file(encode_metadata_file(metadata_file_of_run(other.metadata, run, 1))));
    const auto find = [&](const SaveId& state) { return StateOnNodes{is_readable({state})}; };
    merge_metadata_files(metadata, metadata_files, find, chance());
    for (const RunMetadata& run : other.metadata.runs()) {
      const RunMetadata* merged = find_run(metadata, run.id());
      EXPECT_TRUE(merged ? covers(merged->versions(), run.versions())
                         : contains(metadata.forgotten(), run.id()));
    }
  }

  RunStatus status(uint64_t id) const { return status_of(*find_run(metadata, id)); }

  /// The run that a command means if it names none, or nothing if it is refused.
  std::optional<uint64_t> latest() const {
    const std::vector<uint64_t> candidates = latest_runs(metadata);
    return candidates.size() == 1 ? std::optional(candidates[0]) : std::nullopt;
  }

  Metadata metadata;
};

}  // namespace halo::metadata_line
