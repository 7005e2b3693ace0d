#include "schedule.hpp"

#include <spdlog/sinks/base_sink.h>

#include "nemesis.hpp"

namespace halo::simulation {
namespace {

constexpr Duration longest_time_under_faults = 15min;
constexpr Duration time_to_finish = 20min;
constexpr Duration longest_gap_in_overtime = 1min;

/// The nodes log whatever unusual they do, so their logs tell which rare paths were reached.
class LogTap final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  LogTap(Findings& findings, bool narrate) : findings_(findings), narrate_(narrate) {}
  const sim::World* world = nullptr;

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    const std::string_view text(message.payload.data(), message.payload.size());
    if (message.level >= spdlog::level::info) findings_.count("log: " + pattern_of(text));
    if (!narrate_ || world == nullptr) return;
    const sim::Process* process = world->current();
    fmt::print("{:9.4f} {:10} {}\n", seconds_of(world->now()),
               process != nullptr ? process->machine().address() : "", text);
  }
  void flush_() override {}

  Findings& findings_;
  bool narrate_;
};

void play(const Scenario& scenario, Cluster& cluster, Users& users, Nemesis& nemesis, Findings& findings) {
  sim::World& world = cluster.world;
  const auto run_until = [&](auto goal, Duration limit) {
    return world.run_until([&] { return !findings.violation.empty() || goal(); }, limit);
  };
  run_until([&] { return nemesis.is_spent() || users.are_satisfied(); }, longest_time_under_faults);
  run_until([&] { return users.are_satisfied(); }, world.random().within({0s, 40s}));
  nemesis.relent();
  const auto finished = [&] { return users.are_satisfied(); };
  run_until(finished, time_to_finish - longest_gap_in_overtime);
  // A few scenarios save so much on such slow disks that they need longer even with no fault.
  for (size_t saved_before = SIZE_MAX;
       std::exchange(saved_before, users.saved_steps()) != users.saved_steps();) {
    run_until(finished, longest_gap_in_overtime);
  }
  findings.expect(finished(), "the run never finished");
  if (scenario.loses_saves || !findings.violation.empty()) return;

  if (world.random().chance(0.2)) nemesis.cut_power_everywhere();
  bool verified = false;
  users.verify([&] { verified = true; });
  findings.expect(run_until([&] { return verified; }, time_to_finish),
                  "the saved steps could not be read back");

  std::string untidiness = cluster.auditor.untidiness();
  for (const Duration end = world.now() + time_to_finish; !untidiness.empty() && world.now() < end;) {
    run_until([] { return false; }, 5s);
    untidiness = findings.violation.empty() ? cluster.auditor.untidiness() : "";
  }
  findings.expect(untidiness.empty(), "long after the end, {}", untidiness);
}

}  // namespace

Findings run_schedule(uint64_t seed, bool narrate) {
  Findings findings;
  const auto tap = std::make_shared<LogTap>(findings, narrate);
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("", tap));
  spdlog::set_level(narrate ? spdlog::level::debug : spdlog::level::info);

  const Scenario scenario(seed);
  if (narrate) fmt::print("{}\n", scenario.describe());
  const Truth truth(scenario);
  Cluster cluster(scenario, truth, findings);
  tap->world = &cluster.world;
  Users users(scenario, cluster, truth, findings);
  Nemesis nemesis(scenario, cluster, users, findings);
  play(scenario, cluster, users, nemesis, findings);

  spdlog::debug("ended after {} events", cluster.world.events());
  spdlog::set_level(spdlog::level::off);
  cluster.on_moment = nullptr;
  findings.trace = cluster.world.trace();
  return findings;
}

}  // namespace halo::simulation
