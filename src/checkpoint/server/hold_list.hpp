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

  void add(const Address& reader, const SaveId& save);
  /// Its holds end after Hold::grace, unless it adds one meanwhile.
  void broken(const Address& reader);
  std::set<SaveId> saves() const;
  /// Those of the readers that are still connected.
  std::set<uint64_t> runs() const;

 private:
  struct Held {
    std::set<SaveId> saves;
    std::unique_ptr<Lifetime> lapse;  ///< null while the reader is connected
  };

  Loop& loop_;
  std::map<Address, Held> holds_;
};

}  // namespace halo
