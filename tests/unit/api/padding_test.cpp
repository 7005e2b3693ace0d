#include <gtest/gtest.h>

#include "model/load.hpp"
#include "reference/reference.hpp"

namespace halo {
namespace {

/// How many bytes of the record are in no field, and are not zero.
size_t rubbish_in(const std::byte* record, const Schema& schema) {
  std::vector<std::byte> rest(record, record + schema.bytes);
  for (const detail::Field& field : schema.fields) std::fill_n(&rest[field.offset], field.bytes, std::byte{});
  return rest.size() - std::ranges::count(rest, std::byte{});
}

/// The reference keeps records as the plug-in gives them, and so does a node.
TEST(Padding, IsZeroInFoundersChildrenAssignedAgentsAndLetters) {
  const ModelPtr model = load_model(HALO_BUILD_DIR "/lib/halo/test_models/untidy.so", {});
  const World& world = model->world;
  Reference reference(model, 1);
  reference.generate();
  for (int step = 0; step < 3; ++step, reference.step()) {
    const ParcelView state = reference.state();
    size_t in_agents = 0, in_letters = 0;
    for (size_t kind = 0; kind < world.kinds.size(); ++kind) {
      const Schema& schema = world.kinds[kind];
      ASSERT_NE(state.kinds[kind].count, 0);
      for (size_t agent = 0; agent < state.kinds[kind].count; ++agent)
        in_agents += rubbish_in(state.kinds[kind].records + agent * schema.bytes, schema);
    }
    ASSERT_EQ(state.letters.empty(), step == 0);
    for (size_t at = 0; at < state.letters.size(); at += world.letter_bytes())
      in_letters += rubbish_in(&state.letters[at + sizeof(Letter)], world.messages[0]);
    EXPECT_EQ(in_agents, 0) << "in state " << step;
    EXPECT_EQ(in_letters, 0) << "in state " << step;
    EXPECT_EQ(state.kinds[0].records[4], std::byte{0x41}) << "a field must be kept";
  }
}

}  // namespace
}  // namespace halo
