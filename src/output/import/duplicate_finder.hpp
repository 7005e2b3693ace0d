// Finds an id that two rows of an import share, or a link to an id that none has, in a fixed amount of
// memory.
//
// Ids are sorted in batches. All batches but the last go to an unnamed temporary file, and they are merged at
// the end.
#pragma once

#include <cstdio>
#include <halo/id.hpp>
#include <memory>
#include <optional>
#include <vector>

#include "output/tables/table.hpp"

namespace halo {

class DuplicateFinder {
 public:
  struct Row {
    Id id;
    uint64_t number = 0;  ///< in its table
    const Table* table = nullptr;
    const Field* link = nullptr;  ///< the field that leads to `id`; null if that is the row's own

    /// An id's own rows come before the links to it.
    auto operator<=>(const Row& other) const {
      return std::tuple(id, link != nullptr, number) <=>
             std::tuple(other.id, other.link != nullptr, other.number);
    }
    bool operator==(const Row& other) const { return std::is_eq(*this <=> other); }
  };

  explicit DuplicateFinder(size_t batch_rows = size_t{1} << 19) : batch_rows_(batch_rows) {}

  /// Both throw std::system_error if the temporary file fails.
  void add(const Row& row);
  /// Of the least id that is at fault: its first two rows, or else twice the first link to it.
  std::optional<std::pair<Row, Row>> find() &&;

 private:
  /// The part of a sorted batch that is still to be merged.
  struct Batch {
    std::vector<Row> loaded;  ///< in falling order, so that the next is last
    uint64_t next_in_file = 0, end_in_file = 0;
  };

  void spill();
  void load_more(Batch& batch);

  size_t batch_rows_;
  std::vector<Row> latest_;
  std::vector<Batch> batches_;
  std::unique_ptr<std::FILE, int (*)(std::FILE*)> file_{nullptr, std::fclose};
};

}  // namespace halo
