// Brings together items with the same key, however many there are, by way of temporary files.
#pragma once

#include <algorithm>
#include <cstdio>
#include <halo/id.hpp>
#include <memory>
#include <system_error>
#include <vector>

#include "base/checksum.hpp"

namespace halo {

/// A file with no name, in $TMPDIR or else the usual place. Throws std::system_error.
std::shared_ptr<std::FILE> scratch_file();

/// `Item` is plain data with an `Id key`.
template <class Item>
class Spill {
 public:
  /// Makes no files if the expected items fit in `memory_bytes`.
  explicit Spill(uint64_t expected_items, uint64_t memory_bytes = uint64_t{256} << 20) {
    const uint64_t buckets = expected_items * sizeof(Item) / memory_bytes + 1;
    while (buckets > 1 && files_.size() < buckets) files_.push_back(scratch_file());
  }

  void add(const Item& item) {
    if (files_.empty()) return items_.push_back(item);
    const uint64_t bucket = checksum(std::as_bytes(std::span(&item.key, 1))) % files_.size();
    check(std::fwrite(&item, sizeof item, 1, files_[bucket].get()) == 1);
  }

  /// Calls visit(items) once for each key, in no set order.
  template <class Visit>
  void for_each_key(Visit visit) {
    if (files_.empty()) visit_items(visit);
    for (const auto& file : files_) {
      check(std::fflush(file.get()) == 0);
      items_.resize(static_cast<size_t>(std::ftell(file.get())) / sizeof(Item));
      std::rewind(file.get());
      check(items_.empty() ||
            std::fread(items_.data(), sizeof(Item), items_.size(), file.get()) == items_.size());
      visit_items(visit);
    }
  }

 private:
  template <class Visit>
  void visit_items(Visit& visit) {
    std::ranges::sort(items_, {}, &Item::key);
    for (const Item* first = items_.begin(); first != items_.end();) {
      const Item* end = first;
      while (end != items_.end() && end->key == first->key) ++end;
      visit(std::span(std::exchange(first, end), end));
    }
  }

  static void check(bool worked) {
    if (!worked)
      throw std::system_error(errno, std::generic_category(), "cannot use a temporary file; set TMPDIR");
  }

  Array<Item> items_;
  std::vector<std::shared_ptr<std::FILE>> files_;
};

}  // namespace halo
