// The names of the copies that a node has failed to read, kept in a file so that a restart forgets none.
//
// A copy that is suspect must be read in full before it counts. So a name too many costs only that reading.
// If the file is empty or damaged, or the disk refuses to write it, names may be missing, and every copy is
// suspect.
#pragma once

#include <set>

#include "platform/disk.hpp"
#include "platform/loop.hpp"

namespace halo {

/// The file, inside a node's data folder.
inline constexpr std::string_view suspect_list_path = "suspect-copies";

class SuspectList {
 public:
  /// Reads the file, and writes it again to learn whether the disk could have kept it up to date.
  explicit SuspectList(Disk& disk);

  /// Calls `task` once `is_suspect` can answer, which may be at once.
  void when_loaded(Loop::Task task);
  bool is_suspect(const std::string& name) const { return distrusts_all_ || names_.contains(name); }
  const std::set<std::string>& names() const { return names_; }

  void add(const std::string& name);
  void erase(const std::string& name) { changed_ |= names_.erase(name) != 0; }
  /// Tells that every suspect copy on the disk has been read, so the list is complete. Drops the names that
  /// `exists` denies, and stores the list if it has changed or the last attempt failed.
  void complete(const std::function<bool(const std::string& name)>& exists);

 private:
  void load(std::error_code error, ByteView file);
  void finish_loading(bool trusted);
  void store(Disk::Done done);

  Disk& disk_;
  std::set<std::string> names_;
  bool loaded_ = false;
  bool distrusts_all_ = false;
  bool is_complete_ = false;  ///< Until then storing the list could drop a name from the file.
  bool changed_ = false;
  std::vector<Loop::Task> waiting_;
  Lifetime lifetime_;
};

}  // namespace halo
