#include "metadata_loss.hpp"

#include "cluster/metadata_file.hpp"
#include "keeper/recovery.hpp"
#include "rescue.hpp"

namespace halo::simulation {
namespace {

/// Longer than the keepers' search for newer metadata.
constexpr Duration operators_period = 45s;

bool is_keepers_file(const sim::Drive::Image::value_type& file) { return file.first.starts_with("keeper/"); }

}  // namespace

MetadataLoss::MetadataLoss(Cluster& cluster, Findings& findings, Suffices suffices, const Scenario& scenario)
    : cluster_(cluster),
      world_(cluster.world),
      random_(world_.random()),
      findings_(findings),
      suffices_(std::move(suffices)),
      may_split_(scenario.splits),
      has_early_replicas_(scenario.has_early_replicas),
      lesser_fault_rate_(random_.chance(0.4) ? 0 : 0.1 * random_.fraction()),
      terminal_(world_.add_client("recoverer")) {
  take_snapshot();
  cluster_.on_moment = [this](Moment moment, Machine& actor) { on_moment(moment, actor); };
  call_operator();
}

void MetadataLoss::take_snapshot() {
  Snapshot& snapshot = snapshots_.emplace_back();
  for (Machine* machine : cluster_.machines) snapshot[machine] = machine->drive().durable();
}

void MetadataLoss::on_moment(Moment moment, Machine& actor) {
  if (moment < Moment::commit) return;
  if (random_.chance(0.3)) take_snapshot();
  if (aim_ == moment && random_.chance(0.3)) return strike();
  if (random_.chance(lesser_fault_rate_))
    cause_lesser_fault(actor.listens() && random_.chance(0.4) ? actor : *random_.pick(cluster_.machines));
}

void MetadataLoss::cause_lesser_fault(Machine& victim) {
  if (!away_.empty()) return;
  const uint64_t kind = random_.below(5);
  spdlog::debug("FAULT: of kind {}, on {}", kind, victim.address());
  findings_.count("fault: a lesser one, between losses of the metadata");
  if (kind == 0) return keep_away(victim, 15s);
  if (kind == 1) victim.faults.disk_hangs = true;
  if (kind == 2) victim.faults.disk_slowdown = 200;
  if (kind == 3)
    victim.faults.disk_fails = [](const std::string& path) { return path.starts_with("entries/"); };
  if (kind == 4) victim.process().network().reset_connections(0.5);
  world_.after(random_.within({0s, 20s}), [&victim] { victim.faults = {}; });
}

void MetadataLoss::relent() {
  lesser_fault_rate_ = 0;
  for (Machine* machine : cluster_.machines) machine->faults = {};
}

void MetadataLoss::strike_soon() {
  const std::array moments{Moment::commit, Moment::persisted, Moment::announced};
  aim_ = random_.pick(moments);
  world_.after(random_.within({0s, 10s}), aiming_.guard([this] { strike(); }));
}

/// Spares hold the metadata too, and may lose it as well.
void MetadataLoss::strike() {
  aim_.reset();
  aiming_.cancel();
  if (may_split_ && cluster_.machines.size() >= 4 && random_.chance(0.7)) return split();
  keeping::RegisterState newest;
  for (Machine* machine : cluster_.machines) {
    if (keeping::RegisterState own = saved_by(*machine).register_state(); own.version() > newest.version())
      newest = own;
  }
  const bool takes_spares = random_.chance(0.7);
  std::vector<Machine*> losers, others;
  for (Machine* machine : cluster_.machines) {
    const bool loses = keeping::voters_of(newest).contains(machine->address()) ||
                       (takes_spares && saved_by(*machine).has_register_state());
    (loses ? losers : others).push_back(machine);
  }
  for (Machine* machine : losers) machine->cut_power();
  const std::set<uint64_t> synced_orders = known_orders_on_disks();
  // Some of those keep all their files, and are among the replicas that may come late.
  if (random_.chance(0.6)) {
    for (size_t left = random_.below(losers.size() / 2 + 1); left > 0; --left) {
      others.push_back(random_.pick(losers));
      std::erase(losers, others.back());
      roll_back({others.back()}, /*whole_disks=*/false);
      keep_away(*others.back(), 3s);
    }
  }
  roll_back(losers, /*whole_disks=*/!others.empty() && random_.chance(0.8) && suffices_(others));
  for (Machine* machine : losers) keep_away(*machine, 3s);
  const bool replicas_are_late = random_.chance(0.6);
  // The short delay brings them back before a run that went on from an old step has caught up.
  const Duration lateness = has_early_replicas_ && random_.chance(0.5) ? 20s : 4min;
  for (Machine* machine : others) {
    if (replicas_are_late || random_.chance(0.3)) keep_away(*machine, replicas_are_late ? lateness : 3s);
  }
  for (Machine* machine : cluster_.machines) survivals_[machine] = machine->drive().durable();
  // A strike spares every step that was confirmed, but not every stop or resume.
  std::ranges::set_difference(synced_orders, known_orders_on_disks(),
                              std::inserter(lost_orders_, lost_orders_.end()));
  operators_attempts_ = 0;
}

std::set<uint64_t> MetadataLoss::known_orders_on_disks() const {
  std::set<uint64_t> orders;
  for (Machine* machine : cluster_.machines) {
    for (const auto& [path, bytes] : machine->drive().durable()) {
      const auto known = cluster_.clients_heard.states.find(run_of_metadata_file_path(path).value_or(0));
      if (known == cluster_.clients_heard.states.end()) continue;
      const RunMetadata run = run_in(decode_metadata_file(*bytes));
      if (std::ranges::count(run.orders(), known->second.order) > 0) orders.insert(known->second.order);
    }
  }
  return orders;
}

/// The machines of one side may come back with older metadata too.
void MetadataLoss::split() {
  std::vector<Machine*> rest = cluster_.machines;
  for (size_t left = 2 + random_.below(rest.size() - 3); left > 0; --left) {
    side_.push_back(random_.pick(rest));
    std::erase(rest, side_.back());
    spdlog::debug("FAULT: {} is on the other side of a split", side_.back()->address());
  }
  findings_.count("fault: the cluster is split, and both sides go on");
  world_.partition(side_);
  if (random_.chance(0.5)) {
    for (Machine* machine : side_) machine->cut_power();
    roll_back(side_, /*whole_disks=*/false);
    for (Machine* machine : side_) keep_away(*machine, 3s);
  }
  has_split_ = true;
  operators_attempts_ = 0;
  world_.after(random_.within({1min, 5min}), [this] {
    spdlog::debug("FAULT ENDS: the split");
    for (Machine* machine : cluster_.machines) survivals_[machine] = machine->drive().durable();
    side_.clear();
    world_.heal();
  });
}

/// The operator believes the side that waits, and declares the other gone.
void MetadataLoss::recover_one_side(const Machine& waiting) {
  const auto is_on_side = [this](const Machine* machine) { return std::ranges::count(side_, machine) > 0; };
  std::vector<std::string> gone;
  std::vector<Address> contacts;
  for (Machine* machine : cluster_.machines) {
    const bool is_beside = is_on_side(machine) == is_on_side(&waiting);
    (is_beside ? contacts : gone).push_back(machine->address());
    is_beside ? world_.mend(terminal_, *machine) : world_.cut(terminal_, *machine);
    is_beside ? world_.mend(*machine, terminal_) : world_.cut(*machine, terminal_);
  }
  findings_.count("an operator recovers one side of a split");
  recover(contacts, gone);
}

void MetadataLoss::roll_back(const std::vector<Machine*>& losers, bool whole_disks) {
  const uint64_t way = random_.below(4);
  findings_.count(fmt::format("fault: {} {}", whole_disks ? "the voters' disks are" : "metadata is",
                              way == 0   ? "lost"
                              : way == 1 ? "old or lost"
                                         : "from one earlier time"));
  has_lost_files_ |= whole_disks;
  const Snapshot& common = random_.chance(0.3) ? snapshots_.back() : random_.pick(snapshots_);
  for (Machine* machine : losers) {
    sim::Drive::Image image = (way == 1 ? random_.pick(snapshots_) : common).at(machine);
    if (way == 0 || (way == 1 && random_.chance(0.3))) image.clear();
    if (!whole_disks) {
      std::erase_if(image, std::not_fn(is_keepers_file));
      std::ranges::remove_copy_if(machine->drive().durable(), std::inserter(image, image.end()),
                                  is_keepers_file);
    }
    machine->drive().restore(image);
    spdlog::debug("FAULT: {} of {} goes back to generation {}", whole_disks ? "the disk" : "the metadata",
                  machine->address(), saved_by(*machine).register_state().generation());
    if (!saved_by(*machine).has_register_state()) emptied_.insert(machine);
  }
}

void MetadataLoss::keep_away(Machine& machine, Duration longest) {
  random_.chance(0.3) ? machine.pause() : random_.chance(0.5) ? machine.crash() : machine.cut_power();
  away_.insert(&machine);
  world_.after(random_.within({longest / 4, longest}), [this, &machine] {
    away_.erase(away_.find(&machine));
    if (away_.contains(&machine)) return;
    spdlog::debug("FAULT ENDS: {} is back", machine.address());
    machine.resume();
    machine.start();
  });
}

/// The operator names the machines that have no metadata, and those that are away although they will return.
/// If that does not help, it names them all.
void MetadataLoss::call_operator() {
  world_.after(operators_period, [this] { call_operator(); });
  const auto is_waiting = [this](Machine* machine) {
    return machine->running() && !machine->process().paused() && !cluster_.keepers_waiting[machine].empty();
  };
  terminal_.crash();
  const auto waiting = std::ranges::find_if(cluster_.machines, is_waiting);
  if (waiting == cluster_.machines.end()) {
    // The cluster must not answer as if such an order had never been given. Only an operator can give it up.
    const auto is_lost = [this](const auto& state) { return lost_orders_.contains(state.second.order); };
    const KnownCluster& known =
        cluster_.clients_awaiting_an_order.empty() ? cluster_.clients_know : cluster_.clients_heard;
    if (is_over() && std::ranges::any_of(known.states, is_lost)) {
      findings_.count("an operator gives up an order that no disk has");
      recover(cluster_.addresses(), {});
    }
    return emptied_.clear();
  }
  if (!side_.empty()) return recover_one_side(**waiting);
  std::vector<std::string> gone;
  const bool names_all = ++operators_attempts_ > 2;
  for (Machine* machine : cluster_.machines) {
    if (names_all || emptied_.contains(machine) || away_.contains(machine))
      gone.push_back(machine->address());
  }
  findings_.count(names_all ? "an operator declares every machine gone" : "an operator recovers");
  recover(cluster_.addresses(), gone);
}

void MetadataLoss::recover(const std::vector<Address>& contacts, const std::vector<std::string>& gone) {
  spdlog::debug("OPERATOR: recover --gone {}", fmt::join(gone, " "));
  sim::Process& process = terminal_.restart();
  const auto progress = [](const std::string& obstacle) { spdlog::debug("recover: {}", obstacle); };
  process.emplace<Recovery>(process.loop(), process.network(), contacts, gone, progress,
                            cluster_.clients_know);
}

}  // namespace halo::simulation
