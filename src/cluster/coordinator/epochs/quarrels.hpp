// Resolves a broken link between two nodes that both still answer the coordinator, by setting one aside.
// It is tried again later, each time after twice as long.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "platform/loop.hpp"

namespace halo {

class Quarrels {
 public:
  /// Notes that an epoch ended because `accuser` lost its link to `accused`. One reset connection is
  /// forgiven, unless the link is `certainly` down. Returns the node to set aside, never `coordinator`.
  std::optional<std::string> note(const std::string& accuser, const std::string& accused, bool certainly,
                                  const std::string& coordinator, Duration now);

  bool set_aside(const std::string& node, Duration now) const;

 private:
  struct Blame {
    Duration last{};
    uint32_t strikes = 0;
    uint32_t times_set_aside = 0;
    Duration aside_until{};
  };

  Blame& strike(const std::string& node, Duration now);

  std::map<std::string, Blame> blames_;
};

}  // namespace halo
