#include "output/archive.hpp"

#include <fmt/format.h>

#include "base/checksum.hpp"
#include "base/presence.hpp"
#include "model/files.hpp"
#include "output/output_file.hpp"
#include "output/stamp.hpp"
#include "platform/real/files.hpp"

namespace halo {
namespace {

namespace fs = std::filesystem;

constexpr const char* metadata_name = "archive.record";
constexpr uint64_t shard_bytes = uint64_t{1} << 30;
constexpr size_t shard_entries = 100'000;

/// Removes what has been written unless it has become an archive, so that the command can be repeated.
struct UnfinishedArchive {
  const fs::path& folder;
  ~UnfinishedArchive() {
    std::error_code error;
    if (!fs::exists(folder / metadata_name, error) && !error)
      fs::remove_all(folder / checkpoint_store_folder, error);
  }
};

class ShardWriter {
 public:
  ShardWriter(const fs::path& folder, std::string name) : name_(std::move(name)), file_(folder / name_) {}

  void add(const StoredEntry& stored) {
    file_.write(text_of(stored.bytes));
    index_.entries.push_back(stored.entry);
    bytes_ += stored.bytes.size();
  }

  bool full() const { return bytes_ >= shard_bytes || index_.entries.size() >= shard_entries; }

  Shard finish() {
    file_.write(text_of(index_.serialise()));
    file_.commit();
    return {name_, index_.file_bytes(), index_.index_checksum(), index_.box()};
  }

 private:
  std::string name_;
  OutputFile file_;
  ShardIndex index_;
  uint64_t bytes_ = 0;
};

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
  run.for_each_saved_step([&](const SavedStep& saved) {
    if (saved.step() <= state.id.step) return add(saved);
    if (saved.ledger_size() > 0 && saved.ledger(0).step() <= state.id.step) add(cut_back(saved, state));
  });
  *history.mutable_recent() = log_segment.events();
}

}  // namespace

bool is_archive(const fs::path& folder) { return is_there(folder / metadata_name); }

SavedRun open_archive(const fs::path& folder) {
  const Bytes bytes = read_file(folder / metadata_name);
  const std::optional<ByteView> value = checked_body(bytes);
  if (!value) throw Corrupt((folder / metadata_name).string() + " is damaged");
  const Metadata metadata = decode_metadata(std::string(text_of(*value)));
  if (metadata.runs_size() != 1) throw Corrupt((folder / metadata_name).string() + " names no run");
  return SavedRun::in_folders({folder}, metadata.runs(0));
}

void write_archive(SavedRun& run, const Manifest& state, const fs::path& folder) {
  const Bytes& model = run.stored_model();
  ArchiveWriter writer(folder, run.metadata().id());
  const UnfinishedArchive unfinished{folder};
  RunFiles files{.model = writer.add_blob(model)};
  const World& world = run.model()->world;
  ChunkStream chunks(run, state.shards);
  const Manifest& copy =
      files.saves.emplace_back(writer.add_state(world, state.id.step, [&] { return chunks.next(); }));
  if (copy.digest != state.digest || copy.agents != state.agents) {
    throw Corrupt(fmt::format("step {} was saved with digest {}, but reads as {}", state.id.step,
                              state.digest.hex(), copy.digest.hex()));
  }
  RunMetadata metadata;
  metadata.set_id(run.metadata().id());
  metadata.set_phase(RUN_STOPPED);
  *metadata.mutable_definition() = run.definition();
  metadata.mutable_last_saved()->set_step(state.id.step);
  metadata.mutable_last_saved()->set_agents(state.agents);
  metadata.mutable_last_saved()->set_digest(state.digest.hex());
  files.write_to(metadata);
  copy_history(run, state, writer, *metadata.mutable_history());
  writer.finish(metadata);
}

ArchiveWriter::ArchiveWriter(fs::path folder, uint64_t run) : folder_(fs::absolute(folder)), run_(run) {
  const bool is_free = !is_there(folder_) || (fs::is_directory(folder_) && fs::is_empty(folder_));
  if (is_free) make_folder_for(folder_ / metadata_name);
  // Of several commands that find the folder empty, only one can make this.
  if (!is_free || !fs::create_directory(folder_ / checkpoint_store_folder))
    throw BadInput(fmt::format("{} is not an empty folder; choose another for the archive", folder.string()));
}

Shard ArchiveWriter::add_blob(const Bytes& content) {
  ShardWriter shard(folder_, blob_name({run_}, content));
  shard.add(to_stored(content, everywhere));
  return shard.finish();
}

Manifest ArchiveWriter::add_state(const World& world, uint64_t step,
                                  const std::function<Bytes()>& next_chunk) {
  Manifest manifest{{run_, step}};
  for (Bytes bytes = next_chunk(); !bytes.empty();) {
    ShardWriter shard(folder_, shard_name(manifest.id, 0, static_cast<uint32_t>(manifest.shards.size())));
    for (; !bytes.empty() && !shard.full(); bytes = next_chunk()) {
      CompressedChunk chunk = compress_chunk(world, unpack(world, bytes));
      manifest.agents += chunk.agents;
      manifest.digest += chunk.digest;
      shard.add(to_stored(std::move(chunk)));
    }
    manifest.shards.push_back(shard.finish());
  }
  return manifest;
}

void ArchiveWriter::finish(const RunMetadata& run) {
  Metadata metadata;
  *metadata.add_runs() = run;
  const Bytes bytes = with_checksum(view_of(encode_metadata(metadata)));
  sync_name(folder_ / checkpoint_store_folder);
  OutputFile file(folder_ / metadata_name);
  file.write(text_of(bytes));
  file.commit();
  write_stamp(folder_);
  sync_name(folder_);
}

}  // namespace halo
