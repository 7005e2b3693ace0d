#include "cluster/coordinator/epochs/deaths.hpp"

#include <gmock/gmock.h>

#include "cluster/metadata.hpp"

namespace halo {
namespace {

using testing::HasSubstr;
using testing::Optional;

class Deaths : public testing::Test {
 protected:
  Deaths() { run.set_id(1); }

  static Death death_of(Death::Cause cause, uint64_t epoch, const std::string& place) {
    Death death;
    death.set_run(1);
    death.set_epoch(epoch);
    death.set_step(7);
    death.set_cause(cause);
    death.add_places(place);
    return death;
  }

  std::optional<std::string> report(Death::Cause cause, uint64_t epoch, const std::string& place = "there") {
    const Death death = death_of(cause, epoch, place);
    return is_news(run, death) ? add_death(run, death) : std::nullopt;
  }

  RunMetadata run;
};

TEST_F(Deaths, KillsInDifferentAgentsNeverFailARun) {
  for (uint64_t epoch = 1; epoch < 100; ++epoch)
    EXPECT_FALSE(report(Death::KILLED, epoch, std::to_string(epoch)));
  EXPECT_LE(run.deaths_size(), 12);
  EXPECT_FALSE(is_news(run, death_of(Death::KILLED, 1, "1")));
}

TEST_F(Deaths, TheThirdKillInOneAgentDoes) {
  for (const uint64_t epoch : {1, 1, 2, 2}) EXPECT_FALSE(report(Death::KILLED, epoch));
  EXPECT_THAT(report(Death::KILLED, 3), Optional(HasSubstr("there")));
}

TEST_F(Deaths, SoDoesTheThirdForMemoryInAnyAgent) {
  EXPECT_FALSE(report(Death::OUT_OF_MEMORY, 1, "a"));
  EXPECT_FALSE(report(Death::OUT_OF_MEMORY, 2, "b"));
  EXPECT_THAT(report(Death::OUT_OF_MEMORY, 3, "c"), Optional(HasSubstr("leak")));
}

TEST_F(Deaths, ACrashIsForgottenOnlyWhenItsStepIsSaved) {
  EXPECT_FALSE(report(Death::CRASHED, 1));
  excuse_deaths(run, 1, 7);
  EXPECT_FALSE(report(Death::CRASHED, 1)) << "its node goes on repeating it";
  EXPECT_FALSE(report(Death::CRASHED, 2));
  excuse_deaths(run, 2, 6);
  EXPECT_TRUE(report(Death::CRASHED, 3));
}

TEST(Texts, AreCutAndMadeValidForTheMetadata) {
  std::string text = "x";
  while (text.size() < 100'000) text += "é";
  RunMetadata run;
  run.set_reason(fit_for_metadata(text));
  EXPECT_LT(run.reason().size(), 1100);
  EXPECT_TRUE(run.ParseFromString(run.SerializeAsString()));
  EXPECT_EQ(fit_for_metadata("déjà \"vu\"\n"), "déjà \"vu\"\n");
}

}  // namespace
}  // namespace halo
