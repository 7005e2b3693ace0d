#include "output/archive.hpp"

#include <fmt/format.h>

#include "base/checksum.hpp"
#include "base/presence.hpp"
#include "model/files.hpp"
#include "output/output_file.hpp"
#include "output/recorded/archived.hpp"
#include "output/shard_files.hpp"
#include "output/stamp.hpp"
#include "platform/real/files.hpp"

namespace halo {
namespace {

namespace fs = std::filesystem;

constexpr const char* metadata_name = "archive.record";
constexpr const char* unfinished_name = "unfinished";

/// Whether all that the folder has is what a writer leaves if it is killed.
bool has_only_leftovers(const fs::path& folder) {
  const auto is_leftover = [](const fs::path& path) {
    const std::string name = path.filename();
    return name == checkpoint_store_folder || (name == unfinished_name && fs::is_empty(path)) ||
           (name.starts_with(metadata_name) && name.ends_with(".partial"));
  };
  return is_there(folder / unfinished_name) && std::ranges::all_of(paths_in(folder), is_leftover);
}

/// Null if another writer has it.
std::unique_ptr<FileLock> lock_for_writing(const fs::path& folder) {
  try {
    return FileLock::take(folder / unfinished_name);
  } catch (const NoLocks&) {
    return FileLock::take_by_name(folder / unfinished_name);
  }
}

/// A repair of the metadata can keep a step that this history has not announced. Its rows are then with the
/// next step that it has, which is `later`.
SavedStep cut_back(SavedStep later, const Manifest& state) {
  later.set_step(state.id.step);
  later.set_agents(state.agents);
  later.set_digest(state.digest.hex());
  while (later.ledger_size() > 0 && later.ledger().rbegin()->step() > state.id.step)
    later.mutable_ledger()->RemoveLast();
  return later;
}

/// The history up to `state`, as one log segment for each few megabytes.
void copy_history(SavedRun& run, const Manifest& state, ArchiveWriter& writer, History& history) {
  constexpr size_t log_segment_bytes = size_t{4} << 20;
  RunEvents log_segment;
  size_t bytes = 0;
  uint64_t count = 0;
  const auto add = [&](const SavedStep& saved) {
    *log_segment.add_events()->mutable_saved() = saved;
    ++count;
    bytes += saved.ByteSizeLong();
    if (bytes < log_segment_bytes) return;
    History::LogSegment& entry = *history.add_log_segments();
    entry.set_blob(
        std::string(text_of(serialise(writer.add_blob(bytes_of(log_segment.SerializeAsString()))))));
    entry.set_end(count);
    entry.set_latest_step(saved.step());
    log_segment.Clear();
    bytes = 0;
  };
  run.for_each_saved_step(
      [&](const SavedStep& saved) {
        if (saved.step() <= state.id.step) return add(saved);
        if (saved.ledger_size() > 0 && saved.ledger(0).step() <= state.id.step) add(cut_back(saved, state));
      },
      state.id.step);
  *history.mutable_recent() = log_segment.events();
}

}  // namespace

bool is_archive(const fs::path& folder) { return is_there(folder / metadata_name); }

bool is_file_of_archive(const fs::path& name) {
  return name == metadata_name || name == stamp_name || id_in_name(name.string()).has_value();
}

SavedRun open_archive(const fs::path& folder) {
  const Bytes bytes = read_file(folder / metadata_name);
  const std::optional<ByteView> value = checked_body(bytes);
  if (!value) throw Corrupt((folder / metadata_name).string() + " is damaged");
  const Metadata metadata = decode_metadata(std::string(text_of(*value)));
  if (metadata.runs_size() != 1) throw Corrupt((folder / metadata_name).string() + " names no run");
  return SavedRun::in_folders({folder}, metadata.runs(0));
}

std::unique_ptr<SavedRun> open_archive_if_readable(const fs::path& folder) try {
  auto archive = std::make_unique<SavedRun>(open_archive(fs::canonical(folder)));
  archive->model();
  return archive;
} catch (const std::runtime_error&) {
  return nullptr;
}

RunMetadata write_archive(SavedRun& run, const Manifest& state, const fs::path& folder,
                          const EarlierArchives& earlier) {
  const Bytes& model = run.stored_model();
  ArchiveWriter writer(folder, run.metadata().id());
  RunFiles files{.model = writer.add_blob(model)};
  files.saves = {state};
  for (Shard& shard : files.saves[0].shards) shard.replicas.clear();
  RunMetadata metadata;
  metadata.set_id(run.metadata().id());
  metadata.set_phase(RUN_STOPPED);
  *metadata.mutable_definition() = run.definition();
  metadata.mutable_last_saved()->set_step(state.id.step);
  metadata.mutable_last_saved()->set_agents(state.agents);
  metadata.mutable_last_saved()->set_digest(state.digest.hex());
  files.write_to(metadata);
  copy_history(run, state, writer, *metadata.mutable_history());
  writer.add_state(run, state);
  if (run.definition().has_recording())
    *metadata.mutable_recording() = archive_recording(run, state.id.step, earlier, writer);
  writer.finish(metadata);
  return metadata;
}

ArchiveWriter::ArchiveWriter(fs::path folder, uint64_t run) : folder_(fs::absolute(folder)), run_(run) {
  const bool is_new = !is_there(folder_) || (fs::is_directory(folder_) && fs::is_empty(folder_));
  if (is_new) make_folder_for(folder_ / metadata_name);
  if (is_new || (fs::is_directory(folder_) && has_only_leftovers(folder_))) lock_ = lock_for_writing(folder_);
  // Another command may have finished an archive there meanwhile.
  if (!lock_ || !has_only_leftovers(folder_))
    throw BadInput(fmt::format("{} is not an empty folder; choose another for the archive", folder.string()));
  for (const fs::path& path : paths_in(folder_)) {
    if (path.filename() != unfinished_name) fs::remove_all(path);
  }
  fs::create_directory(folder_ / checkpoint_store_folder);
}

ArchiveWriter::~ArchiveWriter() {
  std::error_code error;
  if (lock_ && !fs::exists(folder_ / metadata_name, error) && !error)
    fs::remove_all(folder_ / checkpoint_store_folder, error);
}

Shard ArchiveWriter::add_shard(const std::string& name, const std::vector<StoredEntry>& entries) {
  OutputFile file(folder_ / name);
  ShardIndex index;
  for (const StoredEntry& stored : entries) {
    file.write(text_of(stored.bytes));
    index.entries.push_back(stored.entry);
  }
  file.write(text_of(index.serialise()));
  file.commit();
  return {name, index.file_bytes(), index.index_checksum(), index.box()};
}

Shard ArchiveWriter::add_blob(const Bytes& content) {
  return add_shard(blob_name({run_}, content), {to_stored(content, everywhere)});
}

void ArchiveWriter::add_state(SavedRun& run, const Manifest& state, const Manifest& copy) {
  std::vector<fs::path> paths;
  for (const Shard& shard : copy.shards) paths.push_back(folder_ / shard.name);
  ShardFiles(run, state, paths).publish();
  // Opening a file makes a network file system tell what other machines have written.
  for (const Shard& shard : copy.shards) {
    if (read_at(folder_ / shard.name, shard.bytes - 1, 2).size() != 1)
      throw std::runtime_error((folder_ / shard.name).string() + " has another length than was written");
  }
}

void ArchiveWriter::finish(const RunMetadata& run) {
  Metadata metadata;
  *metadata.add_runs() = run;
  const Bytes bytes = with_checksum(view_of(encode_metadata(metadata)));
  sync_name(folder_ / checkpoint_store_folder);
  OutputFile file(folder_ / metadata_name);
  file.write(text_of(bytes));
  file.commit();
  lock_.reset();
  write_stamp(folder_);
  sync_name(folder_);
}

}  // namespace halo
