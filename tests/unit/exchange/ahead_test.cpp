// Regions stepped by hand, so that the test decides which blocks go ahead.
#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "exchange/forwarder.hpp"
#include "exchange/halo.hpp"
#include "reference/reference.hpp"
#include "support/medley_cases.hpp"

namespace halo {
namespace {

constexpr uint64_t seed = 7;

class Regions {
 public:
  Regions(const ModelPtr& model, const Layout& layout)
      : model_(model), layout_(std::make_shared<Layout>(layout)) {
    std::vector<Links::Arrived> frames(layout.nodes);
    for (NodeIndex node = 0; node < layout.nodes; ++node) {
      const RegionSettings settings{seed, node, 30, Simd::avx512, [] { return 0.0; }};
      Region& region = regions_.emplace_back(model, layout_, workers_, settings);
      region.grids().generate();
      region.populate();
      region.begin_at(0);
      post(node, halos_.emplace_back(region, workers_, settings, HaloCodec::delta).introduce(), frames);
    }
    for (NodeIndex node = 0; node < layout.nodes; ++node) halos_[node].settle(std::move(frames[node]), {});
  }

  /// Returns how many letters were dropped.
  uint64_t step(const std::function<bool()>& enough) {
    std::vector<Links::Arrived> frames(regions_.size()), forwarded(regions_.size());
    std::vector<Forwarder> forwarders;
    for (NodeIndex node = 0; node < regions_.size(); ++node) {
      post(node, halos_[node].step_border(), frames);
      forwarders.emplace_back(model_->world, layout_, node, regions_[node].border_outboxes());
      regions_[node].step_interior();
      regions_[node].step_ahead(enough);
      for (const auto& block : regions_[node].blocks().all()) blocks_ahead += block->ahead ? 1 : 0;
    }
    for (NodeIndex node = 0; node < regions_.size(); ++node)
      post(node, std::move(forwarders[node]).finish(frames[node]), forwarded);
    uint64_t dropped = 0;
    for (NodeIndex node = 0; node < regions_.size(); ++node)
      dropped += halos_[node].settle(std::move(frames[node]), forwarded[node]).letters_dropped;
    return dropped;
  }

  uint64_t agents() const {
    uint64_t sum = 0;
    for (const Region& region : regions_) sum += region.agents();
    return sum;
  }

  std::string digest() {
    Digest sum;
    for (Region& region : regions_) {
      for (const Bytes& parcel : region.capture())
        sum += digest_of(model_->world, unpack(model_->world, parcel));
    }
    return sum.hex();
  }

  size_t blocks_ahead = 0;

 private:
  static void post(NodeIndex from, std::map<NodeIndex, Bytes> frames, std::vector<Links::Arrived>& arrived) {
    for (auto& [to, frame] : frames) arrived[to][from] = std::move(frame);
  }

  ModelPtr model_;
  std::shared_ptr<const Layout> layout_;
  Workers workers_{1};
  std::deque<Region> regions_;
  std::deque<Halo> halos_;
};

void expect_reference(const ModelPtr& model, const Layout& layout) {
  constexpr int steps = 20;
  Regions regions(model, layout);
  Reference reference(model, seed);
  reference.generate();
  std::mt19937 random(1);
  for (int step = 1; step <= steps; ++step) {
    const uint64_t dropped = regions.step([&] { return step == steps || random() % 8 == 0; });
    reference.step();
    ASSERT_EQ(regions.agents(), reference.ledger().agents) << step;
    ASSERT_EQ(dropped, reference.ledger().letters_dropped) << step;
  }
  EXPECT_EQ(regions.digest(), reference.digest().hex());
  EXPECT_GT(regions.blocks_ahead, 50U);
}

/// Node 0 has two boxes side by side, whose grids borrow from each other.
Layout three_slabs(const Domain& domain, double first_cut, double second_cut) {
  Layout layout{BoxTree(domain.box()), 2};
  const BoxTree::Index upper = layout.tree.split(BoxTree::root, 0, first_cut) + 1;
  layout.tree.set(layout.tree.split(upper, 0, second_cut) + 1, 1);
  return layout;
}

TEST(SteppingAhead, ChangesNothing) {
  for (Settings settings :
       {medley::with_walls("periodic"), Settings{{"turnover", "0.4"}, {"wall_x", "closed"}},
        Settings{{"voxel", "1.3"}, {"fixed_point_bits", "20"}}, Settings{{"grids", "false"}}}) {
    settings.insert({{"x", "120"}, {"y", "4"}, {"z", "3"}, {"density", "1"}});
    const ModelPtr model = medley::Case{"", settings}.load();
    expect_reference(model, three_slabs(model->domain, 31.3, 70.1));
  }
}

TEST(SteppingAhead, ARuleThatThrowsFailsInItsOwnStep) {
  const ModelPtr model = load_model(HALO_BUILD_DIR "/lib/halo/test_models/faulty.so",
                                    {{"fault", "throw"}, {"at", "3"}, {"side", "48"}});
  // The walker that throws is near the origin, and the second region far from there.
  Layout layout{BoxTree(model->domain.box()), 2};
  layout.tree.set(layout.tree.split(layout.tree.split(BoxTree::root, 0, 22) + 1, 0, 26), 1);
  Regions regions(model, layout);
  const uint64_t agents = regions.agents();
  const auto never = [] { return false; };
  regions.step(never);
  regions.step(never);
  EXPECT_EQ(regions.agents(), agents);
  EXPECT_THROW(regions.step(never), ModelFailure);
}

}  // namespace
}  // namespace halo
