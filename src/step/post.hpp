// Gets agent messages to the agents that they are for.
//
// An agent message goes to every block within a near move of where its recipient was, and the one that holds
// the recipient keeps it. If the recipient has gone far, its old node knows where, and sends a copy after it.
#pragma once

#include <span>

#include "search/id_table.hpp"
#include "step/block.hpp"

namespace halo {

/// Where an agent landed that has gone far.
struct Departure {
  Id id;
  Vec3 position;
};

class AddressBook {
 public:
  explicit AddressBook(Array<Departure> departures);

  /// Null if that agent has not gone far.
  const Departure* find(Id id) const;

 private:
  Array<Departure> departures_;
  IdTable table_;
};

/// Replaces the block's agent messages by those of `arrived` that are for its agents, once each, sorted into
/// mailboxes. Returns how many they are.
uint64_t fill_mailboxes(const SlotStore::Access& access, Block& block, uint64_t state, ByteView arrived,
                        size_t agent_message_bytes);

}  // namespace halo
