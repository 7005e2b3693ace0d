// The solver gives the reference's bits on any layout, and says little to few nodes.
#include <cmath>
#include <cstdlib>

#include "grid/solved.hpp"
#include "unit/solver/nodes.hpp"

namespace halo {
namespace {

class Dice {
 public:
  explicit Dice(uint64_t seed) : bits_(seed) {}
  int below(int count) { return static_cast<int>(bits_() % count); }
  bool one_in(int count) { return below(count) == 0; }
  double uniform() { return static_cast<double>(bits_() >> 11) * 0x1p-53; }

  /// Often on a wall, or on the face or centre of a voxel.
  double along(double low, double high) {
    return low + (high - low) * (one_in(3) ? below(9) / 8.0 : uniform());
  }

  Vec3 position(const Domain& domain) {
    const Vec3 size = domain.size();
    return domain.place({along(0, size.x), along(0, size.y), along(0, size.z)}).value_or(Vec3{});
  }

 private:
  std::mt19937_64 bits_;
};

/// Some axes are long enough for several stages of levels, and some are of one voxel.
SubstanceSettings random_mesh(const World& world, Dice& dice) {
  SubstanceSettings mesh{.every = dice.one_in(3) ? 2 : 1, .wall_value = dice.uniform()};
  const int long_axis = dice.below(4);
  for (int axis = 0; axis < 3; ++axis) {
    if (world.size[axis] == 0) continue;
    mesh.voxels[axis] = dice.one_in(5) ? 1 + dice.below(3) : 4 + dice.below(axis == long_axis ? 70 : 16);
    const bool periodic = world.walls[axis] == Wall::periodic && !dice.one_in(5);
    mesh.walls[axis] = periodic ? GridWall::periodic : static_cast<GridWall>(dice.below(2));
  }
  return mesh;
}

double finest_spacing(const World& world, const PerAxis<int>& voxels) {
  double finest = 1e9;
  for (size_t axis = 0; axis < 3; ++axis) {
    if (world.size[axis] != 0) finest = std::min(finest, world.size[axis] / voxels[axis]);
  }
  return finest;
}

Substance add_substance(World& world, SubstanceSettings settings, bool may_be_steady, Dice& dice) {
  const double finest = finest_spacing(world, settings.voxels);
  settings.name = std::to_string(world.grids.size());
  settings.diffusion = finest * finest * std::array{0.0, 0.03, 1.0, 30.0, 1000.0}[dice.below(5)];
  settings.steady = may_be_steady && dice.one_in(3);
  settings.decay = settings.steady ? 0.1 : 0.1 * dice.below(2);
  settings.sub_steps = dice.below(3);
  settings.tolerance = std::array{0.1, 0.01, 1e-4}[dice.below(3)];
  settings.metered = dice.one_in(2);
  for (size_t axis = 0; axis < 3; ++axis)
    settings.metered &= (world.walls[axis] == Wall::periodic) == (settings.walls[axis] == GridWall::periodic);
  if (const int face = dice.below(12);
      face < 6 && world.size[face / 2] != 0 && settings.walls[face / 2] != GridWall::periodic)
    settings.faces = {{static_cast<Face>(face), static_cast<GridWall>(dice.below(2)), 2}};
  if (!dice.one_in(4)) settings.initial = [](Vec3 at) { return std::abs(1 + at.x * at.y - at.z) / 100; };
  if (dice.one_in(2)) settings.source = [](Vec3 at) { return 0.001 * at.x + 0.002 * at.y + 0.003 * at.z; };
  if (dice.one_in(4)) {
    settings.fixed = [](Vec3 at) {
      return std::fmod(at.x + 2 * at.y + 3 * at.z, 7) < 0.5 ? std::optional(at.x / 10) : std::nullopt;
    };
  }
  if (dice.one_in(4))
    settings.relative_diffusion = [](Vec3 at) { return at.x + at.y + at.z < 3 ? 0 : std::floor(at.y) + 0.5; };
  return world.substance(settings);
}

Grid add_explicit_grid(World& world, Dice& dice) {
  const SubstanceSettings mesh = random_mesh(world, dice);
  const double finest = finest_spacing(world, mesh.voxels);
  GridSettings grid{.name = "explicit",
                    .voxels = mesh.voxels,
                    .diffusion = 0.5 * finest * finest,
                    .decay = 0.1,
                    .sub_steps = 7 + dice.below(14),
                    .walls = mesh.walls,
                    .wall_value = mesh.wall_value,
                    .initial = [](Vec3 at) { return 1 + at.x * at.y - at.z; }};
  if (dice.one_in(2)) grid.source = [](Vec3 at) { return 0.1 * at.x - 0.2 * at.y + 0.3 * at.z; };
  return world.grid(grid);
}

World random_space(Dice& dice) {
  World world{.longest_move = dice.one_in(4) ? 20.0 : 1.0};
  const int flat_axis = dice.below(9);
  for (int axis = 0; axis < 3; ++axis) {
    world.size[axis] = axis == flat_axis ? 0 : dice.one_in(2) ? 8 : 4 + 8 * dice.uniform();
    world.walls[axis] = dice.one_in(2) ? Wall::closed : Wall::periodic;
  }
  return world;
}

/// Its substance is removed so slowly, or leaks so little, that it takes probes and elimination.
ModelPtr faint_model(Dice& dice) {
  World world = random_space(dice);
  SubstanceSettings settings = random_mesh(world, dice);
  for (size_t axis = 0; axis < 3; ++axis)
    settings.voxels[axis] = std::min(settings.voxels[axis], axis == 0 ? 30 : 9);
  settings.name = std::string("faint");
  settings.diffusion = std::ldexp(1.0, dice.below(50));
  settings.steady = dice.one_in(2);
  settings.decay = 1e-9;
  settings.initial = [](Vec3 at) { return at.x + at.y; };
  if (!dice.one_in(3)) {
    settings.relative_diffusion = [leak = std::array{0.0, 1e-6, 1e-11, 1e-20}[dice.below(4)]](Vec3 at) {
      return std::fmod(at.x + at.y + at.z, 5) < 2 ? leak : 1;
    };
  }
  world.substance(settings);
  return model_of(world);
}

/// A grid with few sub-steps, and a substance whose fixed voxels are held at values that change.
ModelPtr held_model(Dice& dice) {
  World world = random_space(dice);
  GridSettings& grid = world.grids[add_explicit_grid(world, dice).index];
  grid.sub_steps = 2 + dice.below(5);
  grid.diffusion /= 5;
  const Substance drug = add_substance(world, random_mesh(world, dice), true, dice);
  const Vec3 corner = grid_rule(world, drug.index).centre({});
  world.substances[0].settings.fixed = [corner](Vec3 at) {
    return at == corner || std::fmod(at.x + 2 * at.y + 3 * at.z, 7) < 1 ? std::optional(1.0) : std::nullopt;
  };
  world.hold(at_step(dice.below(3)), drug, [](uint64_t steps, Vec3 at) { return at.x / (1.0 + steps); });
  if (drug.every == 1) world.hold(at_step(3), drug, 2);
  return model_of(world);
}

/// A reactant that gets doses, and whose traces a root overdraws.
ModelPtr dosed_model(Dice& dice) {
  World world = random_space(dice);
  SubstanceSettings mesh = random_mesh(world, dice);
  for (size_t axis = 0; axis < 3; ++axis) mesh.voxels[axis] = std::min(mesh.voxels[axis], axis == 0 ? 30 : 9);
  const Substance a = add_substance(world, mesh, false, dice), b = add_substance(world, mesh, false, dice);
  world.substances[0].settings.initial = [end = 0.6 * world.size.x](Vec3 at) {
    return at.x <= end ? 1 : 1e-12;
  };
  world.reaction({.name = "root", .reactants = {a}, .products = {b}, .law = [](auto c) {
                    return 1e-4 * std::sqrt(c[0]);
                  }});
  world.change_grid(at_step(dice.below(2)).every(1 + dice.below(2)), a, {{}, 0.7 * world.size},
                    [fixed = world.substances[0].settings.fixed](double value, Vec3 at) {
                      return fixed && fixed(at) ? value : value / 2 + at.x;
                    });
  return model_of(world);
}

ModelPtr random_model(Dice& dice) {
  World world = random_space(dice);
  const int choice = dice.below(6);
  if (choice < 2) add_explicit_grid(world, dice);
  if (choice > 0) add_substance(world, random_mesh(world, dice), true, dice);
  if (choice > 3) {
    const SubstanceSettings mesh = random_mesh(world, dice);
    const Substance a = add_substance(world, mesh, false, dice), b = add_substance(world, mesh, false, dice);
    world.reaction({.name = "plain", .reactants = {a}, .products = {b, b}, .rate = 0.1});
    world.reaction({.name = "saturating", .reactants = {a, b}, .products = {a}, .law = [](auto c) {
                      return 0.2 * c[0] / (1 + c[0]) * c[1];
                    }});
  }
  if (dice.one_in(2)) {
    const Trigger trigger = at_step(dice.below(4));
    world.change_grid(trigger, Grid{0}, {{}, 0.7 * world.size},
                      [](double value, Vec3 at) { return value / 2 + at.x; });
  }
  return model_of(world);
}

/// Mostly one box for each node, and some nodes with none. Sometimes nodes have several.
Layout random_layout(const Domain& domain, Dice& dice) {
  Layout layout{BoxTree(domain.box())};
  for (int tries = dice.below(24); tries > 0; --tries) {
    const auto index =
        static_cast<BoxTree::Index>(dice.below(static_cast<int>(layout.tree.branches().size())));
    const BoxTree::Branch leaf = layout.tree[index];
    const int axis = dice.below(3);
    const double cut = dice.along(leaf.box.low[axis], std::min(leaf.box.high[axis], domain.size()[axis]));
    if (!leaf.leaf() || !(leaf.box.low[axis] < cut && cut < leaf.box.high[axis])) continue;
    const BoxTree::Index half = layout.tree.split(index, axis, cut) + dice.below(2);
    layout.tree.set(half, layout.nodes++);
    if (dice.one_in(6)) ++layout.nodes;
  }
  return layout;
}

/// The same tree, with each cut moved by up to `step`.
Layout nudged(const Layout& layout, double step, Dice& dice) {
  Layout next{BoxTree(layout.tree[BoxTree::root].box), layout.nodes};
  const std::function<void(BoxTree::Index, BoxTree::Index)> copy = [&](auto from, auto to) {
    const BoxTree::Branch& branch = layout.tree[from];
    if (branch.leaf()) return next.tree.set(to, branch.value);
    const double low = next.tree[to].box.low[branch.axis], high = next.tree[to].box.high[branch.axis];
    const double cut = branch.cut + step * (2 * dice.uniform() - 1);
    const BoxTree::Index lower =
        next.tree.split(to, branch.axis, low < cut && cut < high ? cut : (low + high) / 2);
    copy(branch.lower, lower);
    copy(branch.lower + 1, lower + 1);
  };
  copy(BoxTree::root, BoxTree::root);
  return next;
}

std::vector<AgentDeposit> random_deposits(const Model& model, uint64_t state, Dice& dice) {
  std::vector<AgentDeposit> deposits;
  const std::vector<SubstanceRule> rules = substance_rules(model.world);
  for (uint32_t grid = 0; grid < model.world.grids.size(); ++grid) {
    const SubstanceRule* rule = substance_of(rules, grid);
    if (rule != nullptr && (rule->handle.mean == grid || !rule->handle.advances_in(state))) continue;
    for (int left = dice.below(300); left > 0; --left) {
      const double size = std::ldexp(0.01, -dice.below(2) * dice.below(80));
      deposits.push_back({grid, dice.position(model.domain), size * dice.uniform(), size * dice.uniform()});
      if (rule != nullptr && state >= 3 && left % 40 == 0) deposits.back().uptake *= 1e10;  // a strong sink
    }
  }
  return deposits;
}

void expect_same_readings(const Model& model, const Nodes& nodes, const PlainGrids& plain, Dice& dice) {
  for (int left = 200; left > 0; --left) {
    const Vec3 at = dice.position(model.domain);
    for (uint32_t grid = 0; grid < model.world.grids.size(); ++grid) {
      if (model.world.grids[grid].name.ends_with("_mean")) {
        Vec3 before = at;
        before[dice.below(3)] += model.world.longest_move * dice.along(-1, 1);
        before = model.domain.place(before).value_or(at);
        ASSERT_EQ(nodes.at(at).concentration(grid, before), plain.grids[grid].concentration(before));
      } else {
        ASSERT_EQ(nodes.at(at).concentration(grid, at), plain.grids[grid].concentration(at));
        ASSERT_EQ(nodes.at(at).gradient(grid, at), plain.grids[grid].gradient(at));
      }
    }
  }
}

void compare_with_reference(uint64_t seed, ModelPtr (*make)(Dice&) = random_model) {
  Dice dice(seed);
  const ModelPtr model = make(dice);
  const auto new_nodes = [&] {
    const size_t threads = dice.one_in(4) ? 3 : 1;
    const SolverTuning tuning{size_t{1} << dice.below(8), static_cast<size_t>(2 + dice.below(6))};
    return std::make_unique<Nodes>(model, random_layout(model->domain, dice), threads, tuning, seed);
  };
  PlainGrids plain(*model);
  std::unique_ptr<Nodes> nodes = new_nodes();
  nodes->generate();
  for (uint64_t state = 0; state < 5 && !testing::Test::HasFailure(); ++state) {
    SCOPED_TRACE(testing::Message() << "state " << state);
    const std::vector<AgentDeposit> deposits = random_deposits(*model, state, dice);
    plain.step(state, deposits);
    const std::shared_ptr<const Values> old_values = nodes->solvers[0].values();
    const Layout old_layout = nodes->layout;
    const std::vector<Bytes> old_chunks = chunks_of(*old_values, old_layout.region(0));
    nodes->step(deposits, dice.one_in(3) ? random_layout(model->domain, dice)
                                         : nudged(nodes->layout, dice.one_in(2) ? 0.02 : 0.5, dice));
    ASSERT_EQ(nodes->digest(), plain.digest());
    ASSERT_TRUE(chunks_of(*old_values, old_layout.region(0)) == old_chunks)
        << "values changed under their reader";
    if (state == 2) {
      const std::vector<Bytes> saved = nodes->chunks();
      nodes = new_nodes();
      nodes->load(saved, state + 1);
    }
    expect_same_readings(*model, *nodes, plain, dice);
  }
}

TEST(DosedWorlds, HaveTheReferencesBits) {
  for (uint64_t seed = 0; seed < (std::getenv("HALO_LONG") != nullptr ? 150 : 6) && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    compare_with_reference(seed, dosed_model);
  }
}

class RandomWorlds : public testing::TestWithParam<uint64_t> {};

TEST_P(RandomWorlds, EqualTheReferenceUnderLayoutsThatChangeAtEveryStep) {
  const uint64_t worlds = std::getenv("HALO_LONG") != nullptr ? 1000 : 25;
  for (uint64_t seed = GetParam() * worlds; seed < (GetParam() + 1) * worlds && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    compare_with_reference(seed);
  }
}

INSTANTIATE_TEST_SUITE_P(Solver, RandomWorlds, testing::Range<uint64_t>(0, 4));

TEST(Solver, FaintRatesGiveTheReferencesBitsUnderLayoutsThatChangeAtEveryStep) {
  const uint64_t worlds = std::getenv("HALO_LONG") != nullptr ? 1000 : 25;
  for (uint64_t seed = 0; seed < worlds && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    compare_with_reference(seed, faint_model);
  }
}

TEST(Solver, GrowthGivesTheReferencesBitsUnderLayoutsThatChangeAtEveryStep) {
  const auto growing_model = [](Dice& dice) {
    World world = random_space(dice);
    SubstanceSettings mesh = random_mesh(world, dice);
    for (size_t axis = 0; axis < 3; ++axis) mesh.voxels[axis] = std::min(mesh.voxels[axis], 11);
    mesh.relative_diffusion = [](Vec3 at) { return 0.001 + 0.01 * at.x; };
    const Substance a = add_substance(world, mesh, false, dice);
    world.reaction({.name = "growth", .reactants = {a}, .products = {a, a}, .rate = 0.1});
    return model_of(world);
  };
  for (uint64_t seed = 0; seed < 8 && !HasFailure(); ++seed) compare_with_reference(seed, growing_model);
}

TEST(Solver, HoldsAndFewSubStepsGiveTheReferencesBitsUnderLayoutsThatChangeAtEveryStep) {
  const uint64_t worlds = std::getenv("HALO_LONG") != nullptr ? 1000 : 25;
  for (uint64_t seed = 0; seed < worlds && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    compare_with_reference(seed, held_model);
  }
}

World oxygen_world(Voxel voxels, int every = 1) {
  World world{.size = {20.0 * voxels[0], 20.0 * voxels[1], 20.0 * voxels[2]}};
  world.substance({.name = "oxygen",
                   .voxels = {voxels[0], voxels[1], voxels[2]},
                   .diffusion = 1e5,
                   .time_step = 0.1,
                   .every = every,
                   .sub_steps = 1,
                   .walls = GridWall::fixed,
                   .wall_value = 38,
                   .initial = [](Vec3) { return 38.0; }});
  return world;
}

TEST(Solver, GridsLargeEnoughForStripsAndThreadsEqualTheReference) {
  const ModelPtr model = model_of(oxygen_world({261, 53, 19}));
  const std::vector<AgentDeposit> deposits{{0, {100, 500, 200}, 0, 1e7}, {0, {2600, 530, 190}, 1e8, 0}};
  PlainGrids plain(*model);
  plain.step(0, deposits);
  for (const auto& [cuts, threads] : {std::pair(0, 1), std::pair(0, 7), std::pair(1, 4)}) {
    Nodes nodes(model, halved(model->domain, cuts), threads);
    nodes.generate();
    nodes.step(deposits);
    EXPECT_EQ(nodes.digest(), plain.digest());
  }
}

TEST(Solver, ThreadsThatFollowEachOtherThroughAnExplicitGridGiveTheReferencesBits) {
  // Cut into wide strips, into strips narrower than a pass is deep, into columns, and not at all.
  for (const Voxel voxels : {Voxel{261, 53, 19}, Voxel{40, 30, 60}, Voxel{500, 70, 3}, Voxel{30, 2000, 1}}) {
    for (const auto& [walls, sub_steps] :
         {std::pair(Wall::closed, 75), std::pair(Wall::closed, 13), std::pair(Wall::periodic, 19)}) {
      World world{.size = {1.0 * voxels[0], 1.0 * voxels[1], voxels[2] == 1 ? 0.0 : voxels[2]}};
      world.walls = walls;
      world.grid({.name = "heat",
                  .voxels = {voxels[0], voxels[1], voxels[2]},
                  .diffusion = 0.1 * sub_steps,
                  .sub_steps = sub_steps,
                  .initial = [](Vec3 at) { return std::fmod(7 * at.x + 3 * at.y + at.z, 11); }});
      const ModelPtr model = model_of(world);
      PlainGrids plain(*model);
      plain.step(0, {});
      for (const auto& [cuts, threads] : {std::pair(0, 1), std::pair(0, 7), std::pair(1, 4)}) {
        Nodes nodes(model, halved(model->domain, cuts), threads);
        nodes.generate();
        nodes.step({});
        EXPECT_EQ(nodes.digest(), plain.digest())
            << voxels[0] << " wide, " << sub_steps << " sub-steps, " << threads << " threads";
      }
    }
  }
}

TEST(Solver, ACycleTakesFourRoundsOnEightNodesAndNoneOnOne) {
  World world = oxygen_world({48, 48, 48});
  // Only a steady substance can be done in one cycle. These are the same equations.
  SubstanceSettings& settings = world.substances[0].settings;
  settings.steady = true;
  settings.decay = 10;
  settings.source = [](Vec3) { return 380; };
  const ModelPtr model = model_of(world);
  for (const auto& [cuts, depth] : {std::pair(0, 0U), std::pair(3, 4U), std::pair(6, 6U)}) {
    Nodes nodes(model, halved(model->domain, cuts));
    nodes.generate();
    nodes.step({{0, {470, 470, 470}, 0, 1000}});
    EXPECT_EQ(nodes.traffic.depth, depth) << nodes.layout.nodes << " nodes";
  }
}

TEST(Solver, ASubstanceWithAStoreTakesNineCycles) {
  const ModelPtr model = model_of(oxygen_world({48, 48, 48}));
  Nodes eight(model, halved(model->domain, 3));
  eight.generate();
  eight.step({{0, {470, 470, 470}, 0, 1000}});
  EXPECT_EQ(eight.traffic.depth, 1 + 3 * 9);
}

TEST(Solver, RestsBetweenAdvancesUnlessATileMoves) {
  const ModelPtr model = model_of(oxygen_world({16, 16, 16}, 10));
  const auto cut_at = [&](double x) {
    Layout layout{BoxTree(model->domain.box()), 2};
    layout.tree.set(layout.tree.split(BoxTree::root, 0, x), 1);
    return layout;
  };
  Nodes nodes(model, cut_at(160));
  const Solver& solver = nodes.solvers[0];
  EXPECT_TRUE(solver.acts_in({20}, cut_at(160), cut_at(160)));
  EXPECT_FALSE(solver.acts_in({21}, cut_at(160), cut_at(160)));
  EXPECT_FALSE(solver.acts_in({21}, cut_at(160), cut_at(185)));
  EXPECT_TRUE(solver.acts_in({21}, cut_at(160), cut_at(205)));
}

TEST(Solver, OnlyNodesWhoseTilesMoveAreSentVoxels) {
  const ModelPtr model = model_of(oxygen_world({64, 8, 8}, 10));
  const auto slabs = [&](double first_cut) {
    Layout layout{BoxTree(model->domain.box()), 1};
    BoxTree::Index rest = BoxTree::root;
    for (const double cut : {first_cut, 640.0, 960.0})
      layout.tree.set(rest = layout.tree.split(rest, 0, cut) + 1, layout.nodes++);
    return layout;
  };
  Nodes nodes(model, slabs(320));
  nodes.generate();
  nodes.step();
  nodes.step({}, slabs(400));
  EXPECT_EQ(nodes.traffic.messages, 3);  // the first two to each other, and the third to the second
}

/// A periodic world with one metered substance.
ModelPtr metered_model(Vec3 size, Voxel voxels, double longest_move) {
  World world{.size = size, .longest_move = longest_move};
  world.walls = Wall::periodic;
  world.substance({.name = "glucose",
                   .voxels = {voxels[0], voxels[1], voxels[2]},
                   .diffusion = 1,
                   .sub_steps = 2,
                   .walls = GridWall::periodic,
                   .initial = [](Vec3 at) { return 1 + at.x * at.y + at.z; },
                   .metered = true});
  return model_of(world);
}

TEST(Solver, LongMovesAddAtMostTheWholeGridOfMeansToANode) {
  // A channel, a cube, and voxels that are thin on one axis.
  for (const auto& [size, voxels, longest_move] : {std::tuple(Vec3{96, 8, 8}, Voxel{96, 8, 8}, 30.0),
                                                   std::tuple(Vec3{32, 32, 32}, Voxel{32, 32, 32}, 40.0),
                                                   std::tuple(Vec3{3, 5, 4}, Voxel{3, 3, 100}, 1.5)}) {
    const ModelPtr near = metered_model(size, voxels, 0), far = metered_model(size, voxels, longest_move);
    PlainGrids plain(*far);
    plain.step(0, {});
    for (const int cuts : {0, 1, 3}) {
      SCOPED_TRACE(testing::Message() << voxels[0] << " wide, " << cuts << " cuts");
      Nodes still(near, halved(near->domain, cuts)), nodes(far, halved(far->domain, cuts));
      for (Nodes* each : {&still, &nodes}) {
        each->generate();
        each->step();
      }
      EXPECT_EQ(nodes.digest(), plain.digest());
      Dice dice(cuts);
      expect_same_readings(*far, nodes, plain, dice);
      // The means of this state and of the last, with the usual margin.
      const Mesh mesh(grid_rule(far->world, 0), voxels);
      const uint64_t whole = VoxelArray(mesh, grown({{}, voxels}, ImplicitGrid::margin)).memory_bytes();
      EXPECT_LE(nodes.solvers[0].memory_bytes(), still.solvers[0].memory_bytes() + 2 * whole);
    }
  }
}

TEST(Solver, LeavesGridsWithOneSubStepAlone) {
  World world{.size = {8, 8, 8}};
  world.grid({.name = "slow", .voxels = 8, .sub_steps = 1});
  const ModelPtr model = model_of(world);
  const Nodes nodes(model, halved(model->domain, 1));
  EXPECT_FALSE(nodes.solvers[0].has_grids());
  EXPECT_FALSE(nodes.solvers[0].acts_in({0}, nodes.layout, halved(model->domain, 2)));
  EXPECT_EQ(nodes.solvers[0].memory_bytes(), 0);
}

TEST(Solver, RefusesAnyMessageThatIsShortOrLongOrOfAnotherStep) {
  const ModelPtr model = model_of(oxygen_world({16, 16, 16}));
  const std::vector<AgentDeposit> deposits{{0, {159, 159, 159}, 0, 1000}};
  const std::vector<std::function<void(Bytes&)>> damages{[](Bytes& bytes) { bytes.resize(bytes.size() - 1); },
                                                         [](Bytes& bytes) { bytes.push_back({}); },
                                                         [](Bytes& bytes) { bytes[0] ^= std::byte{1}; }};
  Nodes sound(model, halved(model->domain, 2));
  sound.generate();
  sound.step(deposits);
  for (const auto& damage : damages) {
    for (size_t victim = 0; victim < sound.traffic.messages; ++victim) {
      Nodes nodes(model, halved(model->domain, 2));
      nodes.generate();
      nodes.tamper = [&, seen = size_t{0}](Bytes& bytes) mutable {
        if (seen++ == victim) damage(bytes);
      };
      EXPECT_THROW(nodes.step(deposits), Corrupt) << "message " << victim;
    }
  }
}

}  // namespace
}  // namespace halo
