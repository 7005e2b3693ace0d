#include "step/slot_store.hpp"

#include <algorithm>

#include "base/memory_credit.hpp"

namespace halo {
namespace {

/// With several threads, each takes pages of about so many bytes at a time, and so seldom needs the lock.
constexpr size_t reserved_page_bytes = size_t{256} << 10;
/// Free pages keep their memory while they are less than this share of those in use. That is more than a
/// regular sort frees, since giving memory back breaks up its huge pages.
constexpr size_t idle_share = 6;
/// The ids of an extent fill one huge page.
constexpr size_t extent_pages = (size_t{2} << 20) / sizeof(Id) / page_slots;
constexpr size_t most_pages = (detail::unknown_link & detail::link_slot_mask) / page_slots;

}  // namespace

SlotStore::Access::Access(SlotStore& store, size_t thread) : store_(store), thread_(thread) {
  // Mutexes are not fair, so a busy thread could otherwise keep the one that grows the columns waiting.
  if (store.growing_.load(std::memory_order_relaxed)) const std::scoped_lock wait(store.growth_mutex_);
  lock_ = std::unique_lock(store.threads_[thread].mutex);
}

SlotColumns SlotStore::Access::columns(uint32_t kind, uint64_t state) const {
  const Kind& its = store_.kinds_[kind];
  const size_t generation = (state - store_.first_state_) % 2;
  return {reinterpret_cast<Id*>(its.columns[0].data()),
          its.columns[its.is_seen ? 1 + generation : 1].data(),
          its.has_visible ? its.columns[3 + generation].data() : nullptr,
          its.widths[1],
          its.widths[3],
          store_.resolution_};
}

Slot SlotStore::Access::take_page(uint32_t kind) {
  reserve_pages(kind, 1);
  std::vector<Slot>& pages = store_.threads_[thread_].pages[kind];
  const Slot page = pages.back();
  pages.pop_back();
  return page;
}

void SlotStore::Access::reserve_pages(uint32_t kind, size_t count) {
  std::vector<Slot>& pages = store_.threads_[thread_].pages[kind];
  if (pages.size() >= count) return;
  count -= pages.size();
  if (store_.threads_.size() > 1)
    count = std::max(count, reserved_page_bytes / (page_slots * store_.slot_bytes(kind)));
  MemoryCredit::claim(count * page_slots * store_.slot_bytes(kind));
  while (!store_.lend(kind, count, store_.threads_[thread_])) {
    lock_.unlock();
    store_.grow(kind, count, store_.threads_[thread_].home);
    lock_.lock();
  }
  std::ranges::sort(pages, std::greater());
}

bool SlotStore::Access::is_at_home(uint32_t kind, Slot slot) const {
  return store_.kinds_[kind].extent_homes[slot / page_slots / extent_pages] == store_.threads_[thread_].home;
}

SlotStore::SlotStore(const Model& model, size_t threads, std::span<const size_t> homes)
    : resolution_(model.domain.resolution()), threads_(threads) {
  const size_t position_bytes = detail::Space{resolution_}.position_bytes();
  for (uint32_t index = 0; index < model.world.kinds.size(); ++index) {
    Kind& kind = kinds_.emplace_back();
    kind.pools.resize(homes.empty() ? 1 : homes.back() + 1);
    kind.is_seen = !model.unseen_kinds.contains(index);
    kind.has_visible = kind.is_seen || model.rules->rule_on_lanes(index) != nullptr;
    const size_t visible_bytes = kind.has_visible ? model.world.kinds[index].visible_bytes : 0;
    kind.widths = {sizeof(Id), position_bytes, kind.is_seen ? position_bytes : 0, visible_bytes,
                   visible_bytes};
    for (MappedColumn& column : kind.columns) column.grow_to(detail::column_overrun);
  }
  for (Thread& thread : threads_) thread.pages.resize(kinds_.size());
  for (size_t thread = 0; thread < homes.size(); ++thread) threads_[thread].home = homes[thread];
}

size_t SlotStore::slot_bytes(uint32_t kind) const {
  size_t bytes = 0;
  for (const size_t width : kinds_[kind].widths) bytes += width;
  return bytes;
}

bool SlotStore::lend(uint32_t index, size_t& count, Thread& thread) {
  const std::scoped_lock lock(pages_mutex_);
  Kind& kind = kinds_[index];
  Pool& pool = kind.pools[thread.home];
  kind.idle_pages -= std::min({kind.idle_pages, count, pool.free.size()});
  for (; count != 0 && !pool.free.empty(); --count) {
    thread.pages[index].push_back(pool.free.front());
    std::ranges::pop_heap(pool.free, std::greater());
    pool.free.pop_back();
  }
  for (; count != 0; --count, ++kind.used_pages) {
    if (pool.next_page == pool.end_page) {
      if (kind.extents * extent_pages >= kind.pages) return false;
      kind.extent_homes[kind.extents] = thread.home;
      pool.next_page = kind.extents++ * extent_pages;
      pool.end_page = pool.next_page + extent_pages;
    }
    if (pool.next_page == kind.pages) return false;
    thread.pages[index].push_back(static_cast<Slot>(pool.next_page++ * page_slots));
  }
  return true;
}

void SlotStore::grow(uint32_t index, size_t count, size_t home) {
  const std::scoped_lock growth(growth_mutex_);
  Kind& kind = kinds_[index];
  size_t needed = 0;
  {
    const std::scoped_lock lock(pages_mutex_);
    const Pool& pool = kind.pools[home];
    needed = pool.next_page + count;
    if (needed > pool.end_page) needed += kind.extents * extent_pages - pool.end_page;
  }
  if (needed <= kind.pages) return;  // another thread has just made room
  if (needed > most_pages) throw OutOfMemory("a node cannot hold more than 2^30 agents of one kind");
  const size_t pages = std::min(needed + needed / 4, most_pages);

  growing_ = true;
  std::vector<std::unique_lock<std::mutex>> locks;
  for (Thread& thread : threads_) locks.emplace_back(thread.mutex);
  growing_ = false;
  const std::scoped_lock lock(pages_mutex_);
  kind.extent_homes.resize(pages / extent_pages + 1);
  for (Pool& pool : kind.pools) pool.free.reserve(pages);  // so that giving back cannot fail
  for (size_t column = 0; column < kind.columns.size(); ++column)
    kind.columns[column].grow_to(pages * page_slots * kind.widths[column] + detail::column_overrun);
  kind.pages = pages;
}

void SlotStore::give_back(uint32_t index, std::span<const Slot> pages) {
  const std::scoped_lock lock(pages_mutex_);
  Kind& kind = kinds_[index];
  for (const Slot page : pages) {
    std::vector<Slot>& free = kind.pools[kind.extent_homes[page / page_slots / extent_pages]].free;
    free.push_back(page);
    std::ranges::push_heap(free, std::greater());
  }
  kind.idle_pages += pages.size();
  if (kind.idle_pages > kind.used_pages / idle_share + 256) release_free_pages(kind);
}

void SlotStore::release_free_pages(Kind& kind) {
  kind.idle_pages = 0;
  for (Pool& pool : kind.pools) {
    std::ranges::sort(pool.free);  // which is still a heap
    for (size_t first = 0, end = 0; first < pool.free.size(); first = end) {
      for (end = first + 1; end < pool.free.size() && pool.free[end] == pool.free[end - 1] + page_slots;)
        ++end;
      for (size_t column = 0; column < kind.columns.size(); ++column) {
        const size_t width = kind.widths[column];
        kind.columns[column].discard(pool.free[first] * width, (end - first) * page_slots * width);
      }
    }
  }
}

}  // namespace halo
