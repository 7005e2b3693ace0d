#include "epoch_parts.hpp"

namespace halo {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;

TEST(Roster, HasTwoTreesUntilAChangeIsFinished) {
  Roster roster = roster_of(team_named({"a", "b", "c"}));
  roster.set_leaving({"a"});
  roster.change(20, team_named({"c", "b"}));
  EXPECT_THAT(roster.names(), ElementsAre("c", "b"));
  EXPECT_THAT(roster.topology()->nodes(), ElementsAre(2, 1)) << "nodes keep their indices";
  EXPECT_THAT(roster.leaving(), IsEmpty());
  EXPECT_EQ(roster.memory_budget(), 2000);
  EXPECT_EQ(roster.topology_at(19).size(), 3);
  EXPECT_EQ(roster.topology_at(20).size(), 2);
  EXPECT_TRUE(roster.sends_to("a:1"));

  EXPECT_THAT(roster.finish_change(), ElementsAre(Field(&Replica::name, "a")));
  EXPECT_FALSE(roster.earlier());
  EXPECT_FALSE(roster.sends_to("a:1"));
}

TEST(Roster, ALaterArrivalDoesNotPutOffTheSaveForNewcomers) {
  Roster roster = roster_of(team_named({"a", "b"}));
  EXPECT_FALSE(roster.newcomers_await_save(0));
  roster.expect_newcomers(10);
  roster.expect_newcomers(50);
  EXPECT_TRUE(roster.newcomers_await_save(9));
  EXPECT_FALSE(roster.newcomers_await_save(10));
  roster.expect_no_newcomers();
  roster.expect_newcomers(50);
  EXPECT_TRUE(roster.newcomers_await_save(10));
}

TEST(Roster, LeavingNodesGetCopiesOnlyIfTheOthersAreTooFew) {
  Roster roster = roster_of(team_named({"a", "b", "c"}));
  roster.set_leaving({"a"});
  EXPECT_THAT(roster.places_without_copies(), ElementsAre(0));
  roster.set_leaving({"a", "b"});
  EXPECT_THAT(roster.places_without_copies(), IsEmpty());
  EXPECT_EQ(roster.first_staying(), 2);
}

TEST(Roster, ANodeThatStayedForAWhileAwaitsAnotherSaveOfItsRows) {
  Roster roster = roster_of(team_named({"a", "b", "c"}));
  roster.set_leaving({"c"});
  roster.note_vacated({"c"}, 10);
  roster.note_vacated({"c"}, 20);
  EXPECT_TRUE(roster.vacated_await_save(9));
  EXPECT_FALSE(roster.vacated_await_save(10));
  roster.set_leaving({});
  roster.set_leaving({"c"});
  roster.note_vacated({"c"}, 30);
  EXPECT_TRUE(roster.vacated_await_save(10));
}

}  // namespace
}  // namespace halo
