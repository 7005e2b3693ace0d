// A node's side of the readers' holds: see checkpoint/hold.hpp.
#pragma once

#include <map>
#include <set>

#include "checkpoint/manifest.hpp"
#include "platform/loop.hpp"
#include "platform/network.hpp"

namespace halo {

class HoldList {
 public:
  explicit HoldList(Loop& loop) : loop_(loop) {}

  /// It takes the place of any other hold of that reader.
  void add(const Address& reader, const SaveId& save) { holds_[reader] = {save}; }
  /// Its hold ends after Hold::grace, unless it is added again.
  void broken(const Address& reader);
  std::set<SaveId> saves() const;

 private:
  struct Held {
    SaveId save;
    std::unique_ptr<Lifetime> lapse;  ///< null while the reader is connected
  };

  Loop& loop_;
  std::map<Address, Held> holds_;
};

}  // namespace halo
