// The id by which the table of nodes (cluster/node_table.hpp) knows a data folder.
//
// An empty folder draws its id before anything else is written there, so no snapshot has data without one.
// The coordinator issues another to a folder that has lost its id, or shares it with another folder.
//
// The file `drained` is how an operator puts a node back into service. A node that leaves moves its id into
// that file, and gives the folder a spare id, which counts once the file is removed.
#pragma once

#include "cluster/services.hpp"
#include "platform/disk.hpp"

namespace halo {

/// Inside a node's data folder.
inline constexpr std::string_view drain_mark_path = "drained", folder_id_path = "folder-id";
/// Counts if that file is lost. A folder with no id at all is taken for any drained one of its node's name.
inline constexpr std::string_view folder_id_copy_path = "folder-id-copy";

/// The content of a file `folder-id`.
Bytes new_folder_id_file(uint64_t random_bits);

/// What whoever starts a node has found in its folder.
struct FolderFiles {
  /// Gives nothing if the file is missing, and no bytes if it cannot be read.
  using Read = std::function<std::optional<Bytes>(const std::string& path)>;
  /// Returns whether the file is synced.
  using Write = std::function<bool(const std::string& path, Bytes bytes)>;

  /// A folder with neither an id nor any metadata file is new, and gets an id that is made from
  /// `random_bits`.
  static FolderFiles open(const Read& read, const Write& write, bool has_metadata_files,
                          uint64_t random_bits);

  bool is_drained = false;
  uint64_t id = 0;  ///< 0 if it is missing or damaged
  bool is_blank = false;
};

class FolderId {
 public:
  /// The spare id is made from `random_bits`.
  FolderId(const Services& services, Disk& disk, const FolderFiles& found, uint64_t random_bits);

  uint64_t id() const { return id_; }
  /// Whether the disk has never taken an id, so that the folder will pass for a new one at the next start.
  bool is_blank() const { return is_blank_; }
  /// These two take effect at once, and try to write the files until they succeed.
  void replace(uint64_t id);
  void mark_drained();

  /// Whether the files say that the node is drained.
  bool is_marked() const { return is_marked_; }
  /// Whether they do, or the disk has refused that. A failing disk must not hold up its own drain.
  bool is_settled() const { return is_marked_ || is_refused_; }

 private:
  void write();

  const Services& services_;
  Disk& disk_;
  uint64_t id_;
  const uint64_t spare_bits_;
  bool is_blank_;
  bool is_drained_ = false, is_writing_ = false, is_marked_ = false, is_refused_ = false;
  Lifetime lifetime_;
};

}  // namespace halo
