// The two files by which a data folder tells whether its node is drained.
//
// A drained node may be wiped at any time. So it must not be given copies or duties again merely because
// something has started it. Only wiping its folder, or removing the *mark*, puts it back into service.
//
// A folder has a random *id* from its first start. A drain retires that id for good, and the cluster lists it
// (coordinator/upkeep/unmarked_drains.hpp). The node syncs the mark, which names the id, and only then gives
// the folder a new one. So a folder whose mark was removed has an id that is not retired, as a wiped one has,
// and a disk that never took the mark, or has gone back to before it, has the retired one.
#pragma once

#include "cluster/services.hpp"
#include "platform/disk.hpp"

namespace halo {

/// Inside a node's data folder.
inline constexpr std::string_view drain_mark_path = "drained", folder_id_path = "folder-id";

/// What whoever starts a node has found in its folder.
struct FolderFiles {
  /// Gives nothing if the file is missing, and no bytes if it cannot be read.
  using Read = std::function<std::optional<Bytes>(const std::string& path)>;
  /// Returns whether the file is synced.
  using Write = std::function<bool(const std::string& path, Bytes bytes)>;

  /// Gives a folder that has no id its first, which is made from `random_bits`.
  static FolderFiles open(const Read& read, const Write& write, uint64_t random_bits);

  bool is_drained = false;
  /// The one in the mark, if that has one. Nothing if the file is damaged, or could not be written.
  std::optional<uint64_t> id;
};

class DrainMark {
 public:
  /// The next id is made from `random_bits`.
  DrainMark(const Services& services, Disk& disk, const FolderFiles& found, uint64_t random_bits);

  /// Writes the mark and the next id. Tries until it succeeds.
  void write();
  /// Whether both are synced, or the disk has refused one. A failing disk must not hold up its own drain.
  bool is_settled() const { return is_settled_; }
  bool is_synced() const { return is_synced_; }
  /// The id that a drain retires, also once the folder has the next. 0 if there is none.
  uint64_t folder_id() const { return folder_id_; }

 private:
  void settle(std::error_code error);

  const Services& services_;
  Disk& disk_;
  const uint64_t folder_id_, next_id_;
  bool is_settled_ = false;
  bool is_synced_ = false;
  Lifetime lifetime_;
};

}  // namespace halo
