// The pieces on one node's disk: takes them in, gives them out, and knows which are whole.
//
// A piece's index is written only after all before it is synced. So a file that ends in a sound index
// was once whole on the disk, whatever a power cut has done to files that were being written.
#pragma once

#include <map>
#include <set>

#include "checkpoint/calls.hpp"
#include "platform/hang_watch.hpp"

namespace halo {

class Shelf {
 public:
  Shelf(Calls& calls, Disk& disk);

  void write(const Address& from, const std::string& name, const vault_wire::Write& write, Bytes payload,
             Calls::Answer answer);
  void read_index(const std::string& name, const vault_wire::ReadIndex& read, Calls::Answer answer);
  /// `model` may be null.
  void read(const std::string& name, vault_wire::Read read, ModelPtr model, Calls::Answer answer);

  void inventory(Vault::Done<std::vector<Piece>> done);
  std::vector<Piece> held() const;
  bool hangs() const { return hang_watch_.hangs(); }

  /// Removes the run's files whose names are `unwanted`.
  void remove_if(uint64_t run, std::function<bool(const std::string& name)> unwanted,
                 std::function<void()> done);

 private:
  /// A piece that one sender is writing. It is forgotten at any failure, which fails the rest.
  struct Arrival {
    uint64_t next_offset = 0;
    uint64_t serial = 0;
    bool is_repeat = false;  ///< of a whole piece that cannot be written again, so it is only compared
  };
  using ArrivalKey = std::pair<std::string, Address>;
  using IndexDone = std::function<void(vault_wire::Reply::Status, PieceIndex)>;

  void complete(const ArrivalKey& key, uint64_t offset, Bytes tail, Calls::Answer answer);
  Disk::Done unless_failed(const ArrivalKey& key, Calls::Answer answer, std::function<void()> next);
  void abandon(const std::string& name);

  void load_index(const std::string& name, uint64_t file_bytes, IndexDone done);
  void recognise(const Disk::Entry& file, std::function<void()> done);
  Piece describe(const std::string& name, const PieceIndex& index) const;
  vault_wire::Reply report(const std::string& name, vault_wire::Reply::Status fault);

  /// Wraps the callback of a disk operation.
  template <class Callback>
  auto from_disk(Callback callback) {
    return lifetime_.guard([this, callback = std::move(callback)](auto&&... arguments) mutable {
      calls_.show_progress();
      hang_watch_.progressed();
      callback(std::forward<decltype(arguments)>(arguments)...);
    });
  }

  Calls& calls_;
  Disk& disk_;
  HangWatch hang_watch_{calls_.loop()};

  std::map<ArrivalKey, Arrival> arrivals_;
  uint64_t arrival_serials_ = 0;
  std::map<std::string, Piece> whole_;
  bool scanned_ = false;  ///< until then the disk may have more than `whole_`
  std::set<std::string> damaged_;
  std::set<std::string> unwritable_;  ///< whole, but a later write failed, so no sync will succeed

  Lifetime lifetime_;
};

}  // namespace halo
