// Gets letters to the agents that they are for.
//
// A letter is first sent to where its recipient was. The node there knows where the agent went, and
// readdresses it. The block in which it ends up puts it in the agent's mailbox, or drops it.
#pragma once

#include <span>

#include "step/block.hpp"
#include "step/id_table.hpp"
#include "step/outbox.hpp"

namespace halo {

class AddressBook {
 public:
  AddressBook() : AddressBook(Array<Departure>()) {}
  explicit AddressBook(Array<Departure> departures);

  /// Where the letter's recipient is, if it is alive: its new position if it left its block, else a
  /// place in that block.
  Vec3 place_of(const Letter& letter) const;

 private:
  Array<Departure> departures_;
  IdTable table_;
};

/// Sorts the block's letters into mailboxes, and drops those for agents that it does not hold.
/// Returns how many it dropped.
uint64_t fill_mailboxes(Block& block, size_t letter_bytes);

}  // namespace halo
