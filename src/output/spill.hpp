// Brings together items with the same key, however many there are, by way of temporary files.
#pragma once

#include <algorithm>
#include <cstdio>
#include <halo/id.hpp>
#include <memory>
#include <system_error>
#include <vector>

#include "base/checksum.hpp"
#include "base/workers.hpp"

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
    if (files_.empty()) return keep(item);
    check(fwrite_unlocked(&item, sizeof item, 1,
                          files_[hash_of(item) / piles_.size() % files_.size()].get()) == 1);
  }

  /// Calls visit(items), on this thread, once for each key, in no set order. That leaves no item.
  template <class Visit>
  void for_each_key(Workers& workers, Visit visit) {
    visit_piles(workers, visit);
    for (Array<Item> items(1024); !files_.empty(); files_.pop_back()) {
      std::FILE* file = files_.back().get();
      check(std::fflush(file) == 0 && std::fseek(file, 0, SEEK_SET) == 0);
      while (const size_t count = std::fread(items.data(), sizeof(Item), items.size(), file)) {
        for (const Item& item : std::span(items).first(count)) keep(item);
      }
      check(std::ferror(file) == 0);
      visit_piles(workers, visit);
    }
    piles_ = {};
  }

 private:
  static uint64_t hash_of(const Item& item) { return checksum(std::as_bytes(std::span(&item.key, 1))); }
  void keep(const Item& item) { piles_[hash_of(item) % piles_.size()].push_back(item); }

  template <class Visit>
  void visit_piles(Workers& workers, Visit& visit) {
    workers.for_each(piles_.size(),
                     [&](size_t pile, size_t) { std::ranges::sort(piles_[pile], {}, &Item::key); });
    for (Array<Item>& pile : piles_) {
      for (const Item* first = pile.begin(); first != pile.end();) {
        const Item* end = first;
        while (end != pile.end() && end->key == first->key) ++end;
        visit(std::span(std::exchange(first, end), end));
      }
      pile.clear();
    }
  }

  static void check(bool worked) {
    if (!worked)
      throw std::system_error(errno, std::generic_category(), "cannot use a temporary file; set TMPDIR");
  }

  std::array<Array<Item>, 128> piles_;  ///< the items in memory, by their hash, to be sorted side by side
  std::vector<std::shared_ptr<std::FILE>> files_;
};

}  // namespace halo
