#include "rescue.hpp"

namespace halo::simulation {

keeping::Saved saved_by(sim::Machine& machine) {
  const std::shared_ptr<const Bytes> bytes = machine.drive().durable(keeping::saved_path);
  try {
    return bytes ? keeping::decode_saved(*bytes) : keeping::Saved();
  } catch (const Corrupt&) {
    return {};
  }
}

Rescue::Rescue(Cluster& cluster, const sim::Machine& destroyed, const bool& others_were_away)
    : cluster_(cluster), destroyed_(destroyed), others_were_away_(others_were_away) {
  cluster.on_keepers_message = [this](const sim::Machine& from, ByteView message) {
    keeping::Envelope envelope;
    if (envelope.ParseFromArray(message.data(), static_cast<int>(message.size())) && envelope.has_vote())
      incarnations_[from.address()] = envelope.vote().incarnation();
  };
}

bool Rescue::is_due() const {
  if (!is_asked_for()) return false;
  keeping::RegisterState newest;
  for (sim::Machine* machine : cluster_.machines) {
    keeping::RegisterState metadata = saved_by(*machine).register_state();
    if (metadata.version() > newest.version()) newest = std::move(metadata);
  }
  if (newest.generation() == 0) return cluster_.etcd.bootstraps() == 0;
  return others_were_away_ && (cannot_decide(newest.voters()) || cannot_decide(newest.outgoing()));
}

bool Rescue::is_asked_for() const {
  return std::ranges::any_of(cluster_.keepers_waiting, [this](const auto& entry) {
    return entry.first != &destroyed_ && entry.second.find(destroyed_.address()) != std::string::npos;
  });
}

bool Rescue::cannot_decide(const keeping::VoterIds& voters) const {
  if (std::ranges::count(voters, destroyed_.address(), &keeping::VoterId::address) == 0) return false;
  const auto has_restarted = [this](const keeping::VoterId& voter_id) {
    const auto known = incarnations_.find(voter_id.address());
    return voter_id.address() != destroyed_.address() && known != incarnations_.end() &&
           known->second != voter_id.incarnation();
  };
  return voters.size() == 2 || (voters.size() == 3 && std::ranges::any_of(voters, has_restarted));
}

}  // namespace halo::simulation
