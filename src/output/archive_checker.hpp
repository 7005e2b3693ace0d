// Reads archives back, before anything is built on them or deleted for their sake.
#pragma once

#include <array>
#include <mutex>
#include <set>

#include "output/saved_run.hpp"

namespace halo {

/// Files that have been read and found sound. Archives share their rows by hard links, so without this each
/// new archive would read all earlier rows. A file is forgotten when it changes. Any thread may use it.
class SoundFiles {
 public:
  using Key =
      std::array<int64_t, 6>;  ///< device, inode, length, time of the last change, and whether it has rows

  bool has_all(const std::vector<Key>& files) const;
  void note(const std::vector<Key>& files, bool are_sound);
  void forget_rows();

 private:
  mutable std::mutex mutex_;
  std::set<Key> files_;
};

/// Each `archive` must be from open_archive.
struct ArchiveChecker {
  SoundFiles* known = nullptr;
  bool reads_known_files = false;  ///< except those with rows
  size_t threads = 1;
  std::function<void()> after_each_read = [] {};  ///< may throw, to give up

  /// Null unless every byte of that state or recorded segment can be read, and gives its digest.
  const SavedRun::State* sound_state(SavedRun& archive, const SaveId& id) const;
  /// The model, the history, the state, and all rows that it does not list as lost.
  bool is_sound(const std::filesystem::path& archive) const;
};

}  // namespace halo
