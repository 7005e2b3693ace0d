// Finds the slot of an id near a place.
//
// Links remember slots, so few ids are looked for, and an index that is there anyway finds them quickly. A
// hash table of all the ids round the block is built if there is no such index, or once searches have cost as
// much.
//
// Most new links join an agent that has just arrived to one that follows a link back to it. So arrivals, and
// agents that have asked, are tried first.
#pragma once

#include "search/id_table.hpp"
#include "search/surroundings.hpp"

namespace halo {

class IdFinder {
 public:
  IdFinder(const SearchRules& rules, Surroundings& surroundings)
      : rules_(rules), surroundings_(surroundings), tables_(rules.kinds.size()), hints_(rules.kinds.size()) {}

  /// The surroundings are now another block's.
  void reset();

  /// The slot of the agent with this id, if it is within the radius of `asker`. If it is not, either its slot
  /// or detail::no_slot.
  uint32_t find(Scene::KindSlot asker, uint32_t kind, Id id);

 private:
  struct Table {
    size_t work = 0;  ///< of the searches so far, in ids compared
    bool is_built = false;
    Array<uint32_t> slots;
    IdTable places;
  };
  struct Query {
    Scene::KindSlot asker;
    uint32_t kind;
    Id id;
  };

  static constexpr int hint_bits = 9;

  uint32_t& hint_for(uint32_t kind, Id id) { return hints_[kind][IdTable::home(id, 64 - hint_bits)]; }
  void add_hint(Scene::KindSlot agent);
  /// Null if searching does not pay.
  const MemberIndex* index_of(Surroundings::Group& group, const Table& table);
  uint32_t search(const Query& query, const MemberIndex& index, double range, uint32_t required_marks,
                  Table& table);
  uint32_t look_up(Id id, Surroundings::Group& group, Table& table);

  const SearchRules& rules_;
  Surroundings& surroundings_;
  std::vector<std::array<Table, 2>> tables_;  ///< for each kind: of its fresh agents, and its anchored ones
  /// For each kind, some slots of the scene by a hash of their ids. The last to come wins.
  std::vector<std::array<uint32_t, 1 << hint_bits>> hints_;
  bool has_hints_ = false;
  Array<uint32_t> seeker_, found_;
};

}  // namespace halo
