// The columns that blocks read of each other: ids, positions and visible fields, by slot. A node has one
// store.
//
// Slots are lent in pages. Positions and visible fields have two generations, so that a block can write the
// next state while its neighbours read this one. Private fields stay with their block (agent_table.hpp).
//
// If the threads have several homes (base/workers.hpp), each *extent* of pages is lent only within one.
//
// A kind that nobody sees has one generation of positions. If its rule is plain, it has no visible columns.
#pragma once

#include <array>
#include <atomic>
#include <deque>
#include <mutex>
#include <vector>

#include "base/mapped_column.hpp"
#include "search/positions.hpp"
#include "step/rows.hpp"

namespace halo {

/// An agent's place in the columns of its kind.
using Slot = uint32_t;
/// A page is what one batch of rules steps.
static_assert(page_slots == detail::batch_agents);

/// One generation of one kind. It is valid until its thread takes pages or ends its job.
struct SlotColumns {
  Id* ids = nullptr;
  std::byte* positions = nullptr;  ///< FixedPoints, or Points if `resolution` is 0
  std::byte* visible = nullptr;    ///< null if the kind has no such column
  size_t position_bytes = 0, visible_bytes = 0;
  double resolution = 0;

  detail::Crowd crowd() const { return {ids, positions, visible}; }
  std::byte* position_at(size_t slot) const { return positions + slot * position_bytes; }
  std::byte* visible_at(size_t slot) const { return visible + slot * visible_bytes; }

  Vec3 position(Slot slot) const {
    if (resolution == 0) return load<Vec3>(position_at(slot));
    const auto fixed = load<detail::FixedPoint>(position_at(slot));
    return {fixed.x * resolution, fixed.y * resolution, fixed.z * resolution};
  }
  /// `at` must have been placed by the Domain.
  void set_position(Slot slot, const Vec3& at, uint32_t marks = 0) const {
    if (resolution == 0) return store_fields(position_at(slot), at.x, at.y, at.z, uint64_t{marks});
    const auto units = [per_unit = 1 / resolution](double x) { return static_cast<uint32_t>(x * per_unit); };
    store_fields(position_at(slot), units(at.x), units(at.y), units(at.z), marks);
  }
  void vacate(Slot slot) const { set_position(slot, {}, detail::vacant_mark); }
  bool is_vacant(Slot slot) const {
    return (load<uint32_t>(position_at(slot) + position_bytes / 4 * 3) & detail::vacant_mark) != 0;
  }
};

class SlotStore {
 public:
  /// Lets one thread use the columns. They move only while every other thread is outside its Access, or is
  /// itself waiting for pages. Each thread has its own lock for that, which nobody else wants in between.
  class Access {
   public:
    Access(SlotStore& store, size_t thread);

    SlotStore& store() const { return store_; }
    size_t thread() const { return thread_; }
    SlotColumns columns(uint32_t kind, uint64_t state) const;
    /// Returns the page's first slot. Its bytes may hold anything. Unless the page has been reserved, the
    /// columns may move, and the caller must hold no lock that another job may wait for.
    Slot take_page(uint32_t kind);
    void reserve_pages(uint32_t kind, size_t count);
    /// Whether this thread's home is that of the slot.
    bool is_at_home(uint32_t kind, Slot slot) const;

   private:
    SlotStore& store_;
    size_t thread_;
    std::unique_lock<std::mutex> lock_;
  };

  SlotStore(const Model& model, size_t threads, std::span<const size_t> homes = {});

  /// What was written as state 0 becomes state `state`.
  void renumber(uint64_t state) { first_state_ = state; }
  /// Nobody may read these pages any more. Needs no Access.
  void give_back(uint32_t kind, std::span<const Slot> pages);
  /// In all columns and generations.
  size_t slot_bytes(uint32_t kind) const;
  /// Of the pages that have ever been lent. Needs no Access.
  size_t used_bytes(uint32_t kind) const { return kinds_[kind].used_pages * page_slots * slot_bytes(kind); }

 private:
  /// The pages of one kind that one home has not lent.
  struct Pool {
    std::vector<Slot> free;              ///< a heap with the lowest on top
    size_t next_page = 0, end_page = 0;  ///< those of its last extent that have never been lent
  };
  struct Kind {
    /// The ids, then each generation's positions, then each generation's visible fields.
    std::array<MappedColumn, 5> columns;
    std::array<size_t, 5> widths{};  ///< 0 for a column that it does without
    bool is_seen = true, has_visible = true;
    size_t pages = 0;                    ///< that the columns have room for
    std::atomic<size_t> used_pages = 0;  ///< that have ever been lent
    size_t idle_pages = 0;               ///< about how many free ones still take memory
    std::vector<Pool> pools;             ///< for each home
    size_t extents = 0;                  ///< that have a home
    std::vector<size_t> extent_homes;    ///< it grows only with the columns
  };
  struct alignas(64) Thread {
    std::mutex mutex;
    size_t home = 0;
    std::vector<std::vector<Slot>> pages;  ///< reserved, for each kind; the last is taken first
  };

  /// False if the columns are too short for all of them. It counts down those that it has lent.
  bool lend(uint32_t kind, size_t& count, Thread& thread);
  void grow(uint32_t kind, size_t count, size_t home);
  static void release_free_pages(Kind& kind);

  double resolution_;
  uint64_t first_state_ = 0;
  std::deque<Thread> threads_;
  std::mutex pages_mutex_, growth_mutex_;
  std::atomic<bool> growing_ = false;
  std::deque<Kind> kinds_;
};

}  // namespace halo
