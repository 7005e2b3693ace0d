// What must hold inside the tissue. tests/system/test_models.py checks its size and its time series.
#include <gmock/gmock.h>

#include <set>

#include "cortex/segments.hpp"
#include "unit/models/shipped.hpp"

namespace halo {
namespace {

using cortex::Segment;
using cortex::Signal;
using cortex::Soma;
using cortex::Stage;

struct Snapshot {
  explicit Snapshot(const Reference& reference)
      : somata(agents_of<Soma>(reference, 0)),
        segments(agents_of<Segment>(reference, 1)),
        signals(agents_of<Signal>(reference, 2)) {}

  std::map<Id, Placed<Soma>> somata;
  std::map<Id, Placed<Segment>> segments;
  std::map<Id, Placed<Signal>> signals;
};

/// Walks outwards from every cell body. They are trees if that meets each segment exactly once.
void expect_trees(const Snapshot& state, const Domain& domain) {
  std::set<Id> met;
  const auto walk = [&](auto again, Id neuron, Id parent, Vec3 near_end, Id id) -> void {
    if (!id) return;
    ASSERT_TRUE(state.segments.contains(id));
    ASSERT_TRUE(met.insert(id).second);
    const Placed<Segment>& segment = state.segments.at(id);
    ASSERT_EQ(segment.parent, parent);
    ASSERT_EQ(segment.neuron, neuron);
    ASSERT_LE(segment.length, cortex::segment_length + (parent == neuron ? cortex::largest_soma / 2 : 0));
    ASSERT_LT(length(domain.offset(near_end, segment.position)), cortex::longest_link);
    for (const Id daughter : segment.daughters) again(again, neuron, id, segment.position, daughter);
  };
  for (const auto& [id, soma] : state.somata) {
    for (const Id root : soma.neurites) walk(walk, id, id, soma.position, root);
  }
  EXPECT_EQ(met.size(), state.segments.size());
}

/// By the agents' own tallies, so a message that was lost or delivered twice would show.
void expect_signals_balance(const Snapshot& state, uint64_t decayed) {
  uint64_t released = 0, taken_up = 0;
  for (const auto& [id, soma] : state.somata) released += soma.signals_released;
  for (const auto& [id, segment] : state.segments) taken_up += segment.signals_taken;
  EXPECT_GT(taken_up, 0);
  EXPECT_EQ(released, taken_up + decayed + state.signals.size());
}

void expect_layers(const Snapshot& state) {
  std::set<size_t> found;
  for (const auto& [id, soma] : state.somata) {
    if (soma.stage != Stage::settled) continue;
    found.insert(soma.layer);
    EXPECT_NEAR(soma.position.z, cortex::Tissue{}.layer_height(soma.layer) + 8, 17)
        << "layer " << int{soma.layer};
  }
  EXPECT_EQ(found.size(), cortex::layers);
}

uint64_t observed(const Reference& reference, const std::string& name) {
  const auto values = reference.observations().values();
  return static_cast<uint64_t>(std::ranges::find(values, name, &Observations::Value::name)->numbers[0]);
}

TEST(Cortex, GrowsTreesInLayersAndLosesNoSignal) {
  const ModelPtr model = load_shipped("cortex", {{"scale", "0.005"}});
  Reference reference(model, 1);
  reference.generate();
  uint64_t decayed = 0;
  for (int step = 1; step <= 1000; ++step) {
    reference.step();
    decayed += observed(reference, "signals_decayed");
    if (step % 200 != 0) continue;
    SCOPED_TRACE(step);
    const Snapshot state(reference);
    expect_trees(state, model->domain);
    expect_signals_balance(state, decayed);
  }
  expect_layers(Snapshot(reference));
}

TEST(Cortex, BothEndsOfALinkCanPullAwayForeverWithoutBreakingIt) {
  double apart = cortex::segment_length;
  for (int step = 0; step < 100; ++step) {
    cortex::Springs<double> links;
    links.add({apart, 0, 0}, {});
    apart -= 2 * cortex::allowed(links, Vec3{-1000, 0, 0}).x;
    ASSERT_LE(apart, cortex::longest_link + 1e-9);
  }
  static_assert(cortex::longest_link < cortex::radius);
}

TEST(Cortex, CellBodiesAndSegmentsHoldTwoToThreeHundredBytes) {
  const ModelPtr model = load_shipped("cortex", {});
  for (const size_t kind : {0, 1}) {
    size_t bytes = sizeof(Id) + 3 * sizeof(uint32_t);
    for (const detail::Field& field : model->world.kinds[kind].fields) bytes += field.bytes;
    EXPECT_THAT(bytes, testing::AllOf(testing::Ge(200), testing::Le(300)));
  }
}

}  // namespace
}  // namespace halo
