#include "output/recorded/archived.hpp"

#include <fmt/format.h>

#include "agents/recorded/sample.hpp"
#include "cluster/metadata_file.hpp"
#include "output/archive_chain.hpp"
#include "platform/real/files.hpp"
#include "recording/options.hpp"

namespace halo {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t run_of_reference = 1;
constexpr size_t chunks_in_a_shard = 256;
/// As list_segment has it.
constexpr uint64_t epoch_of_lost_rows = UINT64_MAX;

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

/// Adds none if there are no chunks.
void add_shard_to(Manifest& segment, std::vector<CompressedChunk> chunks, ArchiveWriter& writer) {
  std::vector<StoredEntry> entries;
  for (CompressedChunk& chunk : chunks) {
    segment.agents += chunk.agents;
    segment.digest += chunk.digest;
    entries.push_back(to_stored(std::move(chunk)));
  }
  if (!entries.empty())
    segment.shards.push_back(writer.add_shard(shard_name(segment.id, segment.shards.size(), 0), entries));
}

void add_to_film(const World& world, const ChunkView& chunk, const RecordPlan& plan, uint32_t film,
                 RecordedRows& rows) {
  for (uint32_t kind = 0; kind < plan.kinds; ++kind) {
    const AgentColumns& agents = chunk.kinds[kind];
    for (size_t agent = 0; plan.series[film].has_kind[kind] && agent < agents.count; ++agent) {
      if (!in_sample(agents.ids[agent], plan.series[film].sample)) continue;
      rows.add_to_frame(film, kind, agents.ids[agent], agents.position(agent),
                        agents.records + agent * world.kinds[kind].bytes);
    }
  }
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

/// Lists an archive's segments by rising step, so that no step is left out or given twice.
class SegmentCollector {
 public:
  SegmentCollector(SavedRun& run, const EarlierArchives& earlier, ArchiveWriter& writer)
      : run_(run), writer_(writer), checker_(earlier.checker), chain_(run, earlier.likeliest) {}

  /// For steps that only archives can have.
  void add_past(uint64_t first, uint64_t end) {
    while (first < end) {
      uint64_t next = end;  // at which some archive may have rows again
      const bool is_found = chain_.any_of([&](SavedRun& archive) {
        const uint64_t reached = take_sound_start(archive, first, end, next);
        return std::exchange(first, reached) != reached;
      });
      if (is_found) continue;
      if (segments_.empty() || !stands_for_lost_rows(segments_.back().id))
        segments_.push_back(
            {{run_.metadata().id(), first, epoch_of_lost_rows, /*is_recording=*/true}, first});
      first = next;
    }
  }

  /// A segment serves more and more steps while those have no rows, so an earlier archive may have it whole
  /// although that ends before it does.
  void add_own(const RecordedSegment& own) try {
    bool is_shared = false;
    chain_.any_of([&](SavedRun& archive) {
      is_shared = share(archive, own);
      return true;  // The nodes are a quicker source than a search of further archives.
    });
    if (is_shared) return;
    const Manifest& stored = run_.listing(own.id).manifest;
    const Manifest copy = renamed(stored, list(own.first_step));
    writer_.add_state(run_, stored, copy);
    add_manifest(copy, writer_);
  } catch (const LostManifest& error) {
    throw LostRecording(error.what());
  } catch (const Corrupt& error) {
    throw LostRecording(error.what());
  }

  /// A run stores the frames of an imported state only with its first save. Until then they are made here.
  void add_frames_of(const Manifest& state) {
    const World& world = run_.model()->world;
    const RecordPlanPtr plan = plan_recording(world, run_.definition().recording());
    std::vector<uint32_t> films;
    for (uint32_t number = 0; number < plan->series.size(); ++number) {
      const uint64_t every = plan->series[number].every;
      if (every != 0 && state.id.step % every == 0) films.push_back(number);
    }
    if (films.empty()) return;
    RecordedRows rows(plan.get(), state.id.step);
    Manifest segment{archived_id(run_.metadata().id(), state.id.step)};
    std::vector<CompressedChunk> chunks;
    ChunkStream stream(run_, state.shards);
    for (Bytes bytes; !(bytes = stream.next()).empty();) {
      const ChunkView chunk = unpack(world, bytes);
      for (const uint32_t film : films) add_to_film(world, chunk, *plan, film, rows);
      std::ranges::move(rows.take_chunks(/*with_rest=*/false), std::back_inserter(chunks));
      if (chunks.size() >= chunks_in_a_shard) add_shard_to(segment, std::exchange(chunks, {}), writer_);
    }
    std::ranges::move(rows.take_chunks(/*with_rest=*/true), std::back_inserter(chunks));
    add_shard_to(segment, std::move(chunks), writer_);
    if (segment.shards.empty()) return;
    list(state.id.step);
    add_manifest(segment, writer_);
  }

  const std::vector<RecordedSegment>& segments() const { return segments_; }

 private:
  SaveId list(uint64_t first_step) {
    segments_.push_back({archived_id(run_.metadata().id(), first_step), first_step});
    return segments_.back().id;
  }

  uint64_t end_of_common_steps(const SavedRun& archive) const {
    return first_step_by_other_plugins(run_.definition(), archive.definition());
  }

  /// Takes the archive's rows from `first` until some are not sound, and returns the step that it has
  /// reached.
  uint64_t take_sound_start(SavedRun& archive, uint64_t first, uint64_t end, uint64_t& next) {
    const RunMetadata& held = archive.metadata();
    if (first < held.recording().first_step()) {
      next = std::min(next, held.recording().first_step());
      return first;
    }
    end = std::clamp(std::min(progress_of(held), end_of_common_steps(archive)), first, end);
    for (const RecordedSegment& segment : segments_in(held.recording(), held.id(), first, end)) {
      const SavedRun::State* sound = checker_.sound_state(archive, segment.id);
      if (sound == nullptr) {
        next = std::min(next, segment.last_step + 1);
        return segment.first_step;
      }
      take_from_archive(*sound, list(segment.first_step), writer_);
    }
    return end;
  }

  bool share(SavedRun& archive, const RecordedSegment& own) {
    const RunMetadata& held = archive.metadata();
    const std::vector<RecordedSegment> parts =
        segments_in(held.recording(), held.id(), own.first_step, own.last_step + 1);
    if (held.id() != run_.metadata().id() || parts.empty() || parts[0].first_step != own.first_step ||
        end_of_common_steps(archive) <= own.last_step)
      return false;
    std::vector<const SavedRun::State*> states;
    for (const RecordedSegment& part : parts) {
      if (states.emplace_back(checker_.sound_state(archive, part.id)) == nullptr) return false;
    }
    if (progress_of(held) <= own.last_step &&
        states.back()->manifest.digest != run_.listing(own.id).manifest.digest)
      return false;
    for (size_t part = 0; part < parts.size(); ++part)
      take_from_archive(*states[part], list(parts[part].first_step), writer_);
    return true;
  }

  SavedRun& run_;
  ArchiveWriter& writer_;
  const ArchiveChecker& checker_;
  ArchiveChain chain_;
  std::vector<RecordedSegment> segments_;
};

}  // namespace

SegmentList archive_recording(SavedRun& run, uint64_t step, const EarlierArchives& earlier,
                              ArchiveWriter& writer) {
  const uint64_t id = run.metadata().id();
  const SegmentList& own = run.metadata().recording();
  const JobOrigin& chain = run.definition().job_origin();
  uint64_t own_first = own.end_step() == 0 ? step + 1 : own.first_step();
  SegmentList list;
  // Release 0.2.0 did not note where a chain's rows begin. An archive of that release stays as it is.
  const bool is_job = run.is_on_cluster() && run.definition().has_job_origin();
  const uint64_t unnoted = is_job && chain.step() < run.definition().first_step() ? chain.step() : own_first;
  list.set_first_step(std::min(chain.has_recorded_from() ? chain.recorded_from() : unnoted, own_first));
  list.set_end_step(step + 1);
  // Of its first step a run has only the frames. The events are with the job that made the step.
  if (list.first_step() < own_first) own_first = std::max(own_first, run.definition().first_step() + 1);

  SegmentCollector collector(run, earlier, writer);
  if (list.first_step() > step) {
    list.set_first_step(step);
    collector.add_frames_of(run.state(step));
  } else {
    collector.add_past(list.first_step(), own_first);
  }
  for (const RecordedSegment& segment : segments_in(own, id, own_first, step + 1)) collector.add_own(segment);
  sync_path(writer.folder() / run_folder(id));
  set_segments(list, collector.segments());
  return list;
}

bool stands_for_lost_rows(const SaveId& segment) { return segment.epoch == epoch_of_lost_rows; }

std::string steps_with_lost_rows(const RunMetadata& archive) {
  std::string text;
  for (const auto& [id, first, last] : segments_in(archive.recording(), archive.id())) {
    if (stands_for_lost_rows(id)) text += fmt::format("{}{} to {}", text.empty() ? "" : ", ", first, last);
  }
  return text;
}

void require_all_rows(const RunMetadata& archive) {
  const std::string lost = steps_with_lost_rows(archive);
  if (lost.empty()) return;
  throw std::runtime_error(
      fmt::format("step {} is archived, but without the rows of steps {}: no archive of its chain has a "
                  "sound copy of them. To "
                  "record them again, link `latest` to an archive from before those steps, or remove it",
                  archive.last_saved().step(), lost));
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
  run_.mutable_last_saved()->set_step(step);
  rows_.merge(std::move(rows));
  std::ranges::move(rows_.take_chunks(/*with_rest=*/false), std::back_inserter(chunks_));
  if (chunks_.size() >= chunks_in_a_shard) end_segment();
}

void RecordingArchive::end_segment() {
  const uint64_t last_step = run_.last_saved().step();
  Manifest segment{archived_id(run_of_reference, first_step_)};
  std::ranges::move(rows_.take_chunks(/*with_rest=*/true), std::back_inserter(chunks_));
  add_shard_to(segment, std::exchange(chunks_, {}), writer_);
  if (!segment.shards.empty()) add_manifest(segment, writer_);
  list_segment(*run_.mutable_recording(), run_of_reference, {segment.id, first_step_, last_step},
               !segment.shards.empty());
  first_step_ = last_step + 1;
}

void RecordingArchive::finish() {
  if (first_step_ <= run_.last_saved().step()) end_segment();
  writer_.finish(run_);
}

}  // namespace halo
