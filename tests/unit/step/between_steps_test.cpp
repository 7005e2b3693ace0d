#include "step/between_steps.hpp"

#include <gtest/gtest.h>

#include "model/load.hpp"

namespace halo {
namespace {

/// One block over a shipped model's whole world, with ten agents of one kind.
struct LoneBlock {
  LoneBlock(const std::string& name, uint32_t its_kind)
      : model(load_model(HALO_BUILD_DIR "/lib/halo/models/" + name + ".so", {{"scale", "0.1"}})),
        kind(its_kind) {
    while (table.size() < 10) table.append(access, 1, {1, table.size()}, {1, 1, 1}, record.data());
  }

  /// One agent leaves and another comes, in a state without a sort.
  void exchange_an_agent(bool has_anchors) {
    if (has_anchors) merge({.sorted = none, .shows_late = true, .renews = true});
    table.remove(3);
    access.columns(kind, 1).vacate(table.slot(3));
    add_arrival({2, 0});
    merge({.sorted = none});
  }

  void add_arrival(Id id) {
    table.format.write_migrant(block.arrivals[1].kinds[kind].migrants.extend(table.format.migrant_bytes), id,
                               {2, 2, 2}, record.data());
  }

  void merge(const StepTraits& step) {
    Search search(rules.search);
    Sorter sorter(none.size());
    BlockGrids grids(rules.grids, Simd::scalar);
    Tally tally{.slots = std::vector<SlotCounts>(none.size()), .observations = Observations(model->world)};
    merge_arrivals({rules, access, search, sorter, grids}, block, 1, step, tally);
  }

  ModelPtr model;
  uint32_t kind;
  StepRules rules{model, {}, 0, 1, 1000};
  SlotStore::Access access{*rules.store, 0};
  Block block{rules, model->domain.box(), 0};
  AgentTable& table = block.kinds[kind].agents;
  Bytes record = Bytes(table.format.record_bytes, std::byte{});
  SortedKinds none = SortedKinds(rules.formats.size());
};

constexpr uint32_t cortex_segment = 1, cortex_signal = 2;

TEST(BetweenSteps, AnArrivalTakesAVacantSlotThatNothingRemembers) {
  LoneBlock people("epidemic", 0);
  people.exchange_an_agent(false);
  EXPECT_EQ(people.table.size(), 10);
  ASSERT_EQ(people.block.arrived.size(), 1);
  EXPECT_EQ(people.block.arrived[0].slot, people.table.slot(3));
}

TEST(BetweenSteps, ASlotThatALinkOrAKeptPairMayRememberStaysVacant) {
  LoneBlock segments("cortex", cortex_segment), people("epidemic", 0);
  segments.exchange_an_agent(false);
  EXPECT_FALSE(segments.table.holds(3));
  people.exchange_an_agent(true);
  EXPECT_FALSE(people.table.holds(3));
}

TEST(BetweenSteps, ARenewedBlockAnchorsItsArrivalsAndKeepsItsSlots) {
  LoneBlock segments("cortex", cortex_segment);
  for (uint64_t round = 0; round < 4; ++round) {
    segments.add_arrival({2, round});
    segments.merge({.sorted = segments.none, .shows_late = true, .renews = true});
    const SearchSource::Shown& shown = segments.block.shown.shown(1, cortex_segment);
    ASSERT_NE(shown.anchored, nullptr);
    EXPECT_EQ(shown.anchored->all().size(), 11 + round);
    EXPECT_TRUE(segments.block.arrived.empty());
  }
  for (uint64_t index = 0; index < 10; ++index)
    EXPECT_EQ(segments.access.columns(cortex_segment, 1).ids[segments.table.slot(index)], (Id{1, index}));
}

TEST(BetweenSteps, LinksOutOfABlockAreForgottenWhenANeighbourIsReplaced) {
  LoneBlock segments("cortex", cortex_segment);
  const auto& kinds = segments.model->world.slot_layouts[cortex_segment].links[0].kinds;
  const auto choice = static_cast<uint32_t>(std::ranges::find(kinds, cortex_segment) - kinds.begin());
  const uint32_t inward = choice << detail::link_slot_bits | segments.table.slot(5);
  const uint32_t outward = choice << detail::link_slot_bits | segments.access.take_page(cortex_segment);
  uint32_t* const links = segments.table.page_columns(segments.access.columns(cortex_segment, 1), 0).links;
  links[0] = inward;
  links[1] = outward;
  segments.merge({.sorted = segments.none, .replaced_neighbour = true});
  EXPECT_EQ(links[0], inward);
  EXPECT_EQ(links[1], detail::unknown_link);
}

TEST(BetweenSteps, AKindThatNobodySeesHasOneGeneration) {
  const LoneBlock signals("plain_cortex", cortex_signal);  // A rule on lanes needs its columns.
  EXPECT_EQ(signals.rules.store->slot_bytes(cortex_signal), sizeof(Id) + sizeof(FixedPoint));
  EXPECT_EQ(signals.access.columns(cortex_signal, 0).visible, nullptr);
}

TEST(BetweenSteps, SoItHasOnLanes) {
  const LoneBlock signals("cortex", cortex_signal);
  EXPECT_EQ(signals.rules.store->slot_bytes(cortex_signal), sizeof(Id) + sizeof(FixedPoint));
}

}  // namespace
}  // namespace halo
