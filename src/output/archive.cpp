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

constexpr const char* record_name = "archive.record";
constexpr uint64_t piece_bytes = uint64_t{1} << 30;
constexpr size_t piece_entries = 100'000;

/// Removes what has been written unless it has become an archive, so that the command can be repeated.
struct UnfinishedArchive {
  const fs::path& folder;
  ~UnfinishedArchive() {
    std::error_code error;
    if (!fs::exists(folder / record_name, error) && !error) fs::remove_all(folder / vault_folder, error);
  }
};

class PieceWriter {
 public:
  PieceWriter(const fs::path& folder, std::string name) : name_(std::move(name)), file_(folder / name_) {}

  void add(const StoredEntry& stored) {
    file_.write(text_of(stored.bytes));
    index_.entries.push_back(stored.entry);
    bytes_ += stored.bytes.size();
  }

  bool full() const { return bytes_ >= piece_bytes || index_.entries.size() >= piece_entries; }

  Piece finish() {
    file_.write(text_of(index_.serialise()));
    file_.commit();
    return {name_, index_.file_bytes(), index_.seal(), index_.box()};
  }

 private:
  std::string name_;
  OutputFile file_;
  PieceIndex index_;
  uint64_t bytes_ = 0;
};

/// A repair of the record can keep a step that this history has not announced. Its rows are then with the
/// next step that it has, which is `later`.
SavedStep cut_back(SavedStep later, const Manifest& state) {
  later.set_step(state.id.step);
  later.set_agents(state.agents);
  later.set_digest(state.digest.hex());
  while (later.ledger_size() > 0 && later.ledger().rbegin()->step() > state.id.step)
    later.mutable_ledger()->RemoveLast();
  return later;
}

/// The history up to `state`, as one chapter for each few megabytes.
void copy_history(SavedRun& run, const Manifest& state, ArchiveWriter& writer, History& history) {
  constexpr size_t chapter_bytes = size_t{4} << 20;
  Announcements chapter;
  size_t bytes = 0;
  uint64_t count = 0;
  const auto add = [&](const SavedStep& saved) {
    *chapter.add_entries()->mutable_saved() = saved;
    ++count;
    bytes += saved.ByteSizeLong();
    if (bytes < chapter_bytes) return;
    History::Chapter& entry = *history.add_chapters();
    entry.set_blob(std::string(text_of(serialise(writer.add_blob(bytes_of(chapter.SerializeAsString()))))));
    entry.set_end(count);
    entry.set_latest_step(saved.step());
    chapter.Clear();
    bytes = 0;
  };
  run.for_each_saved_step([&](const SavedStep& saved) {
    if (saved.step() <= state.id.step) return add(saved);
    if (saved.ledger_size() > 0 && saved.ledger(0).step() <= state.id.step) add(cut_back(saved, state));
  });
  *history.mutable_recent() = chapter.entries();
}

}  // namespace

bool is_archive(const fs::path& folder) { return is_there(folder / record_name); }

SavedRun open_archive(const fs::path& folder) {
  const Bytes bytes = read_file(folder / record_name);
  const std::optional<ByteView> value = checked_body(bytes);
  if (!value) throw Corrupt((folder / record_name).string() + " is damaged");
  const Record record = decode_record(std::string(text_of(*value)));
  if (record.runs_size() != 1) throw Corrupt((folder / record_name).string() + " names no run");
  return SavedRun::in_folders({folder}, record.runs(0));
}

void write_archive(SavedRun& run, const Manifest& state, const fs::path& folder) {
  const Bytes& model = run.stored_model();
  ArchiveWriter writer(folder, run.record().id());
  const UnfinishedArchive unfinished{folder};
  RunFiles files{.model = writer.add_blob(model)};
  const World& world = run.model()->world;
  ParcelStream parcels(run, state.pieces);
  const Manifest& copy =
      files.saves.emplace_back(writer.add_state(world, state.id.step, [&] { return parcels.next(); }));
  if (copy.digest != state.digest || copy.agents != state.agents) {
    throw Corrupt(fmt::format("step {} was saved with digest {}, but reads as {}", state.id.step,
                              state.digest.hex(), copy.digest.hex()));
  }
  RunRecord record;
  record.set_id(run.record().id());
  record.set_phase(RUN_STOPPED);
  *record.mutable_definition() = run.definition();
  record.mutable_last_saved()->set_step(state.id.step);
  record.mutable_last_saved()->set_agents(state.agents);
  record.mutable_last_saved()->set_digest(state.digest.hex());
  files.write_to(record);
  copy_history(run, state, writer, *record.mutable_history());
  writer.finish(record);
}

ArchiveWriter::ArchiveWriter(fs::path folder, uint64_t run) : folder_(fs::absolute(folder)), run_(run) {
  const bool is_free = !is_there(folder_) || (fs::is_directory(folder_) && fs::is_empty(folder_));
  if (is_free) make_folder_for(folder_ / record_name);
  // Of several commands that find the folder empty, only one can make this.
  if (!is_free || !fs::create_directory(folder_ / vault_folder))
    throw BadInput(fmt::format("{} is not an empty folder; choose another for the archive", folder.string()));
}

Piece ArchiveWriter::add_blob(const Bytes& content) {
  PieceWriter piece(folder_, blob_name({run_}, content));
  piece.add(to_stored(content, everywhere));
  return piece.finish();
}

Manifest ArchiveWriter::add_state(const World& world, uint64_t step,
                                  const std::function<Bytes()>& next_parcel) {
  Manifest manifest{{run_, step}};
  for (Bytes bytes = next_parcel(); !bytes.empty();) {
    PieceWriter piece(folder_, piece_name(manifest.id, 0, static_cast<uint32_t>(manifest.pieces.size())));
    for (; !bytes.empty() && !piece.full(); bytes = next_parcel()) {
      CompressedParcel parcel = compress_parcel(world, unpack(world, bytes));
      manifest.agents += parcel.agents;
      manifest.digest += parcel.digest;
      piece.add(to_stored(std::move(parcel)));
    }
    manifest.pieces.push_back(piece.finish());
  }
  return manifest;
}

void ArchiveWriter::finish(const RunRecord& run) {
  Record record;
  *record.add_runs() = run;
  const Bytes bytes = with_checksum(view_of(encode_record(record)));
  sync_name(folder_ / vault_folder);
  OutputFile file(folder_ / record_name);
  file.write(text_of(bytes));
  file.commit();
  write_stamp(folder_);
  sync_name(folder_);
}

}  // namespace halo
