#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "model/load.hpp"
#include "step/between_steps.hpp"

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

}  // namespace
}  // namespace halo
