#include "model/description.hpp"

#include <gmock/gmock.h>

#include <functional>

#include "model/files.hpp"
#include "model/load.hpp"
#include "model/schema.hpp"

namespace halo {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

Bytes plugin_named(const std::string& name) { return read_file(HALO_BUILD_DIR "/lib/halo/" + name + ".so"); }

TEST(Description, ASchemaIsReadAsItWasWritten) {
  for (const char* name : {"models/cortex", "models/spheroid", "models/monolayer", "test_models/medley",
                           "test_models/culture", "test_models/leapers"}) {
    const ModelPtr loaded = load_model(plugin_named(name), {});
    stored::Schema schema = schema_of(*loaded);
    EXPECT_EQ(schema.parameters_size(), loaded->parameters.size());
    schema.clear_parameters();
    const ModelPtr read = model_to_read(schema);
    EXPECT_EQ(schema_of(*read).DebugString(), schema.DebugString()) << name;
    EXPECT_EQ(read->world.agent_message_bytes(), loaded->world.agent_message_bytes());
    EXPECT_EQ(read->domain.box(), loaded->domain.box());
    EXPECT_EQ(read->domain.longest_move(), loaded->domain.longest_move());
  }
}

TEST(Description, ASchemaThatPointsOutsideItselfIsRefused) {
  const stored::Schema sound = schema_of(*load_model(plugin_named("models/cortex"), {}));
  const std::vector<std::function<void(stored::Schema&)>> damages = {
      [](auto& schema) { schema.mutable_kinds(0)->mutable_fields(0)->set_offset(UINT32_MAX); },
      [](auto& schema) { schema.mutable_kinds(0)->mutable_fields(0)->set_count(1000); },
      [](auto& schema) {
        schema.mutable_kinds(0)->mutable_fields(0)->set_scalar(stored::Struct::Scalar{12});
      },
      [](auto& schema) { schema.mutable_grids(0)->set_voxels(0, 0); },
      [](auto& schema) { schema.add_substances()->set_grid(1000); },
      [](auto& schema) { schema.add_readings()->set_observable(1000); },
      [](auto& schema) { schema.clear_walls(); }};
  for (const auto& damage : damages) {
    stored::Schema schema = sound;
    damage(schema);
    EXPECT_THROW(model_to_read(schema), Corrupt);
  }
}

TEST(Description, ItFollowsThePluginAndIsReplacedAsAWhole) {
  const Bytes plugin = plugin_named("models/spheres");
  EXPECT_FALSE(description_in(plugin));
  stored::Description description;
  description.mutable_source()->set_shipped("first");
  const Bytes first = with_description(plugin, description);
  description.mutable_source()->set_shipped("second");
  Bytes second = with_description(first, description);
  EXPECT_EQ(description_in(second)->source().shipped(), "second");
  EXPECT_TRUE(std::ranges::equal(plugin_in(second), plugin));

  store(&second[second.size() - 16], uint64_t{second.size()});
  EXPECT_THROW(description_in(second), Corrupt);
}

TEST(Description, APluginOfAnotherReleaseIsNeverLoaded) {
  const Bytes plugin = plugin_named("models/spheres");
  stored::Description own;
  *own.mutable_release() = this_release();
  EXPECT_NO_THROW(load_model(with_description(plugin, own), {}));
  std::vector others(3, own);
  others[0].mutable_release()->set_version("0.1.0");
  others[1].mutable_release()->set_abi(own.release().abi() + 1);
  others[2].mutable_release()->set_results(results_version + 1);
  for (const stored::Description& other : others) {
    EXPECT_THAT([&] { load_model(with_description(plugin, other), {}); },
                ThrowsMessage<BadInput>(HasSubstr("build it again")));
  }
}

}  // namespace
}  // namespace halo
