#include "platform/real/real_disk.hpp"

#include <fnmatch.h>
#include <sys/stat.h>

#include <algorithm>
#include <atomic>
#include <future>
#include <map>
#include <mutex>
#include <optional>
#include <set>

#include "platform/real/files.hpp"
#include "platform/real/reserve_file.hpp"
#include "platform/real/work_thread.hpp"

namespace halo {
namespace {

namespace fs = std::filesystem;

/// A disk gives a fraction of its speed to one read at a time. Short reads are not worth another thread.
constexpr size_t most_reads_at_once = 8, least_overlapping_bytes = size_t{32} << 10;

std::error_code error_of(const Loop::Task& operation) {
  try {
    operation();
    return {};
  } catch (const std::system_error& error) {
    return error.code();
  }
}

/// Writes that follow each other in one file. They are joined until the disk gets to the first.
class Streak {
 public:
  explicit Streak(uint64_t offset) : end_(offset) {}

  /// Returns false, and leaves `done` alone, if the write must wait for another streak.
  bool join(uint64_t offset, const std::shared_ptr<const Bytes>& bytes, Disk::Done& done) {
    const std::lock_guard lock(mutex_);
    const bool fits = parts_.empty() || bytes_ + bytes->size() <= best_write_bytes;
    if (begun_ || offset != end_ || !fits) return false;
    end_ += bytes->size();
    bytes_ += bytes->size();
    parts_.push_back(bytes);
    waiting_.push_back(std::move(done));
    return true;
  }

  /// On the disk's thread. Returns how many bytes.
  uint64_t write_to(const fs::path& path) {
    const std::vector<std::shared_ptr<const Bytes>> parts = begin();
    std::vector<ByteView> views;
    for (const auto& part : parts) views.emplace_back(*part);
    write_at(path, end_ - bytes_, views);
    return bytes_;
  }

  /// On the loop.
  std::vector<Disk::Done> finish() {
    begin();
    return std::move(waiting_);
  }

 private:
  std::vector<std::shared_ptr<const Bytes>> begin() {
    const std::lock_guard lock(mutex_);
    begun_ = true;
    return std::move(parts_);
  }

  std::mutex mutex_;
  bool begun_ = false;
  uint64_t end_, bytes_ = 0;
  std::vector<std::shared_ptr<const Bytes>> parts_;
  std::vector<Disk::Done> waiting_;
};

}  // namespace

struct RealDisk::State {
  RealLoop& loop;
  fs::path root;
  const Storage storage;
  /// With a capacity: what the counted files take. Writes add to it, and removals and listings measure it.
  std::atomic<uint64_t> used_bytes{};
  std::atomic<bool> has_reserve{};
  /// Files with a failed write or sync. The kernel reports such a failure once, and then forgets it.
  std::set<std::string> spoilt{};
  /// Files written since their last sync. Only these have anything to lose in a sync that fails.
  std::set<std::string> unsynced{};
  /// The last streak of each file, since the last operation that was not a write. Belongs to the loop.
  std::map<std::string, std::shared_ptr<Streak>> streaks{};
  Lifetime lifetime{};
  /// Ready once all reads that `thread` has passed on have ended. Belongs to that thread.
  std::shared_future<void> reads_ended{};
  std::optional<WorkThread> readers{};
  WorkThread thread{"halo-disk"};

  /// No later write overtakes the operation.
  void run(Loop::Task operation, Done done) {
    streaks.clear();
    enqueue(std::move(operation), std::move(done));
  }

  void enqueue(Loop::Task operation, Done done) {
    thread.push([this, operation = std::move(operation), done = lifetime.guard(std::move(done))]() mutable {
      if (reads_ended.valid()) reads_ended.wait();
      const std::error_code error = error_of(std::exchange(operation, nullptr));
      loop.post([error, done = std::move(done)]() mutable { done(error); });
    });
  }

  /// As `run`, but several in a row run at once. They still call back in order.
  void run_overlapping(Loop::Task read, Done done) {
    streaks.clear();
    thread.push([this, read = std::move(read), done = lifetime.guard(std::move(done))]() mutable {
      if (!readers) readers.emplace("halo-disk").widen(most_reads_at_once);
      const auto ended = std::make_shared<std::promise<void>>();
      readers->push([this, read = std::move(read), done = std::move(done), ended,
                     earlier = std::exchange(reads_ended, ended->get_future())]() mutable {
        const std::error_code error = error_of(std::exchange(read, nullptr));
        if (earlier.valid()) earlier.wait();
        loop.post([error, done = std::move(done)]() mutable { done(error); });
        ended->set_value();
      });
    });
  }

  fs::path locate(const fs::path& path) const {
    if (path.is_absolute() || std::find(path.begin(), path.end(), "..") != path.end()) {
      throw std::system_error(make_error_code(std::errc::invalid_argument));
    }
    return root / path;
  }

  /// Adds the files below `folder`. Goes on after an error, and returns the first.
  std::error_code collect(const fs::path& folder, std::vector<Entry>& entries) const {
    std::error_code first, error;
    const auto note = [&first](std::error_code one) {
      const bool is_no_file =
          one == std::errc::no_such_file_or_directory || one == std::errc::too_many_symbolic_link_levels;
      if (!first && !is_no_file) first = one;
    };
    fs::directory_iterator at(locate(folder), error);
    for (; !error && at != fs::directory_iterator(); at.increment(error)) {
      const fs::path name = folder / at->path().filename();
      struct stat status {};
      if (stat(at->path().c_str(), &status) != 0) {
        note({errno, std::generic_category()});
      } else if (S_ISDIR(status.st_mode)) {
        // A link to a folder is not followed, since it may lead back here.
        note(at->is_symlink() ? make_error_code(std::errc::cross_device_link) : collect(name, entries));
      } else if (S_ISREG(status.st_mode) && !name.native().ends_with(draft_suffix)) {
        entries.push_back({name, static_cast<uint64_t>(status.st_size)});
      }
    }
    note(error);
    return first;
  }

  void measure() {
    std::vector<Entry> files;
    for (const std::string& folder : storage.counted) collect(folder, files);
    uint64_t bytes = 0;
    for (const Entry& file : files) bytes += file.bytes;
    used_bytes = bytes;
  }

  /// The result need not exist. Only a `*` costs a listing.
  static fs::path first_match(const fs::path& folder, const std::string& pattern) {
    fs::path full = folder / pattern;
    if (pattern.find('*') == std::string::npos) return full;
    std::error_code unknown;
    for (const fs::path& file : fs::directory_iterator(full.parent_path(), unknown)) {
      if (fnmatch(full.filename().c_str(), file.filename().c_str(), 0) == 0) return file;
    }
    return {};
  }

  /// Throws if there is none.
  fs::path find_at_neighbour(const std::string& path, size_t skipped) const {
    std::error_code unknown;
    for (const fs::path& folder : fs::directory_iterator(storage.neighbours, unknown)) {
      fs::path file = first_match(folder, path);
      const bool has_it = fs::is_regular_file(fs::symlink_status(file, unknown));
      if (has_it && !fs::equivalent(folder, root, unknown) && skipped-- == 0) return file;
    }
    throw std::system_error(make_error_code(std::errc::no_such_file_or_directory));
  }

  void spoil_on_failure(const std::string& path, const Loop::Task& operation) {
    const std::error_code error = error_of(operation);
    if (!error) return;
    if (error != std::errc::no_such_file_or_directory && unsynced.contains(path)) spoilt.insert(path);
    throw std::system_error(error);
  }

  void sync_folders_above(fs::path path) const {
    while (path.has_relative_path()) {
      path = path.parent_path();
      sync_path(root / path);
    }
  }
};

RealDisk::RealDisk(RealLoop& loop, const fs::path& folder, Storage storage)
    : state_(new State{loop, fs::absolute(folder), std::move(storage)}) {
  if (const std::error_code error = error_of([this] { make_folders(state_->root); })) {
    throw BadInput("cannot make the data folder " + folder.string() + ": " + error.message());
  }
}

RealDisk::~RealDisk() = default;

void RealDisk::write(const std::string& path, uint64_t offset, std::shared_ptr<const Bytes> bytes,
                     Done done) {
  done = state_->lifetime.guard(std::move(done));
  std::shared_ptr<Streak>& streak = state_->streaks[path];
  if (streak && streak->join(offset, bytes, done)) return;
  streak = std::make_shared<Streak>(offset);
  streak->join(offset, bytes, done);
  state_->enqueue(
      [&disk = *state_, path, streak] {
        disk.unsynced.insert(path);
        disk.spoil_on_failure(path, [&] { disk.used_bytes += streak->write_to(disk.locate(path)); });
      },
      [streak](std::error_code error) {
        for (const Done& waiting : streak->finish()) waiting(error);
      });
}

void RealDisk::sync(const std::string& path, Done done) {
  state_->run(
      [&disk = *state_, path] {
        if (disk.spoilt.contains(path)) throw std::system_error(make_error_code(std::errc::io_error));
        disk.spoil_on_failure(path, [&] { sync_path(disk.locate(path)); });
        disk.unsynced.erase(path);
        disk.sync_folders_above(path);
      },
      std::move(done));
}

void RealDisk::replace(const std::string& path, Bytes bytes, Done done) {
  state_->run(
      [&disk = *state_, path, bytes = std::move(bytes)] {
        if (path == disk.storage.reserved_file) {
          disk.has_reserve = replace_reserved_file(disk.locate(path), bytes);
        } else {
          replace_file(disk.locate(path), bytes);
        }
        disk.spoilt.erase(path);
        disk.sync_folders_above(fs::path(path).parent_path());
      },
      std::move(done));
}

void RealDisk::rename(const std::string& from, const std::string& to, Done done) {
  state_->run(
      [&disk = *state_, from, to] {
        fs::create_directories(disk.locate(to).parent_path());
        fs::rename(disk.locate(from), disk.locate(to));
        disk.spoilt.erase(to);
        disk.sync_folders_above(to);
      },
      std::move(done));
}

void RealDisk::read(const std::string& path, uint64_t offset, uint64_t count,
                    std::function<void(std::error_code, Bytes)> done) {
  const auto bytes = std::make_shared<Bytes>();
  std::invoke(
      count < least_overlapping_bytes ? &State::run : &State::run_overlapping, *state_,
      [=, &disk = *state_] { *bytes = read_at(disk.locate(path), offset, count); },
      [bytes, done = std::move(done)](std::error_code error) { done(error, std::move(*bytes)); });
}

void RealDisk::drop_from_cache(const std::string& path) {
  state_->run([&disk = *state_, path] { drop_cached_pages(disk.locate(path)); }, [](std::error_code) {});
}

void RealDisk::list(const std::string& folder,
                    std::function<void(std::error_code, std::vector<Entry>)> done) {
  const auto entries = std::make_shared<std::vector<Entry>>();
  state_->run(
      [&disk = *state_, folder, entries] {
        const std::error_code error = disk.collect(folder, *entries);
        disk.measure();
        std::ranges::sort(*entries, {}, &Entry::path);
        if (error) throw std::system_error(error);
      },
      [entries, done = std::move(done)](std::error_code error) { done(error, std::move(*entries)); });
}

void RealDisk::remove(const std::string& path, Done done) {
  state_->run(
      [&disk = *state_, path] {
        const fs::path full = disk.locate(path.ends_with('/') ? path.substr(0, path.size() - 1) : path);
        const std::string below = fs::path(path) / "";
        if (fs::remove_all(full) > 0) sync_path(full.parent_path());
        const auto is_gone = [&](const std::string& file) { return file == path || file.starts_with(below); };
        std::erase_if(disk.spoilt, is_gone);
        std::erase_if(disk.unsynced, is_gone);
        disk.measure();
      },
      std::move(done));
}

void RealDisk::copy_from_neighbour(const std::string& path, size_t skipped, Done done) {
  state_->run(
      [&disk = *state_, path, skipped] {
        const fs::path folder = disk.locate(path).parent_path();
        const fs::path source = disk.find_at_neighbour(path, skipped);
        const fs::path own = folder / source.filename(), draft = fs::path(own).concat(draft_suffix);
        fs::create_directories(folder);
        fs::copy_file(source, draft, fs::copy_options::overwrite_existing);
        sync_path(draft);
        fs::rename(draft, own);
        disk.sync_folders_above(path);
      },
      std::move(done));
}

/// A full disk reports one byte, since the coordinator takes 0 for a disk that does not answer.
uint64_t RealDisk::free_bytes() const {
  std::error_code error;
  uint64_t bytes = fs::space(state_->root, error).available;
  if (const uint64_t capacity = state_->storage.capacity_bytes; capacity != 0)
    bytes = std::min(bytes, capacity - std::min(capacity, state_->used_bytes.load()));
  return error ? 0 : std::max<uint64_t>(bytes, 1);
}

Medium RealDisk::medium() const { return state_->storage.medium; }

bool RealDisk::has_reserve() const { return state_->has_reserve; }

}  // namespace halo
