// Transcripts of the pure parts that decide whom a run does without.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "cluster/coordinator/suspects/blame.hpp"
#include "cluster/coordinator/suspects/slow_nodes.hpp"

namespace halo {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;
using wire::FaultReport;

bool any_node(const std::string& /*name*/) { return true; }
bool no_node(const std::string& /*name*/) { return false; }

TEST(SuspectTable, TheTermDoublesOnlyOnceItHasBeenServed) {
  SuspectTable table;
  const Suspect a{Suspect::node, "a"};
  EXPECT_FALSE(table.accuse(a, 0s));
  EXPECT_EQ(table.accuse(a, 1h), 20s) << "no step was saved in that hour";
  table.note_use(a, 1h + 1s);  // it was needed
  EXPECT_EQ(table.accuse(a, 1h + 2s), 20s);

  table.restart_term(a, 2h);
  EXPECT_TRUE(table.term_of(a, 2h + 19s)) << "the term runs from when it has joined";
  table.note_use(a, 2h + 20s);
  table.note_save(2h + 30s, any_node);
  EXPECT_EQ(table.accuse(a, 2h + 40s), 40s);

  table.restart_term(a, 3h);
  table.note_use(a, 3h + 40s);
  table.note_save(4h, no_node);
  EXPECT_TRUE(table.remembers(a));
  table.note_save(4h, any_node);
  EXPECT_FALSE(table.accuse(a, 4h));
}

TEST(SuspectTable, AnHeirKeepsTheFailuresOnlyIfItAddsToThem) {
  SuspectTable table;
  table.accuse({Suspect::node, "a"}, 0s);
  table.inherit("b", "a");
  EXPECT_EQ(table.accuse({Suspect::node, "b"}, 10s), 20s);
  table.disinherit("b");
  table.inherit("c", "b");
  EXPECT_EQ(table.term_of({Suspect::node, "c"}, 11s), 20s);
  table.disinherit("c");
  EXPECT_THAT(table.all(Suspect::node), IsEmpty());
}

class Blaming : public testing::Test {
 protected:
  static Blame::Evidence seen(FaultReport::Kind kind, const char* reporter, const char* accused) {
    return {.kind = kind,
            .reporter = reporter,
            .accused = accused,
            .machines = {{"a", "1"}, {"b", "2"}, {"c", "3"}, {"d", "4"}, {"e", "4"}}};
  }

  SuspectTable table;
  Blame blame{table, /*coordinator=*/"a"};
};

TEST_F(Blaming, AnUnexplainedFaultTriesTheAccusedThenEachThirdAndThenTheCoordinator) {
  for (const Blame::Names& trial : std::vector<Blame::Names>{{}, {"c"}, {"a", "d", "e"}, {"b"}, {"c"}, {}}) {
    EXPECT_FALSE(blame.suspects_coordinator(any_node, 0));
    EXPECT_TRUE(blame.judge(seen(FaultReport::UNEXPLAINED, "b", "c"), 0s).is_unexplained);
    EXPECT_EQ(blame.trial(), trial);
  }
  EXPECT_TRUE(blame.suspects_coordinator(any_node, 0));
  EXPECT_FALSE(blame.suspects_coordinator(any_node, /*earlier_faults=*/7));
}

TEST_F(Blaming, ATrialThatSavesAStepSentencesItsNodesAndComesFirstNextTime) {
  for (int time = 0; time < 2; ++time) blame.judge(seen(FaultReport::UNEXPLAINED, "b", "c"), 0s);
  blame.note_save(5s);
  EXPECT_EQ(table.term_of({Suspect::node, "c"}, 6s), 20s);
  EXPECT_THAT(blame.trial(), IsEmpty());
  blame.judge(seen(FaultReport::UNEXPLAINED, "b", "d"), 30s);
  EXPECT_THAT(blame.trial(), ElementsAre("c"));
}

TEST_F(Blaming, ALinkThatTestsSoundIsForgivenOnceAndNeverCostsTheCoordinator) {
  const Blame::Evidence fault = seen(FaultReport::BROKEN_LINK, "b", "a");
  EXPECT_THAT(blame.judge_link(fault, /*is_shown=*/false, 0s).sentences, IsEmpty());
  EXPECT_THAT(table.all(Suspect::link), IsEmpty());
  EXPECT_THAT(blame.judge_link(fault, /*is_shown=*/false, 1s).sentences, ElementsAre(Pair("b", 20s)));
  EXPECT_THAT(blame.judge_link(seen(FaultReport::BROKEN_LINK, "d", "c"), /*is_shown=*/true, 15s).sentences,
              IsEmpty());
  EXPECT_TRUE(table.term_of({Suspect::link, "c", "d"}, 30s));
  EXPECT_TRUE(table.term_of({Suspect::link, "a", "b"}, 30s)) << "its term began anew with the other's";
}

TEST_F(Blaming, ACoordinatorThatFallsOutWithMostNodesIsTheSuspect) {
  for (const char* peer : {"b", "b", "b", "c"}) blame.judge(seen(FaultReport::UNREACHABLE, "a", peer), 0s);
  Blame::Evidence loss = seen(FaultReport::PASSING, "a", "a");
  loss.lost = {"d"};
  blame.judge(loss, 0s);
  EXPECT_FALSE(blame.suspects_coordinator(/*has_returned=*/no_node, 0));
  EXPECT_TRUE(blame.suspects_coordinator(/*has_returned=*/any_node, 0));
}

class Speeds : public testing::Test {
 protected:
  /// Node d takes `cost` times as long for an agent, and `slowness` times as long for a test.
  SlowNodes::Orders at(Duration now, double cost, double slowness, double agents = 1000) {
    const double busy = cost * agents / 1000, step = std::max(busy, 1.0);
    const std::vector<SlowNodes::Pace> nodes{{"a", 1, 1000, 1, step, 0.05},
                                             {"b", 1, 1000, 1, step, 0.05},
                                             {"c", 1, 1000, 1, step, 0.05},
                                             {"d", 1, agents, busy, step, 0.05 * slowness}};
    return slow_nodes.review(nodes, now);
  }

  SuspectTable table;
  SlowNodes slow_nodes{table};
};

TEST_F(Speeds, ASlowNodeStaysOutUntilItPassesATest) {
  for (int test = 0; test < 3; ++test) EXPECT_THAT(at(0s, 10, 10).tests, ElementsAre("a", "b", "d"));
  EXPECT_THAT(at(1s, 10, 10).sentences, ElementsAre(Pair("d", 20s)));
  EXPECT_THAT(at(20s, 0, 10).tests, IsEmpty());
  for (int test = 0; test < 3; ++test) EXPECT_THAT(at(21s, 0, 10).tests, ElementsAre("a", "b", "d"));
  EXPECT_TRUE(table.is_sentenced({Suspect::processor, "d"})) << "also between its tests";
  EXPECT_THAT(at(22s, 0, 10).sentences, ElementsAre(Pair("d", 40s)));
  at(62s, 0, 1);
  EXPECT_TRUE(table.is_sentenced({Suspect::processor, "d"}));
  at(63s, 0, 1);
  EXPECT_FALSE(table.is_sentenced({Suspect::processor, "d"}));
}

TEST_F(Speeds, AControlThatHasGoneIsNotTestedAgain) {
  ASSERT_THAT(at(0s, 10, 10).tests, ElementsAre("a", "b", "d"));
  const std::vector<SlowNodes::Pace> left{{"b", 1, 1000, 1, 10, 0.05}, {"d", 1, 1000, 10, 10, 0.5}};
  EXPECT_THAT(slow_nodes.review(left, 1s).tests, ElementsAre("b", "d"));
}

TEST_F(Speeds, ACostlyRegionOrAThreeTimesSlowerCoreCostsOneTestAMinute) {
  int tests = 0;
  for (Duration now = 0s; now < 10min; now += 1s) tests += at(now, 30, 3).tests.empty() ? 0 : 1;
  EXPECT_EQ(tests, 10);
  EXPECT_THAT(table.all(Suspect::processor), IsEmpty());
}

TEST_F(Speeds, ASlowSpellIsForgiven) {
  for (const double slowness : {10, 10, 10, 1}) EXPECT_THAT(at(0s, 10, slowness).sentences, IsEmpty());
  EXPECT_THAT(at(10s, 10, 10).tests, IsEmpty());
}

TEST_F(Speeds, ANodeForWhichNobodyWaitsIsNotTested) {
  EXPECT_THAT(at(0s, 5, 5, /*agents=*/200).tests, IsEmpty());
}

}  // namespace
}  // namespace halo
