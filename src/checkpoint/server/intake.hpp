// Takes shards in from the network, and puts them on one node's disk.
//
// Each upload is written to a temporary file of its own. Only when that is whole and synced is it renamed
// into the checkpoint store. So a file in the checkpoint store is never written to, whatever other senders
// do, and a failed upload costs nothing that was there before. An upload that brings other bytes for a name
// in use is refused.
#pragma once

#include <map>
#include <set>

#include "checkpoint/calls.hpp"

namespace halo {

class LocalStore;

/// The folder of the temporary files, inside a node's data folder.
inline constexpr std::string_view incoming_folder = "incoming";

/// The name that a temporary file is to get. Any other path is returned as it is.
std::string final_path(std::string_view path);

class Intake {
 public:
  /// Deletes the temporary files of an earlier process, and nothing else in their folder.
  Intake(Calls& calls, Disk& disk, LocalStore& local_store);

  void write(const Address& from, const std::string& name, const checkpoint_wire::Write& write, Bytes payload,
             Calls::Answer answer);

  /// Ends the uploads of the shards whose names are `unwanted`, and deletes what has come of them.
  void cancel_if(const std::function<bool(const std::string& name)>& unwanted);
  /// The same for uploads whose senders have long been silent.
  void cancel_stale();

  DiskRefusal disk_refusal() const;
  DiskHealth disk_health() const;

 private:
  /// A shard that one sender is writing. It is forgotten at any failure, which fails the rest.
  struct Arrival {
    uint64_t serial = 0;
    std::string temporary;  ///< empty if the shard is here already, and is only to be compared
    uint64_t expected_bytes = 0;
    uint64_t next_offset = 0;
    uint64_t written_bytes = 0;
    Duration heard{};
  };
  using Key = std::pair<std::string, Address>;
  using Arrivals = std::map<Key, Arrival>;

  /// Removes the temporary files that are not in use. It is repeated after any listing or removal that fails.
  void remove_leftovers();
  void sweep_later();
  void remove(const std::string& temporary);
  uint64_t free_after_writes();
  /// For a file of about `file_bytes` in all.
  uint64_t room_for(const std::string& name, uint64_t file_bytes);
  /// Remembers that the disk has refused a shard: with `error`, or else for lack of room.
  checkpoint_wire::Reply refuse(std::error_code error = {});
  void complete(const Key& key, uint64_t offset, Bytes tail, const Calls::Answer& answer);
  void publish(const std::string& temporary, const Shard& shard, const Calls::Answer& answer);
  Disk::Done unless_failed(const Key& key, Calls::Answer answer, std::function<void()> next);
  Arrivals::iterator cancel(Arrivals::iterator arrival);

  Calls& calls_;
  Disk& disk_;
  LocalStore& local_store_;
  Arrivals arrivals_;
  uint64_t serials_ = 0;
  uint64_t free_bytes_ = 0;       ///< see free_after_writes
  std::set<std::string> in_use_;  ///< temporary files
  bool is_sweep_due_ = true;
  size_t removals_ = 0;               ///< that are under way
  std::set<std::string> publishing_;  ///< names that are being given to a temporary file
  DiskRefusal refusal_ = DiskRefusal::none;
  Duration refusal_ends_{};
  WriteTimer timer_{calls_.settings().window_slices};
  Lifetime lifetime_;
};

}  // namespace halo
