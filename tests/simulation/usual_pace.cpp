#include "usual_pace.hpp"

#include "users.hpp"

namespace halo::simulation {
namespace {

constexpr Duration longest_run = 2h;

UsualPace play_without_faults(const Scenario& scenario, const Truth& truth, Findings& findings, Drag drag) {
  Cluster cluster(scenario, truth, findings);
  Users users(scenario, cluster, truth, findings);
  for (sim::Machine* machine : cluster.machines) machine->start();
  Duration gap{}, saved_at{};
  size_t saved = 0;
  const auto is_finished = [&] {
    if (std::exchange(saved, users.saved_steps()) != users.saved_steps())
      gap = std::max(gap, cluster.world.now() - std::exchange(saved_at, cluster.world.now()));
    return users.are_satisfied();
  };
  const auto time_to_finish = [&] {
    const Duration start = cluster.world.now();
    const bool finished = cluster.world.run_until(is_finished, longest_run);
    findings.expect(finished, "the run never finished");
    return cluster.world.now() - start;
  };
  UsualPace pace{.run = time_to_finish()};
  pace.gap = gap;
  put_under(drag, cluster, scenario);
  const size_t encores = drag == Drag::none ? scenario.encores : 1;
  for (size_t encore = 0; encore < encores; ++encore) {
    users.ask_for_encore();
    pace.encore = std::max(pace.encore, time_to_finish());
  }
  return pace;
}

}  // namespace

void put_under(Drag drag, Cluster& cluster, const Scenario& scenario) {
  for (sim::Machine* machine : cluster.machines) {
    if (drag == Drag::frames) machine->faults.lag[static_cast<size_t>(Lane::halo)] = 1s;
    if (drag == Drag::processors)
      machine->faults.compute_slowdown = 1 / seconds_of(scenario.conditions.compute.most);
  }
}

UsualPace measure_usual_pace(const Scenario& scenario, const Truth& truth, Findings& findings, Drag drag) {
  const spdlog::level::level_enum level = spdlog::get_level();
  spdlog::set_level(spdlog::level::off);
  Findings own;
  Scenario calm = scenario;
  calm.submitters = 1;
  calm.upload_mishaps = 0;
  const UsualPace pace = play_without_faults(calm, truth, own, drag);
  findings.expect(own.violation.empty(), "with no faults, {}", own.violation);
  spdlog::set_level(level);
  return pace;
}

}  // namespace halo::simulation
