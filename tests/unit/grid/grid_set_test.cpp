#include "grid/grid_set.hpp"

#include <gtest/gtest.h>

#include <cmath>
#include <cstdlib>
#include <deque>
#include <random>

#include "agents/digest.hpp"
#include "reference/plain_grid.hpp"

namespace halo {
namespace {

void make(GridSet& set, const Deposit& deposit) {
  DepositTable table;
  set.note(deposit, table);
  set.deposit(table);
}

class Dice {
 public:
  explicit Dice(uint64_t seed) : bits_(seed) {}
  int below(int count) { return static_cast<int>(bits_() % count); }
  double uniform() { return static_cast<double>(bits_() >> 11) * 0x1p-53; }

  /// Often on a wall, or on the face or centre of a voxel.
  double along(double low, double high) {
    return low + (high - low) * (below(3) == 0 ? below(9) / 8.0 : uniform());
  }

 private:
  std::mt19937_64 bits_;
};

GridSettings random_grid(const World& world, Dice& dice, int most_voxels) {
  GridSettings grid{.name = "random", .decay = 0.1 * dice.below(2), .wall_value = dice.uniform()};
  double finest = 1e9;
  for (size_t axis = 0; axis < 3; ++axis) {
    if (world.size[axis] == 0) continue;
    grid.voxels[axis] =
        dice.below(4) == 0 ? 1 << dice.below(4) : most_voxels / 2 + dice.below(most_voxels / 2);
    grid.walls[axis] = static_cast<GridWall>(dice.below(world.walls[axis] == Wall::periodic ? 3 : 2));
    finest = std::min(finest, world.size[axis] / grid.voxels[axis]);
  }
  grid.diffusion = finest * finest * std::array{0.0, 0.05, 0.15, 0.25, 0.3}[dice.below(5)];
  grid.initial = [](Vec3 at) { return 1 + at.x * at.y - at.z; };
  if (dice.below(2) == 0) grid.source = [](Vec3 at) { return 0.1 * at.x + 0.2 * at.y + 0.3 * at.z; };
  return grid;
}

ModelPtr random_model(Dice& dice, int most_voxels) {
  World world;
  const int flat_axis = dice.below(12);
  for (int axis = 0; axis < 3; ++axis) {
    world.size[axis] = axis == flat_axis ? 0 : dice.below(2) == 0 ? 8 : 4 + 8 * dice.uniform();
    world.walls[axis] = dice.below(3) == 0 ? Wall::closed : Wall::periodic;
  }
  for (int left = 1 + dice.below(2); left > 0; --left) world.grid(random_grid(world, dice, most_voxels));
  return std::make_shared<const Model>(Model{.world = world, .domain = Domain(world)});
}

Layout random_layout(const Domain& domain, Dice& dice) {
  Layout layout{BoxTree(domain.box()), static_cast<uint32_t>(1 + dice.below(12))};
  for (int tries = dice.below(60); tries > 0; --tries) {
    const auto index =
        static_cast<BoxTree::Index>(dice.below(static_cast<int>(layout.tree.branches().size())));
    const BoxTree::Branch leaf = layout.tree[index];
    const int axis = dice.below(3);
    const double cut = dice.along(leaf.box.low[axis], std::min(leaf.box.high[axis], domain.size()[axis]));
    if (!leaf.leaf() || !(leaf.box.low[axis] < cut && cut < leaf.box.high[axis])) continue;
    layout.tree.set(layout.tree.split(index, axis, cut), dice.below(static_cast<int>(layout.nodes)));
  }
  return layout;
}

/// Every node's GridSet, driven as the stepper does and with no more traffic than reach() promises.
class Nodes {
 public:
  Nodes(ModelPtr model, Layout layout) : model_(std::move(model)), layout_(std::move(layout)) {
    for (NodeIndex node = 0; node < layout_.nodes; ++node) sets.emplace_back(model_, layout_, node);
  }

  const GridSet& at(Vec3 position) const { return sets[layout_.owner(position)]; }

  void exchange(const std::vector<Deposit>& deposits = {}) {
    deposit(deposits, true);
    std::vector<std::tuple<NodeIndex, NodeIndex, Bytes>> frames;
    for (NodeIndex from = 0; from < layout_.nodes; ++from) {
      for (const NodeIndex to : near(layout_.region(from))) {
        if (to != from) sets[from].write_for(to, std::get<Bytes>(frames.emplace_back(from, to, Bytes())));
      }
    }
    for (const auto& [from, to, bytes] : frames) sets[to].read_from(from, bytes);
    deposit(deposits, false);
    for (GridSet& set : sets) set.finish_step();
  }

  std::vector<Bytes> parcels() const {
    std::vector<Bytes> all;
    for (const GridSet& set : sets) std::ranges::move(set.parcels(), std::back_inserter(all));
    return all;
  }

  std::deque<GridSet> sets;

 private:
  std::vector<NodeIndex> near(const std::vector<Box>& boxes) const {
    return layout_.owners_near(model_->domain, boxes, GridSet::reach(model_->world));
  }

  void deposit(const std::vector<Deposit>& deposits, bool on_border) {
    for (const Deposit& one : deposits) {
      if ((near({{one.position, one.position}}).size() > 1) != on_border) continue;
      make(sets[layout_.owner(one.position)], one);
    }
  }

  ModelPtr model_;
  Layout layout_;
};

std::vector<Deposit> random_deposits(const Model& model, Dice& dice) {
  std::vector<Deposit> deposits;
  const Vec3 size = model.world.size;
  while (deposits.size() < 300) {
    const Vec3 position =
        *model.domain.place({dice.along(0, size.x), dice.along(0, size.y), dice.along(0, size.z)});
    const auto grid = static_cast<uint32_t>(dice.below(static_cast<int>(model.world.grids.size())));
    const auto any_size = [&] { return std::ldexp(dice.uniform(), -70 * dice.below(4)); };
    for (int left = 1 + dice.below(4); left > 0; --left)
      deposits.push_back({grid, position, any_size(), any_size()});
    if (dice.below(4) != 0) continue;
    for (const double cancels : {1e60, 1e30, -1e60, -1e30}) deposits.push_back({grid, position, cancels, 0});
  }
  return deposits;
}

void expect_same_voxels(const Model& model, const std::vector<PlainGrid>& plain, const Nodes& nodes) {
  ParcelView whole{.box = model.domain.box()};
  for (const PlainGrid& grid : plain) whole.grids.push_back(grid.whole());
  Digest sum;
  for (const Bytes& parcel : nodes.parcels()) sum += digest_of(model.world, unpack(model.world, parcel));
  ASSERT_EQ(sum, digest_of(model.world, whole));
}

void compare_with_reference(uint64_t seed, int most_voxels, size_t threads) {
  SCOPED_TRACE(testing::Message() << "seed " << seed);
  Dice dice(seed);
  Workers workers(threads);
  const ModelPtr model = random_model(dice, most_voxels);
  std::vector<PlainGrid> plain;
  for (uint32_t grid = 0; grid < model->world.grids.size(); ++grid) {
    plain.emplace_back(model->world, grid, std::vector{model->domain.box()}).generate();
  }
  auto nodes = std::make_unique<Nodes>(
      model, threads > 1 ? Layout{BoxTree(model->domain.box())} : random_layout(model->domain, dice));
  for (GridSet& set : nodes->sets) set.generate();
  nodes->exchange();

  for (int step = 1; step <= 4; ++step) {
    for (GridSet& set : nodes->sets) set.diffuse(workers);
    const std::vector<Deposit> deposits = random_deposits(*model, dice);
    for (const auto& [grid, position, amount, uptake] : deposits) {
      ASSERT_EQ(nodes->at(position).concentration(grid, position), plain[grid].concentration(position));
      ASSERT_EQ(nodes->at(position).gradient(grid, position), plain[grid].gradient(position));
      plain[grid].deposit(position, amount, uptake);
    }
    nodes->exchange(deposits);
    for (PlainGrid& grid : plain) grid.step(model->world, {});
    ASSERT_NO_FATAL_FAILURE(expect_same_voxels(*model, plain, *nodes));
    if (step != 2) continue;

    const std::vector<Bytes> parcels = nodes->parcels();
    nodes = std::make_unique<Nodes>(model, random_layout(model->domain, dice));
    for (const Bytes& parcel : parcels) {
      for (GridSet& set : nodes->sets) set.load(unpack(model->world, parcel).grids.at(0));
    }
    nodes->exchange();
  }
}

TEST(GridSet, EqualsTheReferenceOnRandomLayouts) {
  const uint64_t layouts = std::getenv("HALO_LONG") == nullptr ? 300 : 10000;
  for (uint64_t seed = 0; seed < layouts && !HasFailure(); ++seed)
    compare_with_reference(seed, 4 + seed % 24, 1);
}

TEST(GridSet, EqualsTheReferenceOnThreads) {
  for (uint64_t seed = 0; seed < 6; ++seed) compare_with_reference(seed, 80, 3);
}

TEST(GridSet, RefusesDamagedFrames) {
  World world;
  world.size = {8, 8, 8};
  world.grid({.name = "cue", .voxels = 8});
  const auto model = std::make_shared<const Model>(Model{.world = world, .domain = Domain(world)});
  Layout layout{BoxTree(model->domain.box()), 2};
  layout.tree.set(layout.tree.split(BoxTree::root, 0, 4), 1);
  GridSet sender(model, layout, 1), receiver(model, layout, 0);
  const Deposit deposit{0, {3.9, 1, 1}, 1, 0};
  make(sender, deposit);
  Bytes frame;
  sender.write_for(0, frame);

  EXPECT_NO_THROW(receiver.read_from(1, frame));
  EXPECT_THROW(receiver.read_from(1, ByteView(frame).first(frame.size() - 8)), Corrupt);
  EXPECT_THROW(receiver.read_from(1, ByteView(frame).first(64)), Corrupt);
  store(frame.end() - 32, uint32_t{1});  // the deposit's grid
  EXPECT_THROW(receiver.read_from(1, frame), Corrupt);
}

}  // namespace
}  // namespace halo
