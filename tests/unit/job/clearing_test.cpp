#include "job/clearing.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace halo::job {
namespace {

constexpr uint64_t run_id = 7, save_period = 10, keep_period = 30, final_step = 200;

/// What a killed job has left, and what later jobs have archived since.
struct Aftermath {
  bool is_of_chain = true, is_latest_whole = true;
  uint64_t latest = 0;
  std::set<uint64_t> archives;
  std::vector<LeftDisk> disks;
  std::set<size_t> away;  ///< the disks that the later job could not read

  /// A disk that last heard of `saved`, and has shards up to `written`.
  LeftDisk& add_disk(std::optional<uint64_t> saved, uint64_t written) {
    ListedRun run{
        .id = run_id,
        .last_step = final_step,
        .saved_step = saved,
        .keeps = [](uint64_t step) { return step % keep_period == 0; },
        .next_stop_after =
            [](uint64_t step) { return std::min(final_step, step - step % keep_period + keep_period); }};
    LeftDisk disk;
    for (uint64_t step = save_period; step <= written; step += save_period) {
      if (step % keep_period != 0 && step < saved) continue;
      disk.shards.push_back({.run = run_id, .step = step});
      if (step <= saved) run.saves.push_back(step);
    }
    disk.runs.push_back(run);
    return disks.emplace_back(disk);
  }

  void archive_up_to(uint64_t step) {
    archives.insert(latest = step);
    for (uint64_t kept = keep_period; kept <= step; kept += keep_period) archives.insert(kept);
  }

  bool may_delete(size_t disk) const {
    std::vector<LeftRun> runs;
    for (size_t index = 0; index < disks.size(); ++index) {
      if (away.contains(index)) continue;
      for (const ListedRun& run : disks[index].runs)
        runs.push_back({run, is_of_chain, [this](uint64_t step) { return archives.contains(step); }});
    }
    return is_expendable(disks[disk], coverage_of(runs, {latest, [this] { return is_latest_whole; }}),
                         latest);
  }

  /// What a user would say, who knows everything.
  bool can_do_without(uint64_t step) const {
    if (!is_of_chain || !is_latest_whole || step > latest) return false;
    return (step % keep_period != 0 && step != final_step) || archives.contains(step);
  }
};

TEST(Clearing, ADiskGoesOnceTheChainHasPassedItsSteps) {
  Aftermath left;
  left.add_disk(70, 70);
  left.archive_up_to(60);
  EXPECT_FALSE(left.may_delete(0));
  left.archive_up_to(70);
  EXPECT_TRUE(left.may_delete(0));
  left.disks[0].is_in_use = true;
  EXPECT_FALSE(left.may_delete(0));
}

TEST(Clearing, AnUnfinishedSaveOfAKeptStepHoldsADiskOnlyUntilThatIsArchived) {
  Aftermath left;
  left.add_disk(80, 90);
  left.archive_up_to(100);
  EXPECT_TRUE(left.may_delete(0));
  left.archives.erase(90);
  EXPECT_FALSE(left.may_delete(0));
}

TEST(Clearing, ADiskThatHasNotHeardOfTheFirstSaveKeepsItsShardsWhileLatestIsDamaged) {
  Aftermath left;
  left.add_disk(10, 10);
  left.add_disk(std::nullopt, 10);
  left.archive_up_to(20);
  EXPECT_TRUE(left.may_delete(1));
  left.is_latest_whole = false;
  EXPECT_FALSE(left.may_delete(1));
}

TEST(Clearing, NoDiskGoesWithAShardThatIsNeeded) {
  int deleted = 0;
  for (uint64_t seed = 0; seed < 20'000; ++seed) {
    std::mt19937_64 random(seed);
    const auto some_saves = [&](uint64_t most) { return random() % (most + 1) * save_period; };
    Aftermath left{.is_of_chain = random() % 8 != 0, .is_latest_whole = random() % 8 != 0};
    const uint64_t saved = some_saves(final_step / save_period);
    for (size_t index = 0; index < 3; ++index) {
      const uint64_t heard = saved - std::min(saved, some_saves(2));
      LeftDisk& disk = left.add_disk(heard == 0 ? std::nullopt : std::optional(heard),
                                     std::min(final_step, saved + some_saves(2)));
      if (random() % 16 == 0) disk.runs.clear();  // its metadata file is damaged
      if (random() % 4 == 0) left.away.insert(index);
    }
    left.archive_up_to(some_saves(final_step / save_period));
    if (random() % 2 == 0) left.archives.erase(keep_period * (1 + random() % 6));

    for (size_t index = 0; index < left.disks.size(); ++index) {
      if (!left.may_delete(index)) continue;
      ++deleted;
      for (const Holding& shard : left.disks[index].shards)
        ASSERT_TRUE(left.can_do_without(shard.step)) << "seed " << seed << ", step " << shard.step;
    }
  }
  EXPECT_GT(deleted, 5000);
}

}  // namespace
}  // namespace halo::job
