// Checks the ids of an import, and the links between its agents, in a fixed amount of memory.
//
// A link that is written in full may lead to an agent that has died, as in any export. One that is a plain
// number was typed, or has been through a program that took an id for a number, so it must lead to an agent.
#pragma once

#include "output/import/duplicate_finder.hpp"
#include "output/import/row_source.hpp"

namespace halo {

class IdCheck {
 public:
  /// `source` must outlive this.
  explicit IdCheck(const RowSource& source) : source_(source) {}

  /// Both throw BadInput.
  void add(const RowSource::Row& row);
  void finish() &&;

 private:
  using Place = DuplicateFinder::Row;

  void add_links(const RowSource::Row& row);
  std::string where(const Place& place) const { return source_.where(*place.table, place.number); }
  [[noreturn]] void refuse_lost_nan(const Place& place, size_t offset) const;
  [[noreturn]] void refuse_link(const Place& link, std::string_view why) const;

  const RowSource& source_;
  DuplicateFinder ids_;
  std::optional<Place> first_bare_, first_numbered_;
  bool has_id_in_full_ = false;
  std::optional<Place> first_link_in_full_;  ///< of those before the first id in full
};

}  // namespace halo
