// Jobs under seeded schedules of faults. SimulatedJob checks that none loses anything.
#include "unit/job/simulated_job.hpp"

namespace halo::job {
namespace {

constexpr uint64_t schedules_in_a_batch = 1000;
/// From here on, kept steps may fill the nodes' disks, and a run may lose its first state too.
constexpr uint64_t first_seed_with_later_faults = 1'000'000;
constexpr uint64_t last_step_of_chain = 333;

class Schedule {
 public:
  explicit Schedule(uint64_t seed)
      : has_own_run_(seed % 4 != 0),
        job_(seed, {.start = seed % 4 == 1 ? std::optional<uint64_t>(40) : std::nullopt,
                    .period = seed % 3 == 0 ? std::optional<Duration>(3s) : std::nullopt}),
        has_later_faults_(seed >= first_seed_with_later_faults) {
    if (has_later_faults_ && has_own_run_ && seed % 5 < 3) job_.room_for_kept_steps = 3;
  }

  void play() {
    if (has_own_run_) job_.submit_own(last_step_of_chain);
    const uint64_t ticks_per_fault = 5 + job_.draw(80);
    job_.advance_until([&] { return job_.now > 5s; });  // until it has seen all its machines
    for (uint64_t ticks = job_.draw(500); ticks > 0 && !job_.policy.verdict(); --ticks) {
      if (job_.draw(ticks_per_fault) == 0) strike();
      if (!has_own_run_ && job_.draw(10) == 0) act_as_client();
      job_.advance();
      if (job_.is_folder_full) hinder(SimulatedJob::tick);
    }
    job_.is_folder_full = false;
    if (!has_own_run_) cut();
    const std::string failure = job_.finish();
    has_forgotten_ |= job_.room_for_kept_steps != SIZE_MAX;
    if (may_fail_ || (is_cut_ && has_lost_steps_) || (has_damage_ && has_forgotten_)) return;
    EXPECT_EQ(failure, "");
    EXPECT_TRUE(is_cut_ || job_.folders[own_series].latest == last_step_of_chain);
  }

 private:
  void cut() {
    is_cut_ = true;
    job_.policy.cut_short();
  }

  /// A job may give up on a folder that fails for about as long as its patience.
  void hinder(Duration time) { may_fail_ |= (hindered_ += time) > 2min; }

  void strike() {
    const uint64_t fault = job_.draw(20);
    if (fault == 0) return cut();
    if (fault < 6) job_.is_folder_full = fault < 3;
    if (fault == 6 || fault == 7) job_.is_silent = true;
    if (fault == 8 || fault == 9) {
      job_.hanging_tasks = 1;
      hinder(30s);
    }
    if (fault == 10 && ++spoilt_ < 3) job_.spoilt_writes = 1;
    // Nothing can guard against these once the job has had its last look.
    if (fault <= 10 || job_.policy.is_ending() || job_.runs.empty()) return;
    fault < 13 ? damage_an_archive() : harm_a_run(fault);
  }

  void damage_an_archive() {
    auto& archives = job_.folders[has_own_run_ ? own_series : job_.runs.rbegin()->first].archives;
    if (archives.empty()) return;
    auto& [step, archive] = *std::next(archives.begin(), static_cast<int>(job_.draw(archives.size())));
    if (step == 40) return;  // an earlier job's
    archive.is_sound = false;
    has_damage_ = true;
    may_fail_ |= has_lost_steps_ || ++spoilt_ >= 3;
  }

  void harm_a_run(uint64_t fault) {
    auto& [id, run] = *job_.runs.rbegin();
    has_lost_steps_ = true;
    may_fail_ |= has_damage_ || ++losses_ > 5;
    if (fault == 13) {
      job_.runs.erase(uint64_t{id});
    } else if (fault < 16) {
      run.is_cut_off = true;
    } else if (fault < 18) {
      run.lost.insert(run.kept.begin(), run.kept.end());
      if (fault == 16) run.lost.insert(run.saved.value_or(0));
      run.lacks_state |= fault == 16 && has_later_faults_;
    } else {
      for (auto& [other_id, other] : job_.runs) {
        if (std::exchange(other.is_cut_off, false) && other_id != id) other.is_active = false;
      }
    }
  }

  /// It heeds the job as batch/job_clients.hpp has it.
  void act_as_client() {
    const auto is_active = [](const auto& entry) { return entry.second.is_active; };
    if (is_cut_ || std::ranges::any_of(job_.runs, is_active)) return;
    const uint64_t choice = job_.draw(3);
    if (job_.runs.empty() || choice == 0) {
      job_.submit({.last_step = 1 + job_.draw(100)});
      return;
    }
    auto& [id, run] = *job_.runs.rbegin();
    if (!covers(job_.policy.settled(), {id, false, run.step})) return;
    EXPECT_TRUE(job_.folders[id].staying.contains(run.step) || job_.reached_by_successors(id) >= run.step);
    run.last_step += 25;
    run.is_active = true;
    has_forgotten_ |= choice == 1;
    if (choice == 1) job_.runs.erase(uint64_t{id});
  }

  const bool has_own_run_;
  SimulatedJob job_;
  const bool has_later_faults_;
  bool is_cut_ = false, has_lost_steps_ = false, has_damage_ = false, has_forgotten_ = false,
       may_fail_ = false;
  Duration hindered_{};
  int spoilt_ = 0, losses_ = 0;
};

class Schedules : public testing::TestWithParam<uint64_t> {};

TEST_P(Schedules, AJobLosesNothingAndEnds) {
  for (uint64_t number = 0; number < schedules_in_a_batch && !HasFailure(); ++number) {
    const uint64_t seed = GetParam() * schedules_in_a_batch + number;
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    Schedule(seed).play();
  }
}

/// An archive was found damaged after its run had been listed as settled, and the listing stayed.
/// In the last, a run that had made room for its successor came back with a kept step that it had lost.
TEST(SchedulesThatFailed, AJobLosesNothingAndEnds) {
  for (const uint64_t seed : {177118, 197780, 1102241}) Schedule(seed).play();
}

INSTANTIATE_TEST_SUITE_P(Seeded, Schedules, testing::Range<uint64_t>(0, 10));
INSTANTIATE_TEST_SUITE_P(WithLaterFaults, Schedules, testing::Range<uint64_t>(1000, 1010));

}  // namespace
}  // namespace halo::job
