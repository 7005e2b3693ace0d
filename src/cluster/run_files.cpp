#include "cluster/run_files.hpp"

#include <algorithm>

namespace halo {
namespace {

/// Only damaged metadata lists more.
constexpr uint64_t most_saves = 1 << 24;

uint64_t last_step_in(const SaveRange& range) {
  return range.first_step() + range.further() * range.interval();
}

void assign(SaveRanges& ranges, const std::vector<SaveId>& saves) {
  ranges.Clear();
  for (const SaveId& save : saves) append(ranges, save);
}

}  // namespace

std::vector<SaveId> saves_in(const SaveRanges& ranges, uint64_t run) {
  std::vector<SaveId> saves;
  for (const SaveRange& range : ranges) {
    if (range.further() >= most_saves - saves.size()) throw Corrupt("a run lists too many saved steps");
    for (uint64_t number = 0; number <= range.further(); ++number)
      saves.push_back({run, range.first_step() + number * range.interval(), range.epoch()});
  }
  return saves;
}

void append(SaveRanges& ranges, const SaveId& save) {
  if (!ranges.empty()) {
    SaveRange& last = *ranges.rbegin();
    const uint64_t interval = save.step - last_step_in(last);
    if (last.epoch() == save.epoch && (last.further() == 0 || last.interval() == interval)) {
      last.set_interval(interval);
      return last.set_further(last.further() + 1);
    }
  }
  SaveRange& range = *ranges.Add();
  range.set_first_step(save.step);
  range.set_epoch(save.epoch);
}

std::vector<SaveId> saves_of(const RunMetadata& run) { return saves_in(run.saves(), run.id()); }
void set_saves(RunMetadata& run, const std::vector<SaveId>& saves) { assign(*run.mutable_saves(), saves); }

std::optional<SaveId> last_save_of(const RunMetadata& run) {
  if (run.saves().empty()) return std::nullopt;
  return SaveId{run.id(), last_step_in(*run.saves().rbegin()), run.saves().rbegin()->epoch()};
}

void replace_save(RunMetadata& run, const SaveId& save, const std::string& manifest) {
  std::vector<SaveId> saves = saves_of(run);
  const auto old = std::ranges::find(saves, save.step, &SaveId::step);
  if (old != saves.end() && *old != save) {
    std::vector<SaveId> spares = spares_of(run);
    spares.push_back(std::exchange(*old, save));
    std::ranges::sort(spares);
    set_spares(run, spares);
  }
  set_saves(run, saves);
  if (last_save_of(run) == save) run.set_last_manifest(manifest);
}

std::optional<SaveId> previous_save_of(const RunMetadata& run) {
  if (!run.has_previous_save()) return std::nullopt;
  return SaveId{run.id(), run.previous_save().first_step(), run.previous_save().epoch()};
}

void set_previous_save(RunMetadata& run, const SaveId& save) {
  run.mutable_previous_save()->set_first_step(save.step);
  run.mutable_previous_save()->set_epoch(save.epoch);
}

void drop_previous_saves(Metadata& metadata, const std::set<uint64_t>& runs) {
  for (RunMetadata& run : *metadata.mutable_runs()) {
    if (runs.contains(run.id())) run.clear_previous_save();
  }
}

std::vector<SaveId> spares_of(const RunMetadata& run) { return saves_in(run.spare_saves(), run.id()); }
void set_spares(RunMetadata& run, const std::vector<SaveId>& spares) {
  assign(*run.mutable_spare_saves(), spares);
}

std::vector<RecordedSegment> spare_segments_of(const RunMetadata& run) {
  std::vector<RecordedSegment> spares;
  for (const SpareSegment& spare : run.spare_segments()) {
    spares.push_back({{run.id(), spare.step(), spare.epoch(), /*is_recording=*/true},
                      spare.first_step(),
                      spare.last_step()});
  }
  return spares;
}

void add_spare_segment(RunMetadata& run, const RecordedSegment& spare) {
  SpareSegment& listed = *run.add_spare_segments();
  listed.set_step(spare.id.step);
  listed.set_epoch(spare.id.epoch);
  listed.set_first_step(spare.first_step);
  listed.set_last_step(spare.last_step);
}

void spare_displaced_segments(RunMetadata& run, const SegmentList& before) {
  const std::vector<RecordedSegment> listed = segments_in(run.recording(), run.id());
  for (const RecordedSegment& old : segments_in(before, run.id())) {
    auto other = std::ranges::lower_bound(listed, old.first_step, {}, &RecordedSegment::last_step);
    for (; other != listed.end() && other->first_step <= old.last_step; ++other) {
      if (other->id == old.id) continue;
      add_spare_segment(run, {old.id, std::max(old.first_step, other->first_step),
                              std::min(old.last_step, other->last_step)});
    }
  }
}

std::vector<SaveId> all_saves_of(const RunMetadata& run) {
  std::vector<SaveId> all = saves_of(run);
  std::ranges::copy(spares_of(run), std::back_inserter(all));
  if (run.has_previous_save()) all.push_back(*previous_save_of(run));
  return all;
}

std::optional<SaveId> last_segment_of(const RunMetadata& run) {
  if (run.recording().ranges().empty()) return std::nullopt;
  return segments_in(run.recording(), run.id()).back().id;
}

std::set<SaveId> transient_files_of(const RunMetadata& run) {
  std::set<SaveId> ids;
  for (const std::optional<SaveId>& last : {last_save_of(run), last_segment_of(run)}) {
    if (last) ids.insert(*last);
  }
  if (run.safer_steps().empty()) return ids;
  for (const SaveId& save : saves_of(run)) {
    if (run.safer_steps().contains(save.step)) ids.insert(save);
  }
  // Each of those may have kept a segment of rows that a later one replaces.
  const std::vector<SaveId> segments = segments_of(run);
  ids.insert(segments.end() - std::min(std::ssize(segments), std::ssize(run.safer_steps()) + 1),
             segments.end());
  return ids;
}

std::optional<SaveId> import_of(const RunMetadata& run) {
  return run.has_imported() ? std::optional(SaveId{run.id(), run.imported().step()}) : std::nullopt;
}

void set_import(RunMetadata& run, const Manifest& manifest, Shard blob) {
  blob.replicas.clear();
  ListedImport& listed = *run.mutable_imported();
  listed.set_step(manifest.id.step);
  listed.set_agents(manifest.agents);
  listed.set_digest(manifest.digest.hex());
  listed.set_manifest(blob.name.empty() ? "" : string_of(serialise(blob)));
}

Bytes manifest_blob(Manifest manifest, const Ownership& ownership, const std::string& sketch) {
  for (Shard& shard : manifest.shards) shard.replicas.clear();
  StoredManifest stored;
  stored.set_manifest(string_of(manifest.serialise()));
  *stored.mutable_ownership() = ownership;
  stored.set_run(sketch);
  return bytes_of(stored.SerializeAsString());
}

RunFiles RunFiles::of(const RunMetadata& run) {
  RunFiles files{.model = parse_shard(view_of(run.model()))};
  for (const auto& log_segment : run.history().log_segments())
    files.log_segments.push_back(parse_shard(view_of(log_segment.blob())));
  const std::vector<SaveId> saves = saves_of(run);
  for (const StoredManifest& attached : run.manifests()) {
    Manifest state = Manifest::parse(view_of(attached.manifest()));
    if (!attached.blob().empty()) files.manifests.push_back(parse_shard(view_of(attached.blob())));
    if (state.id == import_of(run)) {
      files.imported = std::move(state);
    } else if (std::ranges::binary_search(saves, state.id)) {
      files.saves.push_back(std::move(state));
    }
  }
  std::ranges::sort(files.saves, {}, &Manifest::id);
  return files;
}

void RunFiles::write_to(RunMetadata& run) const {
  run.set_model(string_of(serialise(model)));
  run.clear_saves();
  run.clear_manifests();
  if (imported) {
    set_import(run, *imported, {});
    run.add_manifests()->set_manifest(string_of(imported->serialise()));
  }
  for (const Manifest& save : saves) {
    append(*run.mutable_saves(), save.id);
    run.add_manifests()->set_manifest(string_of(save.serialise()));
  }
  for (int index = 0; const Shard& log_segment : log_segments)
    run.mutable_history()->mutable_log_segments(index++)->set_blob(string_of(serialise(log_segment)));
}

std::vector<Shard*> RunFiles::shards() {
  std::vector<Shard*> all{&model};
  const auto add = [&](std::vector<Shard>& shards) {
    for (Shard& shard : shards) all.push_back(&shard);
  };
  if (imported) add(imported->shards);
  add(log_segments);
  for (Manifest& save : saves) add(save.shards);
  add(manifests);
  return all;
}

}  // namespace halo
