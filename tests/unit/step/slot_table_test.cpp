#include "step/slot_table.hpp"

#include <gtest/gtest.h>

#include <map>
#include <set>
#include <thread>

#include "step/id_index.hpp"
#include "support/medley_cases.hpp"

namespace halo {
namespace {

class Slots : public testing::Test {
 protected:
  /// Each agent's id is {owner, a number that counts up}.
  static void add(SlotStore::Access& access, SlotTable& table, uint64_t owner, size_t count) {
    const size_t first = table.extend(access, count);
    for (size_t index = first; index < table.size(); ++index)
      access.columns(0, 0).ids[table.slot(index)] = {owner, index};
  }

  ModelPtr model = medley::Case{"", {}}.load();
};

TEST_F(Slots, AVacantSlotIsGivenToNobodyUntilTheTableIsReordered) {
  SlotStore store(*model, 1);
  SlotStore::Access access(store, 0);
  SlotTable table(store, 0);
  add(access, table, 1, 600);
  for (size_t index = 0; index < 599; ++index) table.remove(index);
  add(access, table, 1, 1);
  EXPECT_EQ(table.size(), 601);
  EXPECT_EQ(table.agents(), 2);

  const Slot second_page = table.slot(page_slots);
  std::vector<uint32_t> new_indices(599, Placement::nowhere);
  new_indices.insert(new_indices.end(), {1, 0});
  table.reorder(access.columns(0, 0), {new_indices, 0, 2});
  EXPECT_EQ(table.size(), 2);
  EXPECT_EQ(access.columns(0, 0).ids[table.slot(0)], (Id{1, 600}));
  EXPECT_EQ(access.columns(0, 0).ids[table.slot(1)], (Id{1, 599}));
  EXPECT_EQ(access.take_page(0), second_page);
}

TEST_F(Slots, KeepTheirBytesWhileOtherThreadsGrowTheColumnsAndFreePages) {
  constexpr size_t threads = 4, agents = 100'000;
  SlotStore store(*model, threads);
  std::deque<SlotTable> tables;
  for (size_t thread = 0; thread < threads; ++thread) tables.emplace_back(store, 0);
  {
    std::vector<std::jthread> workers;
    for (size_t thread = 0; thread < threads; ++thread) {
      workers.emplace_back([&, thread] {
        SlotTable passing(store, 0);
        while (tables[thread].size() < agents) {
          SlotStore::Access access(store, thread);
          add(access, tables[thread], thread, 1000);
          add(access, passing, threads, 1000);
        }
      });
    }
  }
  const SlotStore::Access access(store, 0);
  for (size_t thread = 0; thread < threads; ++thread) {
    for (size_t index = 0; index < agents; ++index)
      ASSERT_EQ(access.columns(0, 0).ids[tables[thread].slot(index)], (Id{thread, index}));
  }
}

TEST_F(Slots, AnAgentThatLeftAndCameBackIsFoundInItsNewSlot) {
  SlotStore store(*model, 1);
  SlotStore::Access access(store, 0);
  SlotTable table(store, 0);
  IdIndex index;
  const auto find = [&](Id id) {
    index.update(table, access.columns(0, 0).ids);
    return index.find(table, access.columns(0, 0).ids, id);
  };
  add(access, table, 1, 10);
  EXPECT_EQ(find({1, 3}), 3);
  table.remove(3);
  EXPECT_EQ(find({1, 3}), SlotIndices::absent);
  add(access, table, 1, 1);
  access.columns(0, 0).ids[table.slot(10)] = {1, 3};
  EXPECT_EQ(find({1, 3}), 10);
  add(access, table, 1, 1000);
  for (uint32_t place = 11; place < table.size(); ++place) ASSERT_EQ(find({1, place}), place);
  EXPECT_EQ(find({2, 5}), SlotIndices::absent);
}

TEST_F(Slots, ARefillTakesTheLowestVacantSlotsAndTheirNewAgentsAreFound) {
  SlotStore store(*model, 1);
  SlotStore::Access access(store, 0);
  SlotTable table(store, 0);
  add(access, table, 1, 600);
  Id* const ids = access.columns(0, 0).ids;
  IdIndex index;
  table.remove(599);
  // Often enough for the entries of those that have gone to fill the index.
  for (uint64_t owner = 2; owner < 1000; ++owner) {
    for (const size_t leaver : {63, 300}) table.remove(leaver);
    Array<uint32_t> filled;
    table.refill(2, filled);
    ASSERT_TRUE(std::ranges::equal(filled, std::array{63U, 300U}));
    for (const uint32_t one : filled) ids[table.slot(one)] = {owner << 32, one};
    index.note_refilled(table, ids, filled);
    index.update(table, ids);
    ASSERT_EQ(index.find(table, ids, {owner << 32, 300}), 300);
    ASSERT_EQ(index.find(table, ids, {(owner - 1) << 32, 300}), SlotIndices::absent);
  }
  Array<uint32_t> filled;
  table.refill(5, filled);
  EXPECT_TRUE(std::ranges::equal(filled, std::array{599U}));
  EXPECT_EQ(table.agents(), 600);
}

TEST_F(Slots, HomesShareNoHugePageAndATableCanBeBroughtToAnother) {
  constexpr size_t ids_in_a_huge_page = (size_t{2} << 20) / sizeof(Id);
  SlotStore store(*model, 2, std::array<size_t, 2>{0, 1});
  std::array tables{SlotTable(store, 0), SlotTable(store, 0)};
  std::map<size_t, size_t> users;
  for (size_t turn = 0; turn < 12; ++turn) {
    const size_t thread = turn % 2;
    SlotStore::Access access(store, thread);
    add(access, tables[thread], thread, 30'000);
    for (const PageSlots& page : tables[thread].pages())
      ASSERT_EQ(users.try_emplace(page.first / ids_in_a_huge_page, thread).first->second, thread);
  }
  SlotStore::Access access(store, 1);
  EXPECT_FALSE(access.is_at_home(0, tables[0].slot(0)));
  tables[0].bring_home(access, 0);
  for (size_t index = 0; index < tables[0].size(); index += 100) {
    ASSERT_TRUE(access.is_at_home(0, tables[0].slot(index)));
    ASSERT_EQ(access.columns(0, 0).ids[tables[0].slot(index)], (Id{0, index}));
  }
}

}  // namespace
}  // namespace halo
