// The shards on one node's disk: knows which are whole, gives them out, and deletes them.
//
// A file gets its name only once it is whole and synced (see Intake). So one that ends in a sound index was
// once whole on the disk, and any other has been damaged since.
//
// A copy is *held*, and so counts for the cluster, until any read of it fails, for whatever reason. It is
// then *suspect*, also in later processes, until it has been replaced or all of it has been read without a
// fault.
#pragma once

#include <map>
#include <set>

#include "checkpoint/calls.hpp"
#include "checkpoint/server/suspect_list.hpp"
#include "platform/hang_watch.hpp"

namespace halo {

class LocalStore {
 public:
  LocalStore(Calls& calls, Disk& disk);

  void read_index(const std::string& name, const checkpoint_wire::ReadIndex& read, Calls::Answer answer);
  /// `model` may be null.
  void read(const std::string& name, checkpoint_wire::Read read, ModelPtr model, Calls::Answer answer);

  void inventory(CheckpointStore::Done<std::vector<Shard>> done);
  std::vector<Shard> held() const;
  /// Of those that belong to one save.
  uint64_t bytes_of(const SaveId& save) const;
  bool holds(const std::string& name) const { return whole_.contains(name); }
  std::vector<std::string> suspects() const;
  std::vector<std::string> held_or_suspect() const;
  /// Why there may be sound copies that are not held, or "".
  std::string doubt() const;

  enum class Pace : uint8_t { scrubbing, full };
  /// Reads all of a copy. Afterwards it is held only if it is sound.
  void check(const std::string& name, Pace pace, std::function<void()> done);
  bool hangs() const { return hang_watch_.hangs(); }
  /// From an input/output error in a read, until entries of a shard have been read again.
  bool fails_reads() const { return fails_reads_; }
  int silent_seconds() const { return hang_watch_.silent_seconds(); }

  /// Removes the run's files whose names are `unwanted`.
  void remove_if(uint64_t run, const std::function<bool(const std::string& name)>& unwanted,
                 std::function<void()> done);
  /// Removes the folders of the runs that are `unwanted`.
  void remove_runs(const std::function<bool(uint64_t run)>& unwanted, std::function<void()> done);

  /// Reads the index of the file with this name, and all of it if it is held. The shard is given if the
  /// status is DONE.
  void examine(const std::string& name,
               std::function<void(checkpoint_wire::Reply::Status, const Shard&)> done);
  /// On shared storage, takes a sound copy of the shard from another node's folder, whether that node runs or
  /// not. Tells whether the shard is then held.
  void copy_from_neighbour(const Shard& shard, std::function<void(bool)> done, size_t skipped = 0);
  /// The same for the state's manifest, whatever its name. The coordinator checks the content by the name.
  void copy_manifest_from_neighbour(const SaveId& state, std::function<void(bool)> done, size_t skipped = 0);
  /// The shard has been synced under its name.
  void add(const Shard& shard);
  Shard describe(const std::string& name, const ShardIndex& index) const;

  /// Wraps the callback of a disk operation.
  template <class Callback>
  auto from_disk(Callback callback) {
    return lifetime_.guard([this, callback = std::move(callback)](auto&&... arguments) mutable {
      calls_.show_progress();
      hang_watch_.progressed();
      callback(std::forward<decltype(arguments)>(arguments)...);
    });
  }

 private:
  using IndexDone = std::function<void(checkpoint_wire::Reply::Status, ShardIndex)>;
  struct FullRead;

  void load_index(const std::string& name, uint64_t file_bytes, IndexDone done);
  void read_in_full(const std::string& name, uint64_t file_bytes, Pace pace, IndexDone done);
  void read_on(const std::shared_ptr<FullRead>& reading);
  void adopt(const Disk::Entry& file, std::optional<uint32_t> index_checksum, std::function<void(bool)> done,
             std::function<void()> try_next);
  void scan(CheckpointStore::Done<std::vector<Shard>> done);
  void note_listing(std::error_code error);
  void recognise(const Disk::Entry& file, std::function<void()> done);
  void check_each(std::vector<std::string> names, std::function<void()> done);
  void sync_and_add(const Shard& shard, std::function<void()> done);
  void show_progress_while_computing();
  void remove(const std::vector<std::string>& paths, std::function<void()> done);
  checkpoint_wire::Reply::Status note_failed_read(std::error_code error);
  checkpoint_wire::Reply report(const std::string& name, checkpoint_wire::Reply::Status fault);

  Calls& calls_;
  Disk& disk_;
  HangWatch hang_watch_{calls_.loop()};

  std::set<std::string> files_;  ///< all that have been seen, sound or not, and are not being removed
  std::map<std::string, uint64_t> lengths_;  ///< of those that have not since been found missing
  std::map<std::string, Shard> whole_;
  SuspectList suspects_{disk_};
  /// The suspects whose fault is not likely to pass. Only the scrubber reads them again, and not each scan.
  std::set<std::string> damaged_;
  std::error_code listing_error_;  ///< of the last scan
  bool fails_reads_ = false;

  size_t computing_ = 0;  ///< reads that are waiting for the background thread
  Lifetime showing_progress_;
  Lifetime lifetime_;
};

}  // namespace halo
