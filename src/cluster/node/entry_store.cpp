#include "cluster/node/entry_store.hpp"

#include <spdlog/spdlog.h>

#include "cluster/id_set.hpp"
#include "cluster/timing.hpp"

namespace halo {
namespace {

constexpr Duration entry_scan_period = 20s;
constexpr Duration pause_after_failure = 500ms;

std::optional<Entry> decode_file(const std::string& path, const Bytes& bytes) {
  try {
    Entry entry = decode_entry(bytes);
    if (run_of_entry_path(path) == entry.head().run()) return entry;
  } catch (const Corrupt&) {
    spdlog::warn("this node's file {} is damaged", path);
  }
  return std::nullopt;
}

}  // namespace

EntryStore::EntryStore(Loop& loop, Disk& disk, std::function<void()> changed)
    : loop_(loop), disk_(disk), changed_(std::move(changed)) {
  scan();
}

const Entry* EntryStore::find(uint64_t run) const {
  if (const auto offered = offered_.find(run); offered != offered_.end()) return &offered->second;
  const auto found = entries_.find(run);
  return found == entries_.end() ? nullptr : &found->second.entry;
}

bool EntryStore::may_have(uint64_t run) const {
  return !listed_ || entries_.contains(run) || std::ranges::any_of(protected_, [&](const std::string& path) {
    return run_of_entry_path(path) == run;
  });
}

wire::EntryList EntryStore::list(uint64_t lineage) const {
  wire::EntryList list;
  list.set_version(version_);
  list.set_disk_fails(disk_fails_ || !listed_);
  for (const auto& [run, held] : entries_) {
    if (held.entry.lineage() != lineage) continue;
    wire::EntryList::Item& item = *list.add_items();
    *item.mutable_head() = find(run)->head();
    item.set_synced(held.synced && !offered_.contains(run));
    if (held.synced_progress) item.set_synced_progress(*held.synced_progress);
  }
  return list;
}

void EntryStore::store(const Entry& entry) {
  const auto offered = offered_.find(entry.head().run());
  if (offered != offered_.end() && covers(entry.head(), offered->second.head())) {
    offered_.erase(offered);
    ++version_;
  }
  if (take(entry)) write_next();
}

bool EntryStore::is_forgotten(uint64_t run) const {
  const Entry* list = find(forgotten_list);
  return run != forgotten_list && list != nullptr && contains(list->head().forgotten(), run);
}

/// Returns whether the entry is news.
bool EntryStore::take(const Entry& entry) {
  const uint64_t run = entry.head().run();
  const Entry* own = entries_.contains(run) ? &entries_.at(run).entry : nullptr;
  const bool is_rival = own != nullptr && own->lineage() == entry.lineage();
  if (is_forgotten(run) ||
      (is_rival && (!covers(entry.head(), own->head()) || covers(own->head(), entry.head()))))
    return false;
  Held& held = entries_[run];
  held.entry = entry;
  held.serial = ++version_;
  held.synced = false;
  if (run != forgotten_list) return true;
  std::erase_if(entries_, [this](const auto& other) {
    if (!is_forgotten(other.first)) return false;
    disk_.remove(entry_path(other.first), [](std::error_code) {});
    offered_.erase(other.first);
    return true;
  });
  return true;
}

/// The entries take turns, so that one which cannot be written holds up no other.
void EntryStore::write_next() {
  const auto is_unsynced = [](const auto& held) { return !held.second.synced; };
  auto next = std::find_if(entries_.upper_bound(last_written_), entries_.end(), is_unsynced);
  if (next == entries_.end()) next = std::ranges::find_if(entries_, is_unsynced);
  if (writing_ || !listed_ || next == entries_.end()) return;
  writing_ = true;
  const uint64_t run = last_written_ = next->first;
  std::string path = entry_path(run);
  while (protected_.contains(path)) path += beside_suffix;
  const auto written = [this, path, serial = next->second.serial,
                        head = next->second.entry.head()](std::error_code error) {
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
  disk_.replace(path, encode_entry(next->second.entry), lifetime_.guard(written));
}

void EntryStore::note_synced(const EntryHead& head, uint64_t serial, const std::string& path) {
  const auto held = entries_.find(head.run());
  if (held == entries_.end()) return;
  held->second.synced = held->second.serial == serial;
  held->second.synced_progress = head.progress();
  held->second.path = path;
  ++version_;
}

void EntryStore::scan() {
  const auto listed = [this](std::error_code error, const std::vector<Disk::Entry>& files) {
    std::set<std::string> paths = protected_;
    for (const Disk::Entry& file : files) paths.insert(file.path);
    for (const auto& [run, held] : entries_) paths.insert(held.path);
    std::erase_if(paths, [](const std::string& path) { return !run_of_entry_path(path); });
    const auto checked = [this, error, left = std::make_shared<size_t>(paths.size() + 1)] {
      if (--*left != 0) return;
      if (!error && !std::exchange(listed_, true) && loaded_) ++version_;
      loop_.after(listed_ ? entry_scan_period : pause_after_failure, lifetime_.guard([this] { scan(); }));
      write_next();
      if (!std::exchange(loaded_, true)) changed_();
    };
    for (const std::string& path : paths) check_file(path, *run_of_entry_path(path), checked);
    checked();
  };
  disk_.list(std::string(entries_folder), lifetime_.guard(listed));
}

void EntryStore::check_file(const std::string& path, uint64_t run, std::function<void()> done) {
  const auto read = [this, path, run, done](std::error_code error, const Bytes& bytes) {
    const std::optional<Entry> found = error ? std::nullopt : decode_file(path, bytes);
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
  disk_.read(path, 0, 2 * max_record_bytes, lifetime_.guard(read));
}

/// The file has no entry that takes the place of the one in memory.
/// Disk operations keep their order, so an entry that is synced when the read ends was there to be read.
void EntryStore::note_file(const std::string& path, uint64_t run, const std::optional<Entry>& found,
                           bool is_unreadable) {
  const bool was_protected = protected_.erase(path) > 0;
  if (is_forgotten(run)) return disk_.remove(path, [](std::error_code) {});
  Held* const held = entries_.contains(run) ? &entries_.at(run) : nullptr;
  if (held != nullptr && held->path == path) {
    if (held->synced && !(found && covers(found->head(), held->entry.head())))
      *held = {.entry = held->entry, .serial = ++version_, .path = path};
  } else if (is_unreadable) {
    if (!was_protected) spdlog::warn("this node's file {} cannot be read, and is left as it is", path);
    protected_.insert(path);
  } else if (held != nullptr && found && !covers(held->entry.head(), found->head())) {
    protected_.insert(path);
    if (offered_.try_emplace(run, *found).second) ++version_;
  } else if (held != nullptr && held->synced && !writing_) {
    disk_.remove(path, [](std::error_code) {});
  }
}

}  // namespace halo
