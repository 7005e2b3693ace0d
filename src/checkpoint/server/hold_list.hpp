// A node's side of the readers' holds: see checkpoint/hold.hpp.
#pragma once

#include <map>
#include <set>

#include "checkpoint/checkpoint_store.hpp"

namespace halo {

class HoldList {
 public:
  explicit HoldList(Loop& loop) : loop_(loop) {}

  void add(const Address& reader, const SaveId& save, uint64_t command = 0);
  /// Its holds end after Hold::grace, unless it adds one meanwhile.
  void broken(const Address& reader);
  std::vector<PlacedHold> all() const;
  std::set<SaveId> saves() const;
  /// The runs of the readers that are still connected, or fell silent first, each with its reader's
  /// `command`.
  std::set<std::pair<uint64_t, uint64_t>> runs() const;

 private:
  struct Held {
    std::set<SaveId> saves;
    uint64_t command = 0;
    Duration renewed{};
    bool has_ended = false;           ///< its connection broke while it was being heard
    std::unique_ptr<Lifetime> lapse;  ///< null while the reader is connected
  };

  Loop& loop_;
  std::map<Address, Held> holds_;
};

}  // namespace halo
