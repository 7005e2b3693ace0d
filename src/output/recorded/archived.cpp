#include "output/recorded/archived.hpp"

#include "cluster/metadata_file.hpp"
#include "platform/real/files.hpp"

namespace halo {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t run_of_reference = 1;

SaveId archived_id(uint64_t run, uint64_t first_step) { return {run, first_step, 0, /*is_recording=*/true}; }

Manifest renamed(Manifest segment, const SaveId& id) {
  segment.id = id;
  for (uint32_t part = 0; Shard & shard : segment.shards) shard.name = shard_name(id, part++, 0);
  return segment;
}

void add_manifest(const Manifest& segment, ArchiveWriter& writer) {
  const Bytes content = manifest_blob(segment);
  writer.add_shard(manifest_name(segment.id, content), {to_stored(content, everywhere)});
}

/// Null unless the archive has all its files.
const SavedRun::State* whole_segment(SavedRun& archive, const SaveId& id) try {
  const SavedRun::State& segment = archive.listing(id);
  const auto is_missing = [](const Shard& shard) { return shard.replicas.empty(); };
  return std::ranges::none_of(segment.manifest.shards, is_missing) ? &segment : nullptr;
} catch (const LostManifest&) {
  return nullptr;
}

void link_or_copy(const Shard& from, const fs::path& to) {
  const fs::path source = fs::path(from.replicas.front()) / from.name;
  std::error_code cannot_link;
  fs::create_hard_link(source, to, cannot_link);
  if (!cannot_link) return;
  fs::copy_file(source, to);
  sync_path(to);
}

void take_from_archive(const SavedRun::State& from, const SaveId& id, ArchiveWriter& writer) {
  const Manifest segment = renamed(from.manifest, id);
  for (size_t shard = 0; shard < segment.shards.size(); ++shard)
    link_or_copy(from.manifest.shards[shard], writer.folder() / segment.shards[shard].name);
  if (from.manifest.id != id) return add_manifest(segment, writer);
  link_or_copy(from.blobs.at(0), writer.folder() / from.blobs[0].name);
}

}  // namespace

SegmentList archive_recording(SavedRun& run, uint64_t step, SavedRun* earlier, ArchiveWriter& writer) {
  const uint64_t id = run.metadata().id();
  const SegmentList& own = run.metadata().recording();
  SegmentList list;
  list.set_end_step(step + 1);
  // The frames of an imported state are recorded only with the first save.
  list.set_first_step(own.end_step() == 0 ? step + 1 : own.first_step());
  std::vector<RecordedSegment> segments;
  uint64_t from = 0;
  if (earlier != nullptr && earlier->definition().has_recording()) {
    const RunMetadata& before = earlier->metadata();
    from = std::min(progress_of(before), step + 1);
    for (const RecordedSegment& segment : segments_in(before.recording(), before.id(), 0, from)) {
      const SavedRun::State* whole = whole_segment(*earlier, segment.id);
      if (whole == nullptr && segment.first_step > own.first_step()) {
        from = segment.first_step;
        break;
      }
      // One that neither has stays listed, so that readers tell of its loss.
      segments.push_back({archived_id(id, segment.first_step), segment.first_step});
      if (whole != nullptr) take_from_archive(*whole, segments.back().id, writer);
    }
    sync_path(writer.folder() / run_folder(id));
    list.set_first_step(before.recording().first_step());
  }
  for (const RecordedSegment& segment : segments_in(own, id, from, step + 1)) {
    segments.push_back({archived_id(id, segment.first_step), segment.first_step});
    try {
      const Manifest& stored = run.listing(segment.id).manifest;
      const Manifest copy = renamed(stored, segments.back().id);
      writer.add_state(run, stored, copy);
      add_manifest(copy, writer);
    } catch (const LostManifest& error) {
      throw LostRecording(error.what());
    } catch (const Corrupt& error) {
      throw LostRecording(error.what());
    }
  }
  set_segments(list, segments);
  return list;
}

RecordingArchive::RecordingArchive(const fs::path& folder, const RunDefinition& definition,
                                   const Bytes& model)
    : writer_(folder, run_of_reference), first_step_(definition.first_step()) {
  run_.set_id(run_of_reference);
  run_.set_phase(RUN_DONE);
  *run_.mutable_definition() = definition;
  RunFiles{.model = writer_.add_blob(model)}.write_to(run_);
}

void RecordingArchive::add(uint64_t step, RecordedRows rows) {
  constexpr size_t chunks_in_a_segment = 256;
  run_.mutable_last_saved()->set_step(step);
  rows_.merge(std::move(rows));
  std::ranges::move(rows_.take_chunks(/*with_rest=*/false), std::back_inserter(chunks_));
  if (chunks_.size() >= chunks_in_a_segment) end_segment();
}

void RecordingArchive::end_segment() {
  const uint64_t last_step = run_.last_saved().step();
  Manifest segment{archived_id(run_of_reference, first_step_)};
  std::ranges::move(rows_.take_chunks(/*with_rest=*/true), std::back_inserter(chunks_));
  std::vector<StoredEntry> entries;
  for (CompressedChunk& chunk : std::exchange(chunks_, {})) {
    segment.agents += chunk.agents;
    segment.digest += chunk.digest;
    entries.push_back(to_stored(std::move(chunk)));
  }
  if (!entries.empty()) {
    segment.shards = {writer_.add_shard(shard_name(segment.id, 0, 0), entries)};
    add_manifest(segment, writer_);
  }
  list_segment(*run_.mutable_recording(), run_of_reference, {segment.id, first_step_, last_step},
               !entries.empty());
  first_step_ = last_step + 1;
}

void RecordingArchive::finish() {
  if (first_step_ <= run_.last_saved().step()) end_segment();
  writer_.finish(run_);
}

}  // namespace halo
