#include "surplus_auditor.hpp"

#include "checkpoint/wire.hpp"

namespace halo::simulation {

SurplusAuditor::SurplusAuditor(const Scenario& scenario, Cluster& cluster, Findings& findings)
    : scenario_(scenario), cluster_(cluster), findings_(findings) {
  cluster_.on_commit = [this](const sim::Machine& by, const CommittedValue& value) { commits_[&by] = value; };
  cluster_.on_nodes_copy = std::bind_front(&SurplusAuditor::note_message, this);
  for (sim::Machine* machine : cluster_.machines)
    machine->drive().on_removal = [this, machine](const std::string& path) { note_removal(*machine, path); };
}

SurplusAuditor::~SurplusAuditor() {
  cluster_.on_commit = nullptr;
  cluster_.on_nodes_copy = nullptr;
  for (sim::Machine* machine : cluster_.machines) machine->drive().on_removal = nullptr;
}

void SurplusAuditor::note_message(const sim::Machine& from, const Address& to, ByteView message) {
  const checkpoint_wire::Request request = checkpoint_wire::decode(Bytes(message)).envelope.request();
  if (!request.copy().is_surplus() || request.copy().again()) return;
  const std::string& name = request.shard();
  const SaveId id = id_in_name(name).value();
  findings_.expect(id.epoch != 0 || !name.ends_with(".blob"), "a copy of the model {} is called surplus",
                   name);
  const Metadata metadata = commits_.contains(&from) ? decode_metadata(commits_.at(&from).value) : Metadata();
  if (const RunMetadata* run = find_run(metadata, id.run); run != nullptr && run->phase() == RUN_ACTIVE) {
    findings_.expect(id != last_save_of(*run) && id != previous_save_of(*run) && id != last_segment_of(*run),
                     "a copy of {}, which the run has yet to pass, is called surplus", name);
  }
  ordered_.emplace(to, name);
}

void SurplusAuditor::note_removal(sim::Machine& machine, const std::string& name) {
  const Copy copy(machine.address(), name);
  const std::shared_ptr<const Bytes> bytes = machine.drive().durable(name);
  deleted_.erase(copy);
  if (ordered_.erase(copy) == 0 || !bytes) return;
  const size_t others = std::ranges::count_if(cluster_.machines, [&](sim::Machine* other) {
    const std::shared_ptr<const Bytes> its = other->drive().durable(name);
    return other != &machine && its && std::ranges::equal(*its, *bytes);
  });
  if (others < copies_to_stay(name)) return;
  findings_.count("a surplus copy is deleted");
  deleted_.insert(copy);
}

/// An import outlives any two machines, and a blob has a copy to spare.
size_t SurplusAuditor::copies_to_stay(const std::string& name) const {
  const SaveId id = id_in_name(name).value();
  const bool is_imported = id.epoch == 0 && !id.is_recording;
  return std::max(scenario_.definition.copies(), is_imported ? 3U : 2U) + (is_blob(name) ? 1 : 0);
}

}  // namespace halo::simulation
