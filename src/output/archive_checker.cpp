#include "output/archive_checker.hpp"

#include <sys/stat.h>

#include "output/archive.hpp"
#include "output/recorded/archived.hpp"

namespace halo {
namespace {

constexpr size_t shards_read_at_once = 16;

/// `state` is null for blobs.
bool are_shards_sound(const ArchiveChecker& checker, SavedRun& archive, const std::vector<Shard>& shards,
                      const Manifest* state) {
  const bool has_rows = state != nullptr && state->id.is_recording;
  std::vector<SoundFiles::Key> files;
  for (const Shard& shard : shards) {
    struct stat file {};
    if (shard.replicas.empty() || stat((shard.replicas[0] + "/" + shard.name).c_str(), &file) != 0)
      return false;
    files.push_back({static_cast<int64_t>(file.st_dev), static_cast<int64_t>(file.st_ino), file.st_size,
                     file.st_mtim.tv_sec, file.st_mtim.tv_nsec, has_rows ? 1 : 0});
  }
  if (checker.known != nullptr && (has_rows || !checker.reads_known_files) && checker.known->has_all(files))
    return true;

  archive.use_threads(checker.threads);
  bool are_sound = true;
  Manifest read;
  for (auto first = shards.begin(); are_sound && first != shards.end();) {
    const auto end = std::ranges::next(first, shards_read_at_once, shards.end());
    const CheckResult check = archive.verify({std::exchange(first, end), end});
    are_sound = check.unreadable.empty() && check.faults.empty();
    read.agents += check.agents;
    read.digest += check.digest;
    checker.after_each_read();
  }
  are_sound &= state == nullptr || (read.agents == state->agents && read.digest == state->digest);
  if (checker.known != nullptr) checker.known->note(files, are_sound);
  return are_sound;
}

}  // namespace

bool SoundFiles::has_all(const std::vector<Key>& files) const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::all_of(files, [this](const Key& file) { return files_.contains(file); });
}

void SoundFiles::note(const std::vector<Key>& files, bool are_sound) {
  const std::scoped_lock lock(mutex_);
  for (const Key& file : files) files_.erase(file);
  if (are_sound) files_.insert(files.begin(), files.end());
}

void SoundFiles::forget_rows() {
  const std::scoped_lock lock(mutex_);
  std::erase_if(files_, [](const Key& file) { return file.back() != 0; });
}

const SavedRun::State* ArchiveChecker::sound_state(SavedRun& archive, const SaveId& id) const try {
  const SavedRun::State& state = archive.listing(id);
  return are_shards_sound(*this, archive, state.manifest.shards, &state.manifest) ? &state : nullptr;
} catch (const LostManifest&) {
  return nullptr;
}

bool ArchiveChecker::is_sound(const std::filesystem::path& archive) const {
  const std::unique_ptr<SavedRun> run = open_archive_if_readable(archive);
  if (!run || !are_shards_sound(*this, *run, run->files().log_segments, nullptr)) return false;
  std::vector<SaveId> parts = run->state_ids();
  std::ranges::remove_copy_if(segment_ids_in(run->metadata().recording(), run->metadata().id()),
                              std::back_inserter(parts), stands_for_lost_rows);
  return std::ranges::all_of(parts, [&](const SaveId& id) { return sound_state(*run, id) != nullptr; });
}

}  // namespace halo
