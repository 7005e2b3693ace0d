// Finds an id that two rows of an import share, in a fixed amount of memory.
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

    auto operator<=>(const Row&) const = default;
  };

  explicit DuplicateFinder(size_t batch_rows = size_t{1} << 19) : batch_rows_(batch_rows) {}

  /// Both throw std::system_error if the temporary file fails.
  void add(const Row& row);
  /// The first two rows of the least id that has several.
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
