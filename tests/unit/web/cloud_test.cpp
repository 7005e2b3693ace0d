// From chunks to what the page is sent.
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "support/sample_state.hpp"
#include "web/cloud_cache.hpp"
#include "web/cloud_sampler.hpp"
#include "web/cloud_view.hpp"

namespace halo::web {
namespace {

using nlohmann::json;

/// Thins each chunk first, as its replica would.
PointCloud cloud_of(const ModelPtr& model, const std::vector<Bytes>& chunks, uint64_t most_points) {
  CloudSampler sampler(model, most_points);
  for (const Bytes& chunk : chunks) {
    if (chunk.empty()) continue;
    const Bytes thinned = thin(model->world, unpack(model->world, chunk), sampler.thinning());
    if (!thinned.empty()) sampler.add(unpack(model->world, thinned));
  }
  return std::move(sampler).finish();
}

json picture(const PointCloud& cloud, const CloudView& view = {}) {
  return json::parse(to_json(cloud, view));
}

TEST(Cloud, IsTheSameForAnyShapeAndOrderOfChunks) {
  const ModelPtr model = sample::model();
  const Box all = model->domain.box();
  const Bytes whole = sample::chunk(model->world, all, 5000, 1);
  std::vector<Bytes> slabs;
  for (size_t index = 0; index < 50; ++index)
    slabs.push_back(clip(model->world, unpack(model->world, whole), sample::slab(all, index * 7 % 50, 50)));
  const PointCloud of_one = cloud_of(model, {whole}, 400), of_slabs = cloud_of(model, slabs, 400);
  for (const char* cut : {"", "x", "y", "z"}) {
    const CloudView view{.cut = cut, .colour = "size", .grid = "cue"};
    const json expected = picture(of_one, view);
    EXPECT_EQ(expected["x"].size(), 400);
    EXPECT_EQ(std::ranges::count_if(expected["slice"]["values"], &json::is_null), 0);
    EXPECT_EQ(picture(of_slabs, view), expected);
  }
}

TEST(Cloud, ShowsKindsInProportionAndAllOfARareOneAlone) {
  const ModelPtr model = sample::model();
  const Bytes bytes = sample::chunk(model->world, model->domain.box(), 10'000, 1);
  ChunkView chunk = unpack(model->world, bytes);
  chunk.kinds[1].count = 500;
  const PointCloud cloud = cloud_of(model, {pack(model->world, chunk)}, 1050);
  const json both = picture(cloud);
  EXPECT_NEAR(both["share"].get<double>(), 0.1, 0.01);
  EXPECT_NEAR(static_cast<double>(std::ranges::count(both["values"].get<std::vector<int>>(), 1)), 50, 20);
  const json rare = picture(cloud, {.hidden_kinds = {"Cell"}});
  EXPECT_EQ(rare["values"], json(std::vector(500, 1)));
  EXPECT_EQ(rare["share"], 1);
  EXPECT_TRUE(picture(cloud, {.hidden_kinds = {"Cell", "Dust"}})["x"].empty());
}

struct Soma {
  float radius = 2;
  uint32_t number = 0;
  HALO_PRIVATE(radius, number)
};

struct Segment {
  Id neuron, parent;
  float diameter = 0.5;
  HALO_PRIVATE(neuron, parent, diameter)
};

/// Neuron n stands at x = n, and is a chain of `length` segments that goes up and through the periodic wall.
PointCloud forest(uint32_t neurons, uint32_t length, double width, uint64_t most_points) {
  World world;
  world.size = {width, 1, length + 1.0};
  world.walls = Wall::periodic;
  world.kinds = {detail::schema_of<Soma>("Soma"), detail::schema_of<Segment>("Segment")};
  const auto model = std::make_shared<const Model>(Model{.world = world, .domain = Domain(world)});
  AgentRows somata, segments;
  for (uint32_t n = 0; n < neurons; ++n) {
    somata.add({n + 1, 0}, {1.0 * n, 0, 1}, sample::bytes_in(Soma{.number = n}));
    for (uint32_t k = 1; k <= length; ++k) {
      const Vec3 position{1.0 * n, 0, (k + 1) % (length + 1) * 1.0};
      segments.add({n + 1, k}, position, sample::bytes_in(Segment{{n + 1, 0}, {n + 1, k - 1}}));
    }
  }
  return cloud_of(model, {pack(world, {model->domain.box(), {somata.columns(), segments.columns()}})},
                  most_points);
}

TEST(Cloud, HasWholeNeuronsThatTakeTheirSomasFields) {
  const json shown = picture(forest(200, 19, 200, 410), {.colour = "number"});
  EXPECT_EQ(shown["x"].size(), 400);
  EXPECT_EQ(std::set(shown["x"].begin(), shown["x"].end()).size(), 20);
  EXPECT_EQ(shown["values"], shown["x"]);
  for (size_t point = 0; point < shown["x"].size(); ++point) {
    const double z = shown["z"][point];
    EXPECT_EQ(shown["diameters"][point], z == 1 ? 4 : 0.5);
    const int64_t parent = shown["parents"][point];
    ASSERT_EQ(parent < 0, z <= 1);
    if (parent < 0) continue;
    EXPECT_EQ(shown["x"][parent], shown["x"][point]);
    EXPECT_EQ(shown["z"][parent], z - 1);
  }
}

TEST(Cloud, HasPartOfANeuronThatIsLargerThanThePicture) {
  EXPECT_EQ(picture(forest(1, 900, 10, 100))["x"].size(), 100);
}

TEST(Cloud, HasSingleAgentsOfManyNeuronsWhereLinesWouldBeTooSmallToSee) {
  const json shown = picture(forest(200, 19, 5000, 410));
  EXPECT_GT(std::set(shown["x"].begin(), shown["x"].end()).size(), 150);
}

TEST(Cloud, ReadingsTakeAFiftiethOfTheTimeUnlessTheyOnlyWaited) {
  EXPECT_EQ(pause_seconds(3, 2'000'000'000), 150);
  EXPECT_EQ(pause_seconds(16, 10'000'000), 5);
  EXPECT_EQ(pause_seconds(0, 0), 2);
}

}  // namespace
}  // namespace halo::web
