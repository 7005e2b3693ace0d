#include "small_cluster.hpp"

#include "folder_files.hpp"
#include "model/load.hpp"
#include "reference/reference.hpp"

namespace halo {
namespace {

/// A model's name stands for its plug-in.
ModelPtr load_named(std::string_view name, const Settings& settings) {
  const char* folder = name == "tumour" ? "models" : "test_models";
  return load_model(std::filesystem::path(fmt::format(HALO_BUILD_DIR "/lib/halo/{}/{}.so", folder, name)),
                    settings);
}

}  // namespace

RunDefinition gossips(uint64_t steps) {
  RunDefinition definition;
  definition.set_model_name("gossips");
  definition.mutable_settings()->insert({{"side", "12"}, {"agents", "300"}, {"jump", "1"}});
  definition.set_seed(7);
  definition.set_steps(steps);
  definition.set_save_every(10);
  return definition;
}

std::vector<uint64_t> Transcript::saved_steps() const {
  std::vector<uint64_t> steps;
  for (const SavedStep& one : saved) steps.push_back(one.step());
  return steps;
}

SmallCluster::SmallCluster(size_t nodes, NodeOptions node_options, Keepers keepers)
    : options(std::move(node_options)) {
  if (keepers == Keepers::agreed) etcd_.emplace(world);
  spdlog::set_level(std::getenv("HALO_LOG") ? spdlog::level::info : spdlog::level::off);
  world.conditions().compute = {5ms, 15ms};
  if (options.modelled_seconds_per_agent == 0) options.modelled_seconds_per_agent = 1e-4;
  options.load_model = [](ByteView plugin, const Settings& settings) {
    return load_named(text_of(plugin), settings);
  };
  ClientOptions client_options;
  client_options.waiting = [this](const std::string& reason) { reasons_to_wait.push_back(reason); };
  while (machines_.size() < nodes) client_options.nodes.push_back(add_node().address());
  sim::Process& process = world.add_client("client").process();
  client_ = &process.emplace<Client>(process.loop(), process.network(), client_options);
}

sim::Machine& SmallCluster::add_node() {
  sim::Machine& machine = world.add_machine(fmt::format("m{}:1", machines_.size()));
  machines_.push_back(&machine);
  machine.install([this](sim::Process& process) {
    options.incarnation = world.random().bits();
    options.folder = open_folder_files(process.machine(), options.incarnation);
    Keeper& keeper = make_keeper(process);
    nodes_[process.machine().address()] =
        &process.emplace<Node>(process.loop(), process.network(), process.disk(), keeper, options);
  });
  return machine;
}

Keeper& SmallCluster::make_keeper(sim::Process& process) {
  if (etcd_) {
    return etcd_->make_keeper(
        process, {.identity = "test", .keepers = {{"m0:1"}, {"m1:1"}, {"m2:1"}}, .known = known});
  }
  auto& keeper = process.emplace<FixedKeeper>(process.loop(), process.store());
  keepers_[process.machine().address()] = &keeper;
  return keeper;
}

sim::Machine& SmallCluster::coordinator() { return *world.find(status().coordinator()); }

std::vector<sim::Machine*> SmallCluster::followers() {
  std::vector<sim::Machine*> others = machines_;
  std::erase_if(
      others, [&](sim::Machine* machine) { return !machine->running() || node(*machine).is_coordinator(); });
  return others;
}

Answer<RunStatus> SmallCluster::submit(const RunDefinition& definition) {
  return ask<RunStatus>([&](Client& client, auto done) {
    client.submit({definition, bytes_of(definition.model_name())}, done);
  });
}

ClusterStatus SmallCluster::status() { return ask<ClusterStatus>(&Client::status).value; }

Transcript& SmallCluster::watch(uint64_t from_step) {
  Transcript& told = transcripts_.emplace_back();
  client_->watch({.from_step = from_step,
                  .saved = [&](const SavedStep& saved) { told.saved.push_back(saved); },
                  .recovery = [&](const Rollback& rollback) { told.rollbacks.push_back(rollback); },
                  .progress = [&](uint64_t step) { told.progress = step; },
                  .ended = [&](const Answer<RunStatus>& answer) { told.ending = answer.value; }});
  return told;
}

Transcript& SmallCluster::run_until_saved(const RunDefinition& definition, uint64_t step) {
  const Answer<RunStatus> answer = submit(definition);
  if (answer.refusal) throw std::runtime_error(answer.refusal->text);
  Transcript& told = watch();
  await([&] { return told.ending || (!told.saved.empty() && told.saved.back().step() >= step); });
  return told;
}

void SmallCluster::expect_right_ending(const Transcript& told) {
  await([&] { return told.ending.has_value(); });
  ASSERT_EQ(told.ending->phase(), RUN_DONE) << told.ending->reason();
  const RunDefinition& definition = told.ending->definition();
  Reference reference(load_named(definition.model_name(), settings_of(definition)), definition.seed());
  reference.generate();
  uint64_t updates = 0;
  for (const SavedStep& saved : told.saved) {
    for (const LedgerRow& row : saved.ledger()) {
      reference.step();
      const Reference::Ledger& right = reference.ledger();
      ASSERT_EQ(std::tuple(row.step(), row.agents(), row.births(), row.deaths()),
                std::tuple(right.step, right.agents, right.births, right.deaths));
      updates += row.agents();
    }
    ASSERT_EQ(saved.step(), reference.ledger().step);
    ASSERT_EQ(saved.digest(), reference.digest().hex());
  }
  EXPECT_EQ(reference.ledger().step, definition.steps());
  EXPECT_EQ(told.ending->digest(), reference.digest().hex());
  EXPECT_EQ(told.ending->figures().updates(), updates);
}

void SmallCluster::await(const std::function<bool()>& goal) {
  if (!goal() && !world.run_until(goal, 10min)) throw std::runtime_error("what was awaited did not happen");
}

}  // namespace halo
