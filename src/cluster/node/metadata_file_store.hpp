// The metadata files on one node's disk (see metadata_file.hpp), and in its memory.
//
// A metadata file is replaced only by one that covers it, and deleted only once its run is forgotten. So
// nothing that a coordinator with stale metadata sends can destroy it. A file that is lost or damaged is
// written again. One that cannot be read may hold anything, so it is left alone, and the run's metadata file
// is written beside it. Once it can be read, the coordinator is offered whatever it has that is news.
#pragma once

#include <array>
#include <functional>
#include <map>
#include <optional>
#include <set>

#include "cluster/metadata_file.hpp"
#include "cluster/wire.pb.h"
#include "platform/disk.hpp"
#include "platform/loop.hpp"

namespace halo {

class MetadataFileStore {
 public:
  /// `changed` is called when the disk has been read for the first time, and after each write.
  MetadataFileStore(Loop& loop, Disk& disk, std::function<void()> changed);

  bool loaded() const { return loaded_; }
  /// Null if there is none.
  const MetadataFile* find(uint64_t run) const;
  /// Whether there is one, or a file that cannot be read may be one.
  bool may_have(uint64_t run) const;
  /// Of any metadata file, or 0. A metadata file proves that its cluster was bootstrapped.
  uint64_t cluster_id() const {
    return metadata_files_.empty() ? 0 : metadata_files_.begin()->second.metadata_file.cluster_id();
  }

  /// Rises whenever the list changes.
  uint64_t version() const { return version_; }
  wire::MetadataFileList list(uint64_t cluster_id) const;

  /// Only once loaded.
  void store(const MetadataFile& metadata_file);

 private:
  struct Held {
    MetadataFile metadata_file;
    uint64_t serial = 0;  ///< differs for each metadata file that is taken in
    bool synced = false;
    std::optional<uint64_t> synced_progress;
    std::string path;  ///< where it, or a metadata file that it covers, was last synced
  };

  bool is_forgotten(uint64_t run) const;
  bool take(const MetadataFile& metadata_file);
  void write_next();
  void note_synced(const MetadataFileHead& head, uint64_t serial, const std::string& path);
  void scan();
  void check_file(const std::string& path, uint64_t run, std::function<void()> done);
  void note_file(const std::string& path, uint64_t run, const std::optional<MetadataFile>& found,
                 bool is_unreadable);

  Loop& loop_;
  Disk& disk_;
  std::function<void()> changed_;
  std::map<uint64_t, Held> metadata_files_;  ///< by run
  std::set<std::string> protected_;  ///< the files that may have something which `metadata_files_` lacks
  std::map<uint64_t, MetadataFile> offered_;  ///< by run: read from such a file, and of another history
  uint64_t version_ = 1;
  uint64_t last_written_ = forgotten_list;
  bool loaded_ = false;
  bool listed_ = false;   ///< the folder, without an error
  bool writing_ = false;  ///< or waiting to try again
  bool disk_fails_ = false;
  std::array<Duration, 2> write_times_{};  ///< of the last two
  Lifetime lifetime_;
};

}  // namespace halo
