#include "cluster/coordinator/epochs/resizer.hpp"

#include <fmt/ranges.h>

namespace halo {
namespace {

constexpr Duration crew_period = 1s;

}  // namespace

bool Resizer::advance(const RunRecord& run, Epoch& epoch, Enrolments& nodes) {
  if (!epoch.reached_step()) return false;
  const bool dismissed = dismiss(epoch, nodes);
  const Duration now = services_.loop.now();
  if (std::exchange(roster_version_, roster_.version()) != roster_.version() || now >= next_look_) {
    next_look_ = now + crew_period;
    look_at_crew(run, epoch, nodes);
  }
  retire(run, epoch);
  return admit(run, epoch, nodes) || dismissed;
}

/// A node begins to leave only if those that already step are enough without it.
void Resizer::look_at_crew(const RunRecord& run, Epoch& epoch, const Enrolments& nodes) {
  if (run.definition().balance_off() && roster_.members().size() > nodes.size())
    launcher_.expect_equal_boxes(nodes);
  const Crew crew = launcher_.crew(run);
  newcomers_.clear();
  const std::vector<std::string> names = epoch.node_names();
  const std::set<std::string> stepping(names.begin(), names.end());
  std::set<std::string> leaving = stepping;
  for (const Member* member : crew.nodes) {
    leaving.erase(member->name());
    if (crew.lack.empty() && !nodes.contains(member->name())) newcomers_[member->name()] = member->enrolment;
  }
  launcher_.supply_model(run, newcomers_);

  const auto is_out = [&](const std::string& name) {
    return !stepping.contains(name) || leaving.contains(name);
  };
  if (!leaving.empty() && !crew_without(roster_, run.definition(), is_out).lack.empty()) leaving.clear();
  epoch.vacate(leaving);
}

bool Resizer::admit(const RunRecord& run, Epoch& epoch, Enrolments& nodes) {
  std::vector<std::string> ready;
  for (const auto& [name, enrolment] : newcomers_) {
    if (roster_.find(name)->latest.loaded_run() == run.id()) ready.push_back(name);
  }
  epoch.expect_newcomers(!ready.empty() && roster_.settled());
  if (!epoch.can_add_nodes()) return false;

  std::vector<std::string> names = epoch.node_names();
  for (const std::string& name : ready) {
    names.push_back(name);
    nodes.insert(newcomers_.extract(name));
    launcher_.note_work(*roster_.find(name));
  }
  change_to(names, run, epoch);
  services_.log("from step {}, epoch {} is on {} nodes, with {}", epoch.membership().first_step(),
                epoch.number(), names.size(), fmt::join(ready, ", "));
  return true;
}

/// The last node takes each place that falls free, so that few links of the tree change.
void Resizer::retire(const RunRecord& run, Epoch& epoch) {
  const std::vector<std::string> vacated = epoch.vacated_nodes();
  if (vacated.empty()) return;
  std::vector<std::string> names = epoch.node_names();
  for (const std::string& name : vacated) {
    std::swap(*std::ranges::find(names, name), names.back());
    names.pop_back();
  }
  change_to(names, run, epoch);
  services_.log("from step {}, epoch {} is on {} nodes, without {}", epoch.membership().first_step(),
                epoch.number(), names.size(), fmt::join(vacated, ", "));
}

/// The roll call brings inventories that list the last copies which those nodes were given.
bool Resizer::dismiss(Epoch& epoch, Enrolments& nodes) {
  const std::vector<std::string> departed = epoch.take_departed();
  if (departed.empty()) return false;
  for (const std::string& name : departed) nodes.erase(name);
  roster_.call_roll();
  return true;
}

void Resizer::change_to(const std::vector<std::string>& names, const RunRecord& run, Epoch& epoch) {
  epoch.note_speeds(roster_.speeds());
  epoch.change_nodes(team_of(names, roster_, run.definition(), roster_.speeds()));
}

}  // namespace halo
