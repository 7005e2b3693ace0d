#include "cluster/owners.hpp"

#include <gtest/gtest.h>

namespace halo {
namespace {

wire::User user_called(const std::string& name, uint32_t uid) {
  wire::User user;
  user.set_name(name);
  user.set_uid(uid);
  return user;
}

RunDefinition run_of_user(const std::string& name, uint32_t uid) {
  RunDefinition run;
  run.set_owner(name);
  run.set_owner_uid(uid);
  return run;
}

TEST(Owners, ARunOfAnEarlierReleaseIsAnybodys) {
  EXPECT_FALSE(is_of_another(RunDefinition(), user_called("ada", 1000)));
  EXPECT_EQ(name_and_owner(RunDefinition()), "");
}

TEST(Owners, NamesDecideWhereBothUsersHaveOne) {
  EXPECT_FALSE(is_of_another(run_of_user("ada", 1000), user_called("ada", 501)));
  EXPECT_TRUE(is_of_another(run_of_user("ada", 1000), user_called("bo", 1000)));
}

TEST(Owners, AUserInAContainerIsKnownByNumber) {
  EXPECT_FALSE(is_of_another(run_of_user("ada", 1000), user_called(name_for_uid(1000), 1000)));
  EXPECT_FALSE(is_of_another(run_of_user(name_for_uid(1000), 1000), user_called("ada", 1000)));
  EXPECT_TRUE(is_of_another(run_of_user("ada", 1000), user_called(name_for_uid(1001), 1001)));
}

TEST(Owners, AYesDoesNotCoverARunThatHasComeSince) {
  Metadata metadata;
  for (uint64_t id = 1; id <= 3; ++id) {
    RunMetadata& run = *metadata.add_runs();
    run.set_id(id);
    run.set_phase(RUN_DONE);
    *run.mutable_definition() = id == 2 ? run_of_user("bo", 2) : run_of_user("ada", 1);
  }
  wire::Request request;
  request.mutable_submit()->set_forget_earlier_runs(true);
  *request.mutable_user() = user_called("bo", 2);
  request.add_agreed_runs(1);
  EXPECT_EQ(question_for(request, metadata).value_or(wire::Question()).deed(),
            "delete run 3, submitted by \"ada\"");
  request.add_agreed_runs(3);
  EXPECT_FALSE(question_for(request, metadata));
}

TEST(Owners, ARequestThatNamesNoUserDeletesNobodysRun) {
  for (const std::string& owner : {std::string("ada"), name_for_uid(0)}) {
    Metadata metadata;
    RunMetadata& run = *metadata.add_runs();
    run.set_id(1);
    run.set_phase(RUN_DONE);
    *run.mutable_definition() = run_of_user(owner, 0);
    wire::Request request;
    request.mutable_submit()->set_forget_earlier_runs(true);
    EXPECT_TRUE(question_for(request, metadata));
    request.set_any_owner(true);
    EXPECT_FALSE(question_for(request, metadata));
  }
}

}  // namespace
}  // namespace halo
