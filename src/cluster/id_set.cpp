#include "cluster/id_set.hpp"

#include <algorithm>
#include <vector>

namespace halo {
namespace {

/// The range that has `id`, or null.
const IdSet::Range* range_of(const IdSet& set, uint64_t id) {
  const auto found = std::ranges::lower_bound(set.ranges(), id, {}, &IdSet::Range::last);
  return found != set.ranges().end() && found->first() <= id ? &*found : nullptr;
}

void append(IdSet& set, uint64_t first, uint64_t last) {
  IdSet::Range& range = *set.add_ranges();
  range.set_first(first);
  range.set_last(last);
}

}  // namespace

bool contains(const IdSet& set, uint64_t id) { return range_of(set, id) != nullptr; }

bool contains(const IdSet& set, const IdSet& part) {
  return std::ranges::all_of(part.ranges(), [&](const IdSet::Range& range) {
    const IdSet::Range* around = range_of(set, range.first());
    return around != nullptr && range.last() <= around->last();
  });
}

void insert(IdSet& set, uint64_t id) {
  IdSet one;
  append(one, id, id);
  insert(set, one);
}

void insert(IdSet& set, const IdSet& more) {
  std::vector<IdSet::Range> all(set.ranges().begin(), set.ranges().end());
  all.insert(all.end(), more.ranges().begin(), more.ranges().end());
  std::ranges::sort(all, {}, &IdSet::Range::first);
  set.clear_ranges();
  for (const IdSet::Range& range : all) {
    IdSet::Range* before = set.ranges().empty() ? nullptr : &*set.mutable_ranges()->rbegin();
    if (before != nullptr && (range.first() <= before->last() || range.first() - before->last() == 1)) {
      before->set_last(std::max(before->last(), range.last()));
    } else {
      append(set, range.first(), range.last());
    }
  }
}

void erase(IdSet& set, uint64_t id) {
  if (!contains(set, id)) return;
  IdSet rest;
  for (const IdSet::Range& range : set.ranges()) {
    if (range.first() < id) append(rest, range.first(), std::min(range.last(), id - 1));
    if (range.last() > id) append(rest, std::max(range.first(), id + 1), range.last());
  }
  set = std::move(rest);
}

}  // namespace halo
