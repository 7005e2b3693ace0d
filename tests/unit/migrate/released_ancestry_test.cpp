#include "migrate/released_ancestry.hpp"

#include <gtest/gtest.h>

namespace halo::migrate {
namespace {

/// Of a chain that `release` had at step 200, when a later one took over.
Ancestry taken_over_from(const std::string& release) {
  Ancestry ancestry;
  Ancestry::Origin& origin = *ancestry.add_origins();
  origin.set_release(release);
  origin.set_step(200);
  return ancestry;
}

std::string credited_for(const RunDefinition& job, Ancestry ancestry) {
  for (int repeat = 0; repeat < 2; ++repeat) admit_unknown_releases(job, ancestry);
  return ancestry.origins(0).release();
}

TEST(ReleasedAncestry, StepsBeforeAChangeOfAChainsPluginAreOfAnUnknownRelease) {
  RunDefinition job;
  job.mutable_job_origin()->add_upgrades()->set_first_step(201);
  EXPECT_EQ(credited_for(job, taken_over_from("0.3.0")), "0.3.0");
  job.mutable_job_origin()->mutable_upgrades(0)->set_first_step(101);
  job.mutable_job_origin()->add_upgrades()->set_first_step(201);
  EXPECT_EQ(credited_for(job, taken_over_from("0.3.0")),
            "of an unknown release, then 0.3.0 to make step 101 and later ones");
}

TEST(ReleasedAncestry, SoAreThoseBeforeAJobThatRecordedNoSuchChange) {
  RunDefinition job;
  job.set_engine_version("0.2.0");
  job.mutable_job_origin();
  EXPECT_EQ(credited_for(job, taken_over_from("0.2.0")), "0.2.0");
  job.set_first_step(100);
  EXPECT_EQ(credited_for(job, taken_over_from("0.2.0")),
            "of an unknown release, then 0.2.0 to make step 101 and later ones");
}

}  // namespace
}  // namespace halo::migrate
