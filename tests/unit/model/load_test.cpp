#include "model/load.hpp"

#include <gmock/gmock.h>

#include <fstream>
#include <halo/detail/plugin.hpp>

#include "model/files.hpp"

namespace halo {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

const std::filesystem::path spheres = HALO_BUILD_DIR "/lib/halo/models/spheres.so";

TEST(Load, InstancesKeepTheirOwnSettings) {
  const ModelPtr small = load_model(spheres, {{"side", "12"}});
  const ModelPtr large = load_model(read_file(spheres), {{"side", "24"}, {"precision", "double"}});
  const ModelPtr again = load_model(spheres, {{"side", "12"}});
  EXPECT_EQ(small->world.size.x, 12);
  EXPECT_EQ(again->world.size.x, 12);
  EXPECT_EQ(large->world.size.x, 24);
  EXPECT_NE(small->domain.resolution(), 0);
  EXPECT_EQ(large->domain.resolution(), 0);
}

TEST(Load, TheShippedRulesOnLanesAreProvedFitForThem) {
  if (detail::widest_simd() == Simd::scalar) GTEST_SKIP() << "this processor runs every rule singly";
  for (const std::string name : {"cortex", "network", "spheres", "clustering"}) {
    const ModelPtr model = load_model(HALO_BUILD_DIR "/lib/halo/models/" + name + ".so", {});
    size_t on_lanes = 0;
    for (uint32_t kind = 0; kind < model->world.kinds.size(); ++kind)
      on_lanes += model->rules->rule_on_lanes(kind) != nullptr ? 1 : 0;
    EXPECT_EQ(on_lanes, name == "cortex" ? 2 : 1) << name;
  }
}

TEST(Load, EachModelHasFreshGlobals) {
  const std::filesystem::path hoarder = HALO_BUILD_DIR "/lib/halo/test_models/hoarder.so";
  std::vector<ModelPtr> kept;
  for (int load = 0; load < 24; ++load) {
    const ModelPtr model = load % 2 == 0 ? load_model(hoarder, {}) : load_model(read_file(hoarder), {});
    ASSERT_EQ(model->world.size, (Vec3{1, 1, 1})) << "load " << load;
    if (load % 3 == 0) kept.push_back(model);
  }
}

TEST(Load, ModelsThatAreGoneKeepNoDescriptorsAndFewMappings) {
  const auto descriptors = [] {
    return std::distance(std::filesystem::directory_iterator("/proc/self/fd"), {});
  };
  const auto mappings = [] {
    size_t count = 0;
    std::ifstream maps("/proc/self/maps");
    for (std::string line; std::getline(maps, line);)
      count += line.find("halo-model") != std::string::npos ? 1 : 0;
    return count;
  };
  const Bytes plugin = read_file(spheres);
  const auto sweep = [&](int first, int last) {
    for (int side = first; side < last; ++side) {
      load_model(plugin, {{"side", std::to_string(6 * side)}});
      EXPECT_THROW(load_model(plugin, {{"side", std::to_string(-side)}}), BadInput);
      EXPECT_THROW(load_model(view_of("not a library"), {}), BadInput);
    }
  };
  sweep(10, 20);
  const std::pair before(descriptors(), mappings());
  sweep(20, 40);
  EXPECT_EQ(std::pair(descriptors(), mappings()), before);
}

TEST(Load, APluginThatReadsTheEnvironmentIsRefused) {
  EXPECT_NO_THROW(load_model(read_file(HALO_BUILD_DIR "/lib/halo/test_models/runaway.so"), {}));  // is exempt
  const std::string plugin = string_of(read_file(HALO_BUILD_DIR "/lib/halo/test_models/environmental.so"));
  EXPECT_THAT([&] { load_model(view_of(plugin), {}); }, ThrowsMessage<BadInput>(HasSubstr("uses getenv")));
}

TEST(Load, AKindIsUnseenIfNoRuleOrTermCanLookAtIt) {
  EXPECT_THAT(load_model(HALO_BUILD_DIR "/lib/halo/models/cortex.so", {})->unseen_kinds,
              testing::ElementsAre(2));
  EXPECT_THAT(load_model(spheres, {})->unseen_kinds, testing::IsEmpty());
}

TEST(Load, NamesTheKeyOfABadSetting) {
  const auto refuses = [](const Settings& settings, const char* words) {
    EXPECT_THAT([&] { load_model(spheres, settings); }, ThrowsMessage<BadInput>(HasSubstr(words)));
  };
  refuses({{"sied", "12"}}, "'sied'; did you mean 'side'?");
  refuses({{"side", "12.5"}}, "'side' must be a whole number");
  refuses({{"side", "0"}}, "'side' must be a whole number from 6");
  refuses({{"noise", "nan"}}, "'noise' must be a number");
  refuses({{"noise", "0.1x"}}, "not '0.1x'");
  refuses({{"precision", "half"}}, "one of compact, double");
}

/// A change strands every plug-in that users have built, so it needs a line in the changelog.
TEST(Load, TheAbiChangesOnlyOnPurpose) { EXPECT_EQ(detail::abi_stamp, 0x6c6a6f2dU); }

TEST(Load, RefusesWhatIsNoPlugin) {
  EXPECT_THROW(load_model(view_of("not a library"), {}), BadInput);
  EXPECT_THROW(load_model(spheres / "missing", {}), BadInput);
}

}  // namespace
}  // namespace halo
