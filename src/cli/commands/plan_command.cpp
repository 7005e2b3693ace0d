// halo plan: the memory, disk and machines that a run needs, without running it.
#include <fmt/format.h>

#include <cmath>
#include <nlohmann/json.hpp>
#include <random>

#include "agents/float_mode.hpp"
#include "balance/capacity.hpp"
#include "cli/commands/commands.hpp"
#include "cli/local/machine.hpp"
#include "cli/options/model_options.hpp"
#include "cluster/memory.hpp"
#include "model/load.hpp"
#include "step/slot_store.hpp"

namespace halo::cli {
namespace {

constexpr uint64_t most_plots_counted = 4096;
constexpr uint64_t enough_agents_counted = 4'000'000;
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

struct Census final : detail::Nursery {
  explicit Census(const World& world) : of_kinds(world.kinds.size()) {}
  void add(uint32_t kind, Id, Vec3, const void*) override {
    ++agents;
    ++of_kinds[kind];
  }

  double agents = 0;
  std::vector<double> of_kinds;
};

/// Populates every plot if there are few, and otherwise some that are drawn at random.
State first_state(const Model& model, uint64_t seed) {
  const World& world = model.world;
  const uint64_t plots = world.plots().count();
  const bool all = plots <= most_plots_counted;
  std::mt19937_64 random(seed);
  Census census(world);
  uint64_t counted = 0;
  for (; counted < std::min(plots, most_plots_counted) && (all || census.agents < enough_agents_counted);
       ++counted)
    model.rules->populate(world, seed, all ? counted : random() % plots, census);
  check_float_mode();

  State state;
  const double scale = static_cast<double>(plots) / static_cast<double>(counted);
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
  double first_agents = 0;
  State state;  ///< at its largest
  double fewest_machines = 0, machines = 0, disk_bytes_per_machine = 0;
};

Plan make_plan(const Model& model, const PlanOptions& options, uint64_t node_memory_bytes) {
  const State first = first_state(model, options.seed);
  Plan plan{first.agents, grown_to(first, static_cast<double>(options.agents), model)};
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
  const nlohmann::ordered_json figures = {{"first_agents", whole(plan.first_agents)},
                                          {"agents", whole(plan.state.agents)},
                                          {"state_bytes", whole(plan.state.memory_bytes)},
                                          {"save_bytes", whole(plan.state.save_bytes)},
                                          {"fewest_machines", whole(plan.fewest_machines)},
                                          {"machines", whole(plan.machines)},
                                          {"disk_bytes_per_machine", whole(plan.disk_bytes_per_machine)}};
  fmt::print("{}\n", figures.dump());
}

void print_sentences(const Plan& plan, const PlanOptions& options, uint64_t node_memory_bytes) {
  fmt::print("Agents at the start   {:.0f}\n", plan.first_agents);
  fmt::print("Agents planned for    {:.0f}{}\n", plan.state.agents,
             options.agents == 0 ? "; if the model grows, give its peak with --agents" : "");
  fmt::print("State in memory       {}\n", bytes_text(plan.state.memory_bytes));
  fmt::print("One copy of a save    {} before compression\n", bytes_text(plan.state.save_bytes));
  fmt::print("Fewest machines       {:.0f}, if a node may use {}\n", plan.fewest_machines,
             bytes_text(static_cast<double>(node_memory_bytes)));
  fmt::print("Machines planned for  {:.0f}{}\n", plan.machines,
             options.machines == 0 ? ", so that the run goes on if one is lost" : "");
  fmt::print("Disk on each          {} at most\n", bytes_text(plan.disk_bytes_per_machine));
}

void plan(const PlanOptions& options) {
  EventPrinter printer(false);
  const ModelPtr model = options.model.load(options.model.build(printer));
  const uint64_t node_memory_bytes =
      options.memory_limit_bytes != 0 ? options.memory_limit_bytes : usable_memory_bytes();
  const Plan plan = make_plan(*model, options, node_memory_bytes);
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
  options.model.add_to(command);
  add_number(command, "--seed", options.seed, "Of the first state (default 1)");
  add_number(command, "--agents", options.agents, "The most that there will be (default: as at the start)");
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
