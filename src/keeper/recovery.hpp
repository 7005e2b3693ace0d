// `halo cluster recover`: an operator's word that some machines are gone for good.
//
// The keepers that are left then go on without waiting for them. If the word is false, or the newest
// anchor was only on those machines, steps that were announced may be lost.
#pragma once

#include <functional>
#include <set>
#include <string>
#include <vector>

#include "platform/loop.hpp"
#include "platform/network.hpp"

namespace halo {

class Recovery {
 public:
  /// Tells `contacts`, and the witnesses that they know of, until the store works again. `gone` has
  /// addresses or hosts. `progress` hears each new obstacle, and at last an empty one. `founded` is as in
  /// KnownCluster.
  Recovery(Loop& loop, Network& network, const std::vector<Address>& contacts, std::vector<std::string> gone,
           std::function<void(const std::string& obstacle)> progress, uint64_t founded = 0);

 private:
  void declare();
  void heard(ByteView message);

  Loop& loop_;
  Network& network_;
  std::set<Address> contacts_;
  std::vector<std::string> gone_;
  std::function<void(const std::string&)> progress_;
  uint64_t founded_;
  std::set<std::string> reported_;
  Lifetime lifetime_;
};

}  // namespace halo
