#include "output/import/id_check.hpp"

#include <fmt/format.h>

#include "agents/moves.hpp"

namespace halo {

void IdCheck::add(const RowSource::Row& row) {
  const Place here{.number = row.number, .table = row.table};
  const Spelling& spelling = row.spelling;
  if (spelling.has_bare_id && !first_bare_) first_bare_ = here;
  if ((spelling.has_numbered_id || spelling.has_numbered_link) && !first_numbered_) first_numbered_ = here;
  if (first_bare_ && first_numbered_) {
    throw BadInput(
        fmt::format("{}: an id is a plain number or is left out, while {} has one of 32 digits. {}",
                    where(*first_numbered_), where(*first_bare_), advice_on_bare_ids));
  }
  const bool is_agent = row.table->group == Table::Group::agents;
  const bool is_exported = !(is_agent ? spelling.has_numbered_id : spelling.has_numbered_link);
  if (spelling.float_gap != 0 && is_exported) refuse_lost_nan(here, spelling.float_gap);
  if (!is_agent && spelling.has_numbered_link) add_links(row);
  if (!is_agent) return;
  if (spelling.has_row_number && spelling.has_numbered_link) {
    throw BadInput(where(here) +
                   ": its links may mean the row numbers in the index, or the column without a name; call "
                   "that 'id', or drop it");
  }
  const Id id = load<AgentHead>(row.bytes.data()).id;
  if (!id) {
    throw BadInput(where(here) +
                   ": the id is 0 or missing; every agent needs one of its own, and numbers begin at 1. If "
                   "no link needs them, --ignore that column");
  }
  ids_.add({id, row.number, row.table});
  has_id_in_full_ |= !spelling.has_numbered_id;
  if (spelling.has_numbered_link || !has_id_in_full_) add_links(row);
}

void IdCheck::add_links(const RowSource::Row& row) {
  for (const Field& field : std::span(row.table->fields).subspan(row.table->head_fields)) {
    for (size_t index = 0; field.scalar == Scalar::id && index < field.count; ++index) {
      const Place link{load<Id>(&row.bytes[field.offset + index * sizeof(Id)]), row.number, row.table,
                       &field};
      if (!link.id) continue;
      if (row.spelling.has_numbered_link && link.id.high == 0) {
        ids_.add(link);
      } else if (!first_link_in_full_) {
        first_link_in_full_ = link;
      }
    }
  }
}

void IdCheck::finish() && {
  if (first_link_in_full_ && !has_id_in_full_) {
    refuse_link(*first_link_in_full_,
                ", but no agent's own id is written so. Keep the column 'id', or renumber the links with it");
  }
  const auto fault = std::move(ids_).find();
  if (!fault) return;
  const auto& [first, second] = *fault;
  if (first.link != nullptr) {
    refuse_link(first, fmt::format(" (number {}), which no agent has. Write 0 for no link, or the id in full "
                                   "for an agent that has died",
                                   first.id.low));
  }
  throw BadInput(
      fmt::format("{}: id {} is also that of {}", where(second), to_string(first.id), where(first)));
}

/// An export leaves none of a row's own cells empty, but pandas and R take its NaN for a gap.
void IdCheck::refuse_lost_nan(const Place& place, size_t offset) const {
  const std::vector<Column> columns = columns_of(*place.table);
  throw BadInput(fmt::format(
      "{}: column '{}' is empty, which beside an exported id may stand for NaN or for the default. Write the "
      "value; pandas keeps NaN with to_csv(na_rep=\"nan\"), and in a column of the type float",
      where(place), std::ranges::find(columns, offset, &Column::offset)->name));
}

void IdCheck::refuse_link(const Place& link, std::string_view why) const {
  throw BadInput(
      fmt::format("{}: '{}' leads to {}{}", where(link), link.link->name, text_of_id(link.id), why));
}

}  // namespace halo
