#include <gtest/gtest.h>

#include "halo/detail/padding.hpp"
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
TEST(Padding, IsZeroInFoundersChildrenAssignedAgentsAndAgentMessages) {
  const ModelPtr model = load_model(HALO_BUILD_DIR "/lib/halo/test_models/untidy.so", {});
  const World& world = model->world;
  Reference reference(model, 1);
  reference.generate();
  for (int step = 0; step < 3; ++step, reference.step()) {
    const ChunkView state = reference.state();
    size_t in_agents = 0, in_agent_messages = 0;
    for (size_t kind = 0; kind < world.kinds.size(); ++kind) {
      const Schema& schema = world.kinds[kind];
      ASSERT_NE(state.kinds[kind].count, 0);
      for (size_t agent = 0; agent < state.kinds[kind].count; ++agent)
        in_agents += rubbish_in(state.kinds[kind].records + agent * schema.bytes, schema);
    }
    ASSERT_EQ(state.agent_messages.empty(), step == 0);
    for (size_t at = 0; at < state.agent_messages.size(); at += world.agent_message_bytes())
      in_agent_messages += rubbish_in(&state.agent_messages[at + sizeof(AgentMessage)], world.messages[0]);
    EXPECT_EQ(in_agents, 0) << "in state " << step;
    EXPECT_EQ(in_agent_messages, 0) << "in state " << step;
    EXPECT_EQ(state.kinds[0].records[4], std::byte{0x41}) << "a field must be kept";
  }
}

struct Blank {
  HALO_PRIVATE()
};

struct Ragged {
  double wide = 0;
  uint8_t narrow = 0;
  HALO_PRIVATE(narrow, wide)
};

struct Nested {
  bool first = false;
  std::array<std::array<Ragged, 3>, 500> many{};
  Blank blank;
  std::array<Blank, 2> blanks;
  alignas(8) uint16_t aligned = 0;
  std::array<float, 100'000> plain{};
  Ragged last;
  HALO_PRIVATE(last, plain, first, blanks, many, aligned, blank)
};

/// `tucked` lies in the padding of `part`.
struct Overlapping {
  [[no_unique_address]] Blank blank;
  [[no_unique_address]] Ragged part;
  uint16_t tucked = 0;
  HALO_PRIVATE(tucked, part, blank)
};
static_assert(sizeof(Overlapping) == sizeof(Ragged));

template <class Record>
void expect_zeros_in_the_padding_alone() {
  std::vector<std::byte> record(sizeof(Record), std::byte{255}), expected(sizeof(Record));
  for (const detail::Field& field : detail::schema_of<Record>("").fields)
    std::fill_n(&expected[field.offset], field.bytes, std::byte{255});
  detail::zero_padding<Record>(record.data());
  EXPECT_EQ(record, expected);
}

TEST(Padding, IsZeroedAndNoFieldIsWhateverTheLayout) {
  expect_zeros_in_the_padding_alone<Blank>();
  expect_zeros_in_the_padding_alone<Ragged>();
  expect_zeros_in_the_padding_alone<Nested>();
  expect_zeros_in_the_padding_alone<Overlapping>();
}

}  // namespace
}  // namespace halo
