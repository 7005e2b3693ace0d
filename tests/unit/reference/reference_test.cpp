#include "reference/reference.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "support/medley_cases.hpp"

namespace halo {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::ThrowsMessage;

Bytes written(const Observations& observations) {
  Bytes bytes;
  observations.write(bytes);
  return bytes;
}

class EveryMedley : public testing::TestWithParam<medley::Case> {};

TEST_P(EveryMedley, CellListAgreesWithAllPairs) {
  const ModelPtr model = GetParam().load();
  Reference cells(model, 1), all_pairs(model, 1, PlainSearch::all_pairs);
  cells.generate();
  all_pairs.generate();
  for (int step = 1; step <= GetParam().steps; ++step) {
    const uint64_t before = cells.ledger().agents;
    cells.step();
    all_pairs.step();
    ASSERT_EQ(cells.digest(), all_pairs.digest()) << "step " << step;
    ASSERT_EQ(written(cells.observations()), written(all_pairs.observations()));
    ASSERT_EQ(cells.ledger().agents, before + cells.ledger().births - cells.ledger().deaths);
  }
  EXPECT_EQ(cells.ledger().agents == 0, GetParam().name == "no_agents");
}

TEST_P(EveryMedley, CarriesOnFromChunksInAnotherOrder) {
  const ModelPtr model = GetParam().load();
  Reference first(model, 2), second(model, 2);
  first.generate();
  first.step();
  Box lower = model->domain.box(), upper = lower;
  lower.high.y = upper.low.y = 0.4 * lower.high.y;
  for (const Box& half : {upper, lower}) {
    const Bytes chunk = clip(model->world, first.state(), half);
    if (!chunk.empty()) second.load(unpack(model->world, chunk), 1);
  }
  first.step();
  second.step();
  EXPECT_EQ(first.digest(), second.digest());
}

INSTANTIATE_TEST_SUITE_P(Reference, EveryMedley, testing::ValuesIn(medley::cases()),
                         testing::PrintToStringParamName());

TEST(Reference, TheMedleyHasBirthsDeathsAndAgentMessagesToTheDead) {
  Reference reference(medley::Case{}.load(), 1);
  reference.generate();
  for (int step = 0; step < 5; ++step) reference.step();
  const Reference::Ledger& ledger = reference.ledger();
  EXPECT_GT(ledger.births, 10);
  EXPECT_GT(ledger.deaths, 10);
  EXPECT_GT(ledger.agent_messages_dropped, 10);
  EXPECT_GT(ledger.agent_messages_sent, 5 * ledger.agent_messages_dropped);
}

// Changes only if the meaning of a step does, and must be the same with every compiler and processor.
TEST(Reference, GivesThePinnedDigest) {
  Reference reference(medley::Case{}.load(), 1);
  reference.generate();
  for (int step = 0; step < 20; ++step) reference.step();
  EXPECT_EQ(reference.digest().hex(), "55f5f3752eeea89333cbf4d4e53d5812");
}

void run_faulty(const std::string& fault) {
  Reference reference(load_model(HALO_BUILD_DIR "/lib/halo/test_models/faulty.so", {{"fault", fault}}), 1);
  reference.generate();
  for (int step = 0; step < 10; ++step) reference.step();
}

TEST(Reference, NamesTheAgentAndStepOfAMistake) {
  const auto fails_with = [](const std::string& text) {
    return ThrowsMessage<ModelFailure>(
        AllOf(HasSubstr("step 5: agent "), HasSubstr("(Walker)"), HasSubstr(text)));
  };
  EXPECT_NO_THROW(run_faulty("none"));
  EXPECT_THAT([] { run_faulty("throw"); }, fails_with("the walker tripped"));
  EXPECT_THAT([] { run_faulty("nan"); }, fails_with("NaN"));
  EXPECT_THAT([] { run_faulty("too_far"); }, fails_with("longest_move"));
  EXPECT_THAT([] { run_faulty("far_birth"); }, fails_with("longest_move"));
  EXPECT_THAT([] { run_faulty("bad_deposit"); }, fails_with("take_up"));
  EXPECT_THAT([] { run_faulty("populate"); }, ThrowsMessage<ModelFailure>(HasSubstr("no room")));
}

}  // namespace
}  // namespace halo
