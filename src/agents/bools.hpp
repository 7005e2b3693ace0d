// Reading a bool that is neither 0 nor 1 is undefined, so a rule must never meet one from another process.
#pragma once

#include <vector>

#include "agents/model.hpp"
#include "base/bytes.hpp"

namespace halo {

/// Where the bools are in a row of some table.
class Bools {
 public:
  /// For rows in which the whole record starts at byte `at`.
  static Bools of_record(const Schema& schema, size_t at = 0);
  /// For rows that have only the struct of the visible fields there.
  static Bools of_visible(const Schema& schema, size_t at = 0);

  /// Throws Corrupt. Looks only at whole rows, and at none if they have no bools.
  void check(ByteView rows, size_t row_bytes) const;

 private:
  void add(const detail::Field& field, size_t at);

  std::vector<size_t> offsets_;
};

/// Throws Corrupt unless each agent message is of a known type, and its bools are sound.
void check_agent_messages(const World& world, ByteView agent_messages);

}  // namespace halo
