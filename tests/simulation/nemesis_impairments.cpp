// Faults that leave nodes running and in touch with a coordinator, but unfit to step beside the others.
// Each spares enough machines for the run to go on while it lasts.
#include "nemesis.hpp"

namespace halo::simulation {

void Nemesis::list_impairments() {
  add(
      "many links broken", 12, [this](Machine& victim) { break_links(victim); },
      [this](Machine&) { world_.heal(); });
  add(
      "some nodes cannot load the model", 8, [this](Machine& victim) { spoil_loaders(victim); },
      [this](Machine&) { cluster_.cannot_load.clear(); });
}

/// As many machines as the run needs, or all that could step. `first` is one of them, if it could.
std::vector<sim::Machine*> Nemesis::choose_spared(Machine& first) {
  std::vector<Machine*> usable = cluster_.machines, spared;
  std::erase_if(usable, [&](Machine* one) { return one == destroyed_ || users_.has_drained(*one); });
  while (spared.size() < machines_needed_ && !usable.empty()) {
    const bool takes_first = std::ranges::count(usable, &first) != 0;
    std::erase(usable, spared.emplace_back(takes_first ? &first : random_.pick(usable)));
  }
  return spared;
}

/// One machine still reaches all. Any other link may break, one way or both.
void Nemesis::break_links(Machine& hub) {
  const std::vector<Machine*> spared = choose_spared(hub);
  const auto is_spared = [&](Machine* machine) { return std::ranges::count(spared, machine) != 0; };
  const std::array shares{0.15, 0.3, 0.6, 1.0};
  const double share = random_.pick(shares);
  for (Machine* one : cluster_.machines) {
    for (Machine* other : cluster_.machines) {
      if (one->index() >= other->index() || spared.empty() || one == spared[0] || other == spared[0])
        continue;
      if ((is_spared(one) && is_spared(other)) || !random_.chance(share)) continue;
      const uint64_t ways = 1 + random_.below(3);
      spdlog::debug("FAULT: {} {} {} is cut", one->address(), std::array{"->", "<-", "<->"}[ways - 1],
                    other->address());
      if ((ways & 1) != 0) world_.cut(*one, *other);
      if ((ways & 2) != 0) world_.cut(*other, *one);
    }
  }
}

/// Each restarts, and so loses the model that it had loaded.
void Nemesis::spoil_loaders(Machine& first_spared) {
  const std::vector<Machine*> spared = choose_spared(first_spared);
  for (Machine* machine : cluster_.machines) {
    if (std::ranges::count(spared, machine) != 0 || !machine->running() || random_.chance(0.5)) continue;
    spdlog::debug("FAULT: {} cannot load the model", machine->address());
    cluster_.cannot_load.insert(machine);
    machine->crash();
    world_.after(random_.within({0s, 5s}), [this, machine] { start(*machine); });
  }
}

void Nemesis::break_links_for_good() {
  Machine* const coordinator = cluster_.coordinator();
  break_links(coordinator != nullptr && random_.chance(0.5) ? *coordinator : anyone());
}

std::vector<std::pair<sim::Machine*, sim::Machine*>> Nemesis::links_that_voters_lack() const {
  keeping::RegisterState newest;
  for (Machine* machine : cluster_.machines) {
    const keeping::Saved saved = saved_by(*machine);
    if (saved.register_state().version() > newest.version()) newest = saved.register_state();
  }
  const std::set<Address> voters = keeping::voters_of(newest);
  std::optional<std::vector<std::pair<Machine*, Machine*>>> fewest;
  for (const Address& address : voters) {
    Machine* const one = world_.find(address);
    std::vector<std::pair<Machine*, Machine*>> broken;
    for (const Address& peer : voters) {
      Machine* const other = world_.find(peer);
      if (!world_.reaches(*one, *other) || !world_.reaches(*other, *one)) broken.emplace_back(one, other);
    }
    const size_t may_stay_broken = (voters.size() - 1) / 2;
    broken.resize(broken.size() - std::min(broken.size(), may_stay_broken));
    if (!fewest || broken.size() < fewest->size()) fewest = broken;
  }
  return fewest.value_or(std::vector<std::pair<Machine*, Machine*>>());
}

void Nemesis::spoil_loaders_for_good() { spoil_loaders(anyone()); }

}  // namespace halo::simulation
