#include "web/run_story.hpp"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "web/metrics.hpp"

namespace halo::web {
namespace {

using nlohmann::json;

/// Observes a histogram of {step, 0}, and then twice the step.
SavedStep saved_steps(uint64_t first, uint64_t last) {
  SavedStep saved;
  saved.set_step(last);
  for (const auto& [name, numbers] : {std::pair("sizes", 2), std::pair("mass", 1)}) {
    SavedStep::Observable& observable = *saved.add_observables();
    observable.set_name(name);
    observable.set_numbers(numbers);
  }
  for (uint64_t step = first; step <= last; ++step) {
    LedgerRow& row = *saved.add_ledger();
    row.set_step(step);
    for (const double factor : {1, 0, 2}) row.add_observed(factor * static_cast<double>(step));
  }
  return saved;
}

ClusterStatus cluster_with(uint64_t id, uint64_t saved_step = 0, uint64_t rebalances = 0) {
  ClusterStatus cluster;
  RunStatus& run = *cluster.add_runs();
  run.set_run(id);
  run.set_saved_step(saved_step);
  run.mutable_figures()->set_rebalances(rebalances);
  return cluster;
}

TEST(RunStory, StaysSmallEvenAndUpToDateInALongRun) {
  RunStory story;
  for (uint64_t last = 77; last < 20000; last += 77) {
    story.add(saved_steps(last - 76, last));
    const json told = story.to_json();
    const std::vector<uint64_t> steps = told["steps"];
    ASSERT_LE(steps.size(), RunStory::most_rows);
    ASSERT_GE(steps.size(), std::min<size_t>(last, RunStory::most_rows / 2));
    ASSERT_EQ(steps.back(), last);
    for (size_t index = 0; index + 1 < steps.size(); ++index)
      ASSERT_EQ(steps[index], 1 + index * (steps[1] - 1));
    ASSERT_EQ(told["series"][1]["values"].back(), 2 * last);
    ASSERT_EQ(told["histograms"][0]["bins"], json({last, 0}));
  }
}

TEST(Bulletin, PlacesRebalancesBetweenTheSavedStepsThatItSaw) {
  Bulletin bulletin;
  for (const auto& [step, rebalances] : {std::pair(10, 0), std::pair(20, 3), std::pair(30, 3)})
    bulletin.post(cluster_with(1, step, rebalances));
  EXPECT_EQ(json::parse(bulletin.read(&News::to_json))["rebalances"],
            json::parse(R"([{"after_step": 10, "by_step": 20, "count": 3}])"));
}

TEST(Bulletin, NamesTheStepThatItsChartsEndWith) {
  Bulletin bulletin;
  bulletin.post(cluster_with(1, 5));
  bulletin.post(1, saved_steps(1, 5));
  bulletin.post(1, saved_steps(6, 10));
  EXPECT_EQ(json::parse(bulletin.read(&News::to_json))["run"]["saved_step"], 10);
}

TEST(Bulletin, DoesNotMixTwoRuns) {
  Bulletin bulletin;
  bulletin.post(cluster_with(1));
  bulletin.post(1, saved_steps(1, 5));
  bulletin.post(cluster_with(2));
  bulletin.post(1, saved_steps(6, 10));
  bulletin.post(2, saved_steps(1, 2));
  EXPECT_EQ(json::parse(bulletin.read(&News::to_json))["steps"], json({1, 2}));
}

TEST(Metrics, AreWithheldWhileTheyAreOutOfDate) {
  Bulletin bulletin;
  bulletin.post(cluster_with(1, 5));
  EXPECT_NE(bulletin.read(metrics_text).find("halo_saved_step"), std::string::npos);
  bulletin.post_trouble("nobody answers");
  EXPECT_TRUE(bulletin.read(metrics_text).ends_with("halo_up 0\n"));
  EXPECT_EQ(bulletin.read(metrics_text).find("halo_saved_step"), std::string::npos);
}

}  // namespace
}  // namespace halo::web
