#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "model/load.hpp"
#include "step/between_steps.hpp"
#include "step/link_order.hpp"

namespace halo {
namespace {

// Another block may give a page back in its sort, before this one takes its arrivals.
TEST(Sorting, ALinkIntoAPageThatArrivalsHaveJustTakenIsForgotten) {
  constexpr uint32_t segment = 1;
  const ModelPtr model = load_model(HALO_BUILD_DIR "/lib/halo/models/cortex.so", {{"scale", "0.01"}});
  const StepRules rules(model, {}, 0, 1, 1000, Simd::avx512, {});
  SlotStore::Access access(*rules.store, 0);
  Block block(rules, model->domain.box(), 0);
  AgentTable& table = block.kinds[segment].agents;
  const Bytes record(table.format.record_bytes, std::byte{});
  while (table.size() < page_slots) table.append(access, 1, {1, table.size()}, {1, 1, 1}, record.data());

  const Slot outward = access.take_page(segment);
  table.page_columns(access.columns(segment, 1), 0).links[0] =
      outward | (std::ranges::find(model->world.slot_layouts[segment].links[0].kinds, segment) -
                 model->world.slot_layouts[segment].links[0].kinds.begin())
                    << detail::link_slot_bits;
  rules.store->give_back(segment, std::array{outward});
  table.format.write_migrant(block.arrivals[1].kinds[segment].migrants.extend(table.format.migrant_bytes),
                             {2, 0}, {2, 2, 2}, record.data());

  Search search(rules.search);
  Sorter sorter(rules.formats.size());
  BlockGrids grids(rules.grids, Simd::scalar);
  Tally tally{.slots = std::vector<SlotCounts>(rules.formats.size()),
              .observations = Observations(model->world)};
  const SortedKinds sorted(rules.formats.size(), true);
  merge_arrivals({rules, access, search, sorter, grids}, block, 1, {.sorted = sorted, .shows_late = true},
                 tally);

  ASSERT_EQ(table.slot(page_slots), outward);
  table.change_links(0, [](size_t, size_t, uint32_t, Slot slot) {
    ADD_FAILURE() << "a link leads to slot " << slot;
    return slot;
  });
}

TEST(Sorting, EveryByteOfAnAgentFollowsItToAnyIndex) {
  constexpr uint32_t segment = 1;
  const ModelPtr model = load_model(HALO_BUILD_DIR "/lib/halo/models/cortex.so", {{"scale", "0.01"}});
  const StepRules rules(model, {}, 0, 1, 1000);
  SlotStore::Access access(*rules.store, 0);
  AgentTable table(rules, segment), heir(rules, segment);
  const auto record_at = [&](const AgentTable& of, size_t index) {
    Bytes record(of.format.record_bytes);
    of.read_records(access.columns(segment, 0), index, 1, record.data());
    return record;
  };
  std::mt19937 random(1);
  std::vector<Bytes> records;
  for (Bytes record(table.format.record_bytes); table.size() < 299;) {
    std::ranges::generate(record, [&] { return static_cast<std::byte>(random()); });
    table.append(access, 0, {1, table.size()}, {1, 1, 1}, record.data());
    records.push_back(record_at(table, table.size() - 1));
  }
  const auto check = [&](AgentTable& to, uint32_t first, uint32_t count, const auto& move) {
    std::vector<uint32_t> new_indices(records.size(), Placement::nowhere);
    std::iota(new_indices.begin(), new_indices.begin() + count, first);
    std::ranges::shuffle(new_indices, random);
    const Placement placement{new_indices, first, count};
    const Bytes before = first != 0 ? record_at(to, first - 1) : Bytes();
    move(placement);
    EXPECT_TRUE(first == 0 || record_at(to, first - 1) == before);
    placement.for_each([&](size_t old, size_t place) {
      EXPECT_TRUE(record_at(to, first + place) == records[old]);
      EXPECT_EQ(access.columns(segment, 0).ids[to.slot(first + place)], (Id{1, old}));
    });
  };
  for (const uint32_t count : {1, 2, 0, 3, 17, 270}) {
    check(heir, heir.size(), count,
          [&](const Placement& placement) { heir.append_from(access, 0, table, placement); });
  }
  check(table, 0, 261,
        [&](const Placement& placement) { table.reorder(access.columns(segment, 0), placement); });
}

TEST(Sorting, LinkedAgentsComeTogetherAndThoseWithoutTheLinkEndTheirPage) {
  constexpr uint32_t segment = 1, chains = 8, length = 64, count = chains * length;
  const ModelPtr model = load_model(HALO_BUILD_DIR "/lib/halo/models/cortex.so", {{"scale", "0.01"}});
  const StepRules rules(model, {}, 0, 1, 1000);
  SlotStore::Access access(*rules.store, 0);
  AgentTable table(rules, segment);
  const Bytes record(table.format.record_bytes, std::byte{});
  while (table.size() <= count) table.append(access, 0, {1, table.size()}, {1, 1, 1}, record.data());
  ASSERT_EQ(table.links()[0].kinds[0], segment);
  const auto link = [&](size_t index, size_t word, Slot to) {
    table.page_columns(access.columns(segment, 0), index / page_slots)
        .links[detail::grouped_index(index % page_slots, word, table.links().size())] = to;
  };
  for (uint32_t index = 0; index + chains < count; ++index) link(index, 0, table.slot(index + chains));
  // Neither a vacant slot nor one of another table may get into the order.
  table.remove(count);
  const Slot outward = access.take_page(segment);
  for (uint32_t index = 0; index < count; ++index)
    link(index, 1, index % 2 == 0 ? table.slot(count) : outward);

  SlotIndices indices;
  indices.learn(table);
  std::vector<uint32_t> by_place(count);
  std::iota(by_place.begin(), by_place.end(), 0);
  std::vector order = by_place;
  order_by_links(table, indices, order);
  EXPECT_TRUE(std::ranges::is_permutation(order, by_place));
  constexpr uint32_t in_page = page_slots / length;
  for (uint32_t place = 0; place < count; ++place) {
    EXPECT_EQ(order[place] % chains / in_page, place / page_slots);
    EXPECT_EQ(order[place] + chains >= count, place % page_slots + in_page >= page_slots);
  }
}

}  // namespace
}  // namespace halo
