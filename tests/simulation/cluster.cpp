#include "cluster.hpp"

#include "exchange/frame.hpp"

namespace halo::simulation {
namespace {

Address address_of(size_t node) { return fmt::format("n{}:1", node); }

Moment moment_of(Lane lane, ByteView message) {
  if (lane != Lane::halo) return lane == Lane::bulk ? Moment::copy : Moment::control;
  switch (peek_frame(message).round) {
    case Round::step:
      return Moment::step;
    case Round::hand_over:
      return Moment::hand_over;
    case Round::introduce:
      return Moment::introduce;
    default:
      return Moment::tally;
  }
}

}  // namespace

/// Shows the auditor every record before the node can act on it.
class Cluster::TappedKeeper final : public Keeper {
 public:
  TappedKeeper(Cluster& cluster, sim::Process& process)
      : cluster_(cluster), process_(process), keeper_(cluster.etcd.make_keeper(process, cluster.file_)) {}

  void start(Listener listener) override {
    listener.ready = [this, ready = listener.ready](uint64_t generation, Store& store,
                                                    const Anchor& carried) {
      cluster_.auditor.audit_founding(generation, carried);
      ready(generation, store, carried);
    };
    listener.waiting = [this, waiting = listener.waiting](const std::string& reason) {
      cluster_.keepers_waiting[&process_.machine()] = reason;
      waiting(reason);
    };
    keeper_.start(std::move(listener));
  }

  void secure(Anchor anchor, std::function<void(bool)> done) override {
    if (anchor.value.empty()) return keeper_.secure(std::move(anchor), std::move(done));
    cluster_.reach(Moment::commit, process_.machine());
    keeper_.secure(anchor, [this, anchor, done](bool secured) {
      if (secured) {
        cluster_.auditor.audit(anchor);
        cluster_.reach(Moment::secured, process_.machine());
      }
      // By way of the loop, so that a pause aimed at this moment holds it up.
      process_.loop().after({}, [done, secured] { done(secured); });
    });
  }

 private:
  Cluster& cluster_;
  sim::Process& process_;
  Keeper& keeper_;
};

Cluster::Cluster(const Scenario& scenario, const Truth& truth, Findings& findings)
    : world(scenario.seed, scenario.conditions),
      auditor(world, scenario, findings),
      scenario_(scenario),
      truth_(truth),
      findings_(findings),
      file_{.identity = "simulated", .etcd_members = scenario.keepers - 1 + scenario.keepers % 2},
      nodes_(scenario.nodes) {
  etcd.has_stream_timeout = scenario.seed % 4 != 0;
  for (size_t node = 0; node < scenario.keepers; ++node) file_.keepers.push_back({address_of(node)});
  for (size_t node = 0; node < scenario.nodes; ++node)
    machines.push_back(&world.add_machine(address_of(node)));
  for (sim::Machine* machine : machines) {
    if (machine->index() >= scenario.nodes - scenario.late_nodes) machine->cut_power();
    machine->install([this](sim::Process& process) { start_node(process); });
  }
  world.on_send = [this](sim::Machine& from, const Address& /*to*/, Lane lane, ByteView message) {
    if (from.listens() && lane != Lane::keeper) reach(moment_of(lane, message), from);
    if (!from.listens() && lane == Lane::bulk && on_clients_copy) on_clients_copy(from);
    if (lane == Lane::keeper && on_keepers_message) on_keepers_message(from, message);
  };
}

void Cluster::start_node(sim::Process& process) {
  NodeOptions options = scenario_.node_options;
  options.incarnation = world.random().bits();
  options.load_model = [this](ByteView plugin, const Settings& /*settings*/) {
    findings_.expect(std::ranges::equal(plugin, truth_.plugin), "a node loaded a damaged model");
    return truth_.model;
  };
  const size_t index = process.machine().index();
  nodes_[index] = nullptr;
  Keeper& keeper = process.emplace<TappedKeeper>(*this, process);
  nodes_[index] = &process.emplace<Node>(process.loop(), process.network(), process.disk(), keeper, options);
}

sim::Machine* Cluster::coordinator() const {
  const auto found = std::ranges::find_if(machines, [this](sim::Machine* machine) {
    const Node* node = nodes_[machine->index()];
    return machine->running() && !machine->process().paused() && node != nullptr && node->is_coordinator();
  });
  return found == machines.end() ? nullptr : *found;
}

bool Cluster::has_loaded(uint64_t run) const {
  return std::ranges::any_of(machines, [&](sim::Machine* machine) {
    const Node* node = nodes_[machine->index()];
    return machine->running() && node != nullptr && node->loaded_run() == run;
  });
}

std::vector<Address> Cluster::addresses() const {
  std::vector<Address> all;
  for (const sim::Machine* machine : machines) all.push_back(machine->address());
  return all;
}

void Cluster::reach(Moment moment, sim::Machine& actor) const {
  if (on_moment) on_moment(moment, actor);
}

}  // namespace halo::simulation
