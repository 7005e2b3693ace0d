// halo plan: the memory, disk and machines that a run needs, without running it.
#include <fmt/format.h>

#include <cmath>
#include <nlohmann/json.hpp>

#include "balance/capacity.hpp"
#include "cli/commands/commands.hpp"
#include "cli/options/model_flags.hpp"
#include "cluster/memory.hpp"
#include "host/machine.hpp"
#include "model/load.hpp"
#include "scenario/census.hpp"
#include "scenario/model_options.hpp"
#include "step/slot_store.hpp"

namespace halo::cli {
namespace {

constexpr double head_bytes = sizeof(Id) + sizeof(Vec3);
/// For the slots that fall vacant between two sorts, and spare room in columns.
constexpr double memory_allowance = 1.2;
/// Agents near a region's faces also have ghosts on other nodes.
constexpr double ghosts_per_agent = 0.2;
/// Regions are cut for equal time, so some have more to save than the mean.
constexpr double fullest_region = 1.2;
/// The last saved step stays until the next is whole.
constexpr double saves_in_passing = 2;

struct PlanOptions {
  ModelOptions model;
  uint64_t seed = 1, agents = 0, memory_limit_bytes = 0, machines = 0, copies = 2, kept = 0;
  std::optional<uint64_t> count_for_s;
  bool json = false;
};

struct State {
  double agents = 0, memory_bytes = 0, save_bytes = 0;

  void add_agents(const Model& model, size_t kind, double count) {
    const Schema& schema = model.world.kinds[kind];
    const detail::SlotLayout& layout = model.world.slot_layouts[kind];
    const auto ghost_bytes = static_cast<double>(SlotStore(model, 1).slot_bytes(kind));
    const auto private_bytes =
        static_cast<double>(layout.cold_bytes + sizeof(uint32_t) * (layout.hot_words + layout.links.size()));
    agents += count;
    memory_bytes +=
        count * (memory_allowance * (ghost_bytes + private_bytes) + ghosts_per_agent * ghost_bytes);
    save_bytes += count * (head_bytes + schema.bytes);
  }
};

/// With as many agents as the census allows for, or with those that it has counted if it cannot tell.
State first_state(const Model& model, const Census& census) {
  const World& world = model.world;
  const double scale = census.range().high.value_or(census.agents) / std::max(census.agents, 1.0);
  State state;
  for (size_t kind = 0; kind < world.kinds.size(); ++kind)
    state.add_agents(model, kind, scale * census.of_kinds[kind]);
  state.memory_bytes += grid_memory_bytes(world);
  for (const GridSettings& grid : world.grids)
    state.save_bytes += 1.0 * sizeof(double) * grid.voxels[0] * grid.voxels[1] * grid.voxels[2];
  return state;
}

/// Those who are yet to be born are taken to be of the largest kind.
State grown_to(State state, double agents, const Model& model) {
  const std::vector<Schema>& kinds = model.world.kinds;
  const size_t largest = std::ranges::max_element(kinds, {}, &Schema::bytes) - kinds.begin();
  state.add_agents(model, largest, std::max(0.0, agents - state.agents));
  return state;
}

struct Plan {
  Census census;
  State state;  ///< at its largest
  double fewest_machines = 0, machines = 0, disk_bytes_per_machine = 0;
};

Plan make_plan(const Model& model, const PlanOptions& options, uint64_t node_memory_bytes) {
  const Census census = take_census(model, options.seed,
                                    std::optional<std::chrono::seconds>(options.count_for_s), usable_cores());
  Plan plan{census, grown_to(first_state(model, census), static_cast<double>(options.agents), model)};
  const auto copies = static_cast<double>(options.copies);
  const auto budget_bytes = static_cast<double>(std::max<uint64_t>(memory_budget(node_memory_bytes), 1));
  plan.fewest_machines =
      std::max(1.0, std::ceil(plan.state.memory_bytes / (comfortable_fill * budget_bytes)));
  plan.machines = options.machines != 0 ? static_cast<double>(options.machines)
                                        : std::max(plan.fewest_machines + 1, copies + 1);
  const double saves = saves_in_passing + static_cast<double>(options.kept);
  // A first state that is imported stays, with one more copy. Each later job of a chain begins with one.
  const double states = saves * std::min(copies, plan.machines) + std::min(copies + 1, plan.machines);
  plan.disk_bytes_per_machine = fullest_region * states * plan.state.save_bytes / plan.machines;
  return plan;
}

void print_json(const Plan& plan) {
  const auto whole = [](double value) { return std::llround(value); };
  const auto [low, high] = plan.census.range();
  using Json = nlohmann::ordered_json;
  const Json figures = {{"first_agents", whole(high ? plan.census.scaled() : low)},
                        {"first_agents_exact", plan.census.is_whole()},
                        {"first_agents_low", whole(low)},
                        {"first_agents_high", high ? Json(whole(*high)) : Json()},
                        {"agents", whole(plan.state.agents)},
                        {"state_bytes", whole(plan.state.memory_bytes)},
                        {"save_bytes", whole(plan.state.save_bytes)},
                        {"fewest_machines", whole(plan.fewest_machines)},
                        {"machines", whole(plan.machines)},
                        {"disk_bytes_per_machine", whole(plan.disk_bytes_per_machine)}};
  fmt::print("{}\n", figures.dump());
}

std::string first_agents_text(const Census& census) {
  const auto [low, high] = census.range();
  if (census.is_whole()) return fmt::format("{:.0f}", low);
  if (!high) return fmt::format("unknown: {:.0f} were counted, and there may be any number more", low);
  return fmt::format("about {:.0f}: by a sample, from {:.0f} to {:.0f}", census.scaled(), low, *high);
}

void print_sentences(const Plan& plan, const PlanOptions& options, uint64_t node_memory_bytes) {
  const bool is_bounded =
      plan.census.range().high || static_cast<double>(options.agents) > plan.census.agents;
  const char* const more = is_bounded ? "" : " or more";
  fmt::print("Agents at the start   {}\n", first_agents_text(plan.census));
  fmt::print("Agents planned for    {:.0f}{}{}\n", plan.state.agents, more,
             options.agents == 0 ? "; if the model grows, give its peak with --agents" : "");
  fmt::print("State in memory       {}{}\n", bytes_text(plan.state.memory_bytes), more);
  fmt::print("One copy of a save    {}{} before compression\n", bytes_text(plan.state.save_bytes), more);
  fmt::print("Fewest machines       {:.0f}{}, if a node may use {}\n", plan.fewest_machines, more,
             bytes_text(static_cast<double>(node_memory_bytes)));
  fmt::print("Machines planned for  {:.0f}{}\n", plan.machines,
             options.machines != 0 ? ""
             : is_bounded          ? ", so that the run goes on if one is lost"
                                   : more);
  fmt::print("Disk on each          {}{}\n", bytes_text(plan.disk_bytes_per_machine),
             is_bounded ? " at most" : more);
}

void warn_of_sample(const Census& census) {
  const char* const doubt =
      census.range().high
          ? "a dense colony in some of the others would be missing from this plan"
          : "too few of them have agents to tell how many there are. The plan may be far too small";
  print_warning(fmt::format(
      "only {} of the first state's {} plots were counted, and {}.\nTo count all, give enough seconds in "
      "--count-for, or narrow world.populated to where the agents are.",
      census.counted_plots, census.plots, doubt));
}

void plan(const PlanOptions& options) {
  EventPrinter printer(false);
  const ModelPtr model = options.model.load(options.model.build(printer));
  const uint64_t node_memory_bytes =
      options.memory_limit_bytes != 0 ? options.memory_limit_bytes : usable_memory_bytes();
  const Plan plan = make_plan(*model, options, node_memory_bytes);
  if (!plan.census.is_whole()) warn_of_sample(plan.census);
  options.json ? print_json(plan) : print_sentences(plan, options, node_memory_bytes);
  if (plan.machines < plan.fewest_machines)
    throw BadInput(
        fmt::format("the state does not fit: give --machines {:.0f} or more", plan.fewest_machines));
}

}  // namespace

void add_plan_command(CLI::App& app) {
  auto [command, options] =
      add_command(app, "plan", "Estimate the memory, disk and machines that a run needs",
                  "halo plan cortex --set scale=500 --agents 500000000 --memory-limit 56GiB", plan);
  add_options(command, options.model);
  add_number(command, "--seed", options.seed, "Of the first state (default 1)");
  add_number(command, "--agents", options.agents, "The most that there will be (default: as at the start)");
  add_number(command, "--count-for", options.count_for_s,
             "Count the whole first state, unless that takes more seconds than this", 1, 1'000'000);
  add_bytes(command, "--memory-limit", options.memory_limit_bytes,
            "Of each node (default: 90% of this machine's)");
  add_number(command, "--machines", options.machines, "Plan for this many", 1, 1'000'000);
  add_number(command, "--copies", options.copies, "Of each saved step (default 2)", 2, 16);
  add_number(command, "--kept", options.kept, "How many saved steps are kept besides the last", 0, 1'000'000);
  // Off, since people read text more easily. Turn it on when a program reads the plan; no gain was measured.
  // No journal entry is about this flag; journal/python-package.md has the reason for JSON.
  add_json_flag(command, options.json, "Print one JSON object");
}

}  // namespace halo::cli
