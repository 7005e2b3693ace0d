// The pieces on one node's disk: knows which are whole, gives them out, and deletes them.
//
// A file gets its name only once it is whole and synced (see Intake). So one that ends in a sound index was
// once whole on the disk, and any other has been damaged since.
#pragma once

#include <map>
#include <set>

#include "checkpoint/calls.hpp"
#include "platform/hang_watch.hpp"

namespace halo {

class Shelf {
 public:
  Shelf(Calls& calls, Disk& disk);

  void read_index(const std::string& name, const vault_wire::ReadIndex& read, Calls::Answer answer);
  /// `model` may be null.
  void read(const std::string& name, vault_wire::Read read, ModelPtr model, Calls::Answer answer);

  void inventory(Vault::Done<std::vector<Piece>> done);
  std::vector<Piece> held() const;
  bool holds(const std::string& name) const { return whole_.contains(name); }
  /// With the copies that were whole in this process and have since been found damaged.
  std::vector<Piece> held_or_damaged() const;
  /// All of the copy has been read without a fault.
  void found_sound(const Piece& piece);
  bool hangs() const { return hang_watch_.hangs(); }

  /// Removes the run's files whose names are `unwanted`.
  void remove_if(uint64_t run, const std::function<bool(const std::string& name)>& unwanted,
                 std::function<void()> done);
  /// Removes the folders of the runs that are `unwanted`.
  void remove_runs(const std::function<bool(uint64_t run)>& unwanted, std::function<void()> done);

  /// Reads the index of the file with this name. The piece is given if the status is DONE.
  void examine(const std::string& name, std::function<void(vault_wire::Reply::Status, const Piece&)> done);
  /// The piece has been synced under its name.
  void add(const Piece& piece);
  Piece describe(const std::string& name, const PieceIndex& index) const;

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
  using IndexDone = std::function<void(vault_wire::Reply::Status, PieceIndex)>;

  void load_index(const std::string& name, uint64_t file_bytes, IndexDone done);
  void recognise(const Disk::Entry& file, std::function<void()> done);
  void remove(const std::vector<std::string>& paths, std::function<void()> done);
  vault_wire::Reply report(const std::string& name, vault_wire::Reply::Status fault);

  Calls& calls_;
  Disk& disk_;
  HangWatch hang_watch_{calls_.loop()};

  std::set<std::string> files_;  ///< all that have been seen, sound or not, and are not being removed
  std::map<std::string, Piece> whole_;
  std::map<std::string, std::optional<Piece>> damaged_;  ///< with what each was, if that is known

  Lifetime lifetime_;
};

}  // namespace halo
