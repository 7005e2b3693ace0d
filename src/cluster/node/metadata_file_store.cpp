#include "cluster/node/metadata_file_store.hpp"

#include <spdlog/spdlog.h>

#include "cluster/id_set.hpp"
#include "cluster/timing.hpp"

namespace halo {
namespace {

constexpr Duration metadata_file_scan_period = 20s;
constexpr Duration pause_after_failure = 500ms;

std::optional<MetadataFile> decode_file(const std::string& path, const Bytes& bytes) {
  try {
    MetadataFile metadata_file = decode_metadata_file(bytes);
    if (run_of_metadata_file_path(path) == metadata_file.head().run()) return metadata_file;
  } catch (const Corrupt&) {
    spdlog::warn("this node's file {} is damaged", path);
  }
  return std::nullopt;
}

}  // namespace

MetadataFileStore::MetadataFileStore(Loop& loop, Disk& disk, std::function<void()> changed)
    : loop_(loop), disk_(disk), changed_(std::move(changed)) {
  scan();
}

const MetadataFile* MetadataFileStore::find(uint64_t run) const {
  if (const auto offered = offered_.find(run); offered != offered_.end()) return &offered->second;
  const auto found = metadata_files_.find(run);
  return found == metadata_files_.end() ? nullptr : &found->second.metadata_file;
}

bool MetadataFileStore::may_have(uint64_t run) const {
  return !listed_ || metadata_files_.contains(run) ||
         std::ranges::any_of(protected_,
                             [&](const std::string& path) { return run_of_metadata_file_path(path) == run; });
}

wire::MetadataFileList MetadataFileStore::list(uint64_t cluster_id) const {
  wire::MetadataFileList list;
  list.set_version(version_);
  list.set_disk_fails(disk_fails_ || !listed_);
  list.set_write_seconds(seconds_of(std::ranges::min(write_times_)));
  for (const auto& [run, held] : metadata_files_) {
    if (held.metadata_file.cluster_id() != cluster_id) continue;
    wire::MetadataFileList::Item& item = *list.add_items();
    *item.mutable_head() = find(run)->head();
    item.set_synced(held.synced && !offered_.contains(run));
    if (held.synced_progress) item.set_synced_progress(*held.synced_progress);
  }
  return list;
}

void MetadataFileStore::store(const MetadataFile& metadata_file) {
  const auto offered = offered_.find(metadata_file.head().run());
  if (offered != offered_.end() && covers(metadata_file.head(), offered->second.head())) {
    offered_.erase(offered);
    ++version_;
  }
  if (take(metadata_file)) write_next();
}

bool MetadataFileStore::is_forgotten(uint64_t run) const {
  const MetadataFile* list = find(forgotten_list);
  return run != forgotten_list && list != nullptr && contains(list->head().forgotten(), run);
}

/// Returns whether the metadata file is news.
bool MetadataFileStore::take(const MetadataFile& metadata_file) {
  const uint64_t run = metadata_file.head().run();
  const MetadataFile* own = metadata_files_.contains(run) ? &metadata_files_.at(run).metadata_file : nullptr;
  const bool is_rival = own != nullptr && own->cluster_id() == metadata_file.cluster_id();
  if (is_forgotten(run) ||
      (is_rival && (!covers(metadata_file.head(), own->head()) || covers(own->head(), metadata_file.head()))))
    return false;
  Held& held = metadata_files_[run];
  held.metadata_file = metadata_file;
  held.serial = ++version_;
  held.synced = false;
  if (run != forgotten_list) return true;
  std::erase_if(metadata_files_, [this](const auto& other) {
    if (!is_forgotten(other.first)) return false;
    disk_.remove(metadata_file_path(other.first), [](std::error_code) {});
    offered_.erase(other.first);
    return true;
  });
  return true;
}

/// The metadata files take turns, so that one which cannot be written holds up no other.
void MetadataFileStore::write_next() {
  const auto is_unsynced = [](const auto& held) { return !held.second.synced; };
  auto next = std::find_if(metadata_files_.upper_bound(last_written_), metadata_files_.end(), is_unsynced);
  if (next == metadata_files_.end()) next = std::ranges::find_if(metadata_files_, is_unsynced);
  if (writing_ || !listed_ || next == metadata_files_.end()) return;
  writing_ = true;
  const uint64_t run = last_written_ = next->first;
  std::string path = metadata_file_path(run);
  while (protected_.contains(path)) path += beside_suffix;
  const auto written = [this, path, began = loop_.now(), serial = next->second.serial,
                        head = next->second.metadata_file.head()](std::error_code error) {
    write_times_ = {write_times_[1], loop_.now() - began};
    const bool failed_before = std::exchange(disk_fails_, static_cast<bool>(error));
    loop_.after(error ? pause_after_failure : 0s, lifetime_.guard([this] {
      writing_ = false;
      write_next();
    }));
    if (error && failed_before) return;
    error ? spdlog::warn("cannot write {}: {}", path, error.message()) : note_synced(head, serial, path);
    ++version_;
    changed_();
  };
  disk_.replace(path, encode_metadata_file(next->second.metadata_file), lifetime_.guard(written));
}

void MetadataFileStore::note_synced(const MetadataFileHead& head, uint64_t serial, const std::string& path) {
  const auto held = metadata_files_.find(head.run());
  if (held == metadata_files_.end()) return;
  held->second.synced = held->second.serial == serial;
  held->second.synced_progress = head.progress();
  held->second.path = path;
  ++version_;
}

void MetadataFileStore::scan() {
  const auto listed = [this](std::error_code error, const std::vector<Disk::Entry>& files) {
    std::set<std::string> paths = protected_;
    for (const Disk::Entry& file : files) paths.insert(file.path);
    for (const auto& [run, held] : metadata_files_) paths.insert(held.path);
    std::erase_if(paths, [](const std::string& path) { return !run_of_metadata_file_path(path); });
    const auto checked = [this, error, left = std::make_shared<size_t>(paths.size() + 1)] {
      if (--*left != 0) return;
      if (!error && !std::exchange(listed_, true) && loaded_) ++version_;
      loop_.after(listed_ ? metadata_file_scan_period : pause_after_failure,
                  lifetime_.guard([this] { scan(); }));
      write_next();
      if (!std::exchange(loaded_, true)) changed_();
    };
    for (const std::string& path : paths) check_file(path, *run_of_metadata_file_path(path), checked);
    checked();
  };
  disk_.list(std::string(metadata_files_folder), lifetime_.guard(listed));
}

void MetadataFileStore::check_file(const std::string& path, uint64_t run, std::function<void()> done) {
  const auto read = [this, path, run, done](std::error_code error, const Bytes& bytes) {
    const std::optional<MetadataFile> found = error ? std::nullopt : decode_file(path, bytes);
    if (!found || !take(*found)) {
      note_file(path, run, found, error && error != std::errc::no_such_file_or_directory);
      return done();
    }
    protected_.erase(path);
    // An earlier process may have died before it had synced the folder.
    disk_.sync(path,
               lifetime_.guard([=, this, head = found->head(), serial = version_](std::error_code failure) {
                 if (!failure) note_synced(head, serial, path);
                 done();
               }));
  };
  disk_.read(path, 0, 2 * max_metadata_bytes, lifetime_.guard(read));
}

/// The file has no metadata file that takes the place of the one in memory. Disk operations keep their order,
/// so a metadata file that is synced when the read ends was there to be read.
void MetadataFileStore::note_file(const std::string& path, uint64_t run,
                                  const std::optional<MetadataFile>& found, bool is_unreadable) {
  const bool was_protected = protected_.erase(path) > 0;
  if (is_forgotten(run)) return disk_.remove(path, [](std::error_code) {});
  Held* const held = metadata_files_.contains(run) ? &metadata_files_.at(run) : nullptr;
  if (held != nullptr && held->path == path) {
    if (held->synced && !(found && covers(found->head(), held->metadata_file.head())))
      *held = {.metadata_file = held->metadata_file, .serial = ++version_, .path = path};
  } else if (is_unreadable) {
    if (!was_protected) spdlog::warn("this node's file {} cannot be read, and is left as it is", path);
    protected_.insert(path);
  } else if (held != nullptr && found && !covers(held->metadata_file.head(), found->head())) {
    protected_.insert(path);
    if (offered_.try_emplace(run, *found).second) ++version_;
  } else if (held != nullptr && held->synced && !writing_) {
    disk_.remove(path, [](std::error_code) {});
  }
}

}  // namespace halo
