#include "platform/sim/sim_disk.hpp"

#include <fnmatch.h>

#include "platform/sim/sim_world.hpp"

namespace halo::sim {

SimDisk::SimDisk(Process& process) : process_(process), drive_(process.machine().drive()) {}

void SimDisk::write(const std::string& path, uint64_t offset, std::shared_ptr<const Bytes> bytes, Done done) {
  const uint64_t gathered = process_.world().conditions().gathered_write_bytes;
  const double share =
      bytes->size() < gathered ? static_cast<double>(bytes->size()) / static_cast<double>(gathered) : 1;
  enqueue_change(
      path, bytes->size(), [=, this] { return drive_.write(path, offset, bytes); }, std::move(done), share);
}

void SimDisk::sync(const std::string& path, Done done) {
  enqueue_change(
      path, 0, [this, path] { return drive_.sync(path); }, std::move(done));
}

void SimDisk::replace(const std::string& path, Bytes bytes, Done done) {
  enqueue_change(
      path, bytes.size(), [this, path, bytes] { return drive_.replace(path, bytes); }, std::move(done));
}

void SimDisk::rename(const std::string& from, const std::string& to, Done done) {
  enqueue_change(
      from, 0, [this, from, to] { return drive_.rename(from, to); }, std::move(done));
}

void SimDisk::read(const std::string& path, uint64_t offset, uint64_t count,
                   std::function<void(std::error_code, Bytes)> done) {
  enqueue(0, [=, this, done = std::move(done)] {
    if (const std::error_code error = injected_read_error(path)) return done(error, {});
    if (const std::error_code error = drive_.read_error(path)) return done(error, {});
    const Bytes* file = drive_.find(path);
    const ByteView rest = ByteView(*file).subspan(std::min(offset, file->size()));
    done({}, Bytes(rest.first(std::min(count, rest.size()))));
  });
}

void SimDisk::drop_from_cache(const std::string& path) {
  if (auto medium = process_.machine().faults.beneath_cache.extract(path))
    HALO_CHECK(!drive_.replace(path, std::move(medium.mapped())));
}

void SimDisk::list(const std::string& folder, std::function<void(std::error_code, std::vector<Entry>)> done) {
  enqueue(0, [this, folder, done = std::move(done)] {
    const std::error_code error = injected_read_error(folder);
    done(error, error ? std::vector<Entry>() : drive_.list(folder));
  });
}

std::error_code SimDisk::injected_read_error(const std::string& path) const {
  const auto& fails = process_.machine().faults.read_fails;
  return fails ? fails(path) : std::error_code();
}

void SimDisk::remove(const std::string& path, Done done) {
  if (process_.machine().faults.removals_fail)
    return enqueue(0, [done = std::move(done)] { done(make_error_code(std::errc::io_error)); });
  // In two goes, so that a crash can leave half a folder.
  const auto remove_files = [this, path](double share) {
    for (const Entry& entry : drive_.list(path)) {
      if (process_.world().random().chance(share)) drive_.remove(entry.path);
    }
    drive_.remove(path);
  };
  enqueue(0, [remove_files] { remove_files(0.5); });
  enqueue(0, [remove_files, done = std::move(done)] {
    remove_files(1);
    done({});
  });
}

void SimDisk::copy_from_neighbour(const std::string& path, size_t skipped, Done done) {
  const auto copy = [this, path, skipped] {
    size_t matches = 0;
    for (Machine& machine : process_.world().machines()) {
      if (medium() != Medium::shared ||
          machine.faults.medium.value_or(process_.world().conditions().medium) != Medium::shared ||
          &machine.drive() == &drive_)
        continue;
      for (const auto& [name, bytes] : machine.drive().durable()) {
        if (fnmatch(path.c_str(), name.c_str(), FNM_PATHNAME) == 0 && matches++ == skipped)
          return drive_.replace(name, *bytes);
      }
    }
    return make_error_code(std::errc::no_such_file_or_directory);
  };
  enqueue_change(path, 0, copy, std::move(done), process_.world().conditions().neighbour_slowdown);
}

Medium SimDisk::medium() const {
  return process_.machine().faults.medium.value_or(process_.world().conditions().medium);
}

/// Never 0, like a RealDisk that answers.
uint64_t SimDisk::free_bytes() const { return std::max<uint64_t>(drive_.free_bytes(), 1); }

void SimDisk::enqueue(uint64_t bytes, Loop::Task task, double share) {
  queue_.push_back({bytes, std::move(task), share});
  if (queue_.size() == 1) begin_next();
}

/// The time is drawn only now, so that a disk that is no longer slow works off its queue.
void SimDisk::begin_next() {
  SimWorld& world = process_.world();
  const Duration usual =
      std::chrono::floor<Duration>(queue_.front().share * world.random().within(world.conditions().disk)) +
      world.conditions().per_byte * static_cast<int64_t>(queue_.front().bytes);
  const Duration takes = std::chrono::floor<Duration>(usual * process_.machine().faults.disk_slowdown);
  world.schedule(world.now() + takes, &process_, [this] { end_first(); });
}

void SimDisk::end_first() {
  if (process_.machine().faults.disk_hangs) {
    SimWorld& world = process_.world();
    return world.schedule(world.now() + std::chrono::seconds(1), &process_, [this] { end_first(); });
  }
  const Loop::Task task = std::move(queue_.front().task);
  queue_.pop_front();
  if (!queue_.empty()) begin_next();
  task();
}

void SimDisk::enqueue_change(const std::string& path, uint64_t bytes, std::function<std::error_code()> change,
                             Done done, double share) {
  const auto error = std::make_shared<std::error_code>();
  enqueue(
      bytes,
      [this, path, error, change = std::move(change)] {
        const auto& fails = process_.machine().faults.disk_fails;
        if (fails && fails(path)) {
          *error = make_error_code(std::errc::io_error);
          return drive_.spoil(path);
        }
        *error = change();
      },
      share);
  enqueue(
      0, [error, done = std::move(done)] { done(*error); }, share);
}

}  // namespace halo::sim
