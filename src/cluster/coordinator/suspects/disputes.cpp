#include "cluster/coordinator/suspects/disputes.hpp"

#include <fmt/ranges.h>

namespace halo {

const RunMetadata* dispute_of(const Metadata& metadata, const Member& member) {
  for (const RunMetadata& run : metadata.runs()) {
    const auto is_it = [&](const auto& node) {
      return node.first == member.name() ||
             (!run.definition().share_machines() && node.second == member.status().machine());
    };
    if (member.latest.dispute().run() == run.id() || std::ranges::any_of(run.disputed_nodes(), is_it))
      return &run;
  }
  return nullptr;
}

std::string warning_of_disputes(const RunMetadata& run) {
  std::set<std::string> names;
  for (const auto& node : run.disputed_nodes()) names.insert(node.first);
  if (names.empty()) return "";
  return fmt::format(
      "nodes {} did not agree on a region's bits, so a machine is faulty or the model is impure; the steps "
      "from before that may be wrong: check them with `halo verify --sample`, and the model with `halo "
      "check`",
      fmt::join(names, ", "));
}

bool Disputes::note(const Member& heir) {
  const wire::Dispute& dispute = heir.latest.dispute();
  const RunMetadata* run =
      dispute.run() != 0 && registry_.ready() ? find_run(registry_.metadata(), dispute.run()) : nullptr;
  if (run == nullptr || run->disputed_nodes().contains(heir.name())) return false;
  for (const std::string& name : {heir.name(), dispute.node()}) {
    const Member* member = membership_.find(name);
    if (!name.empty()) unstored_[run->id()].try_emplace(name, member ? member->status().machine() : "");
  }
  return true;
}

void Disputes::store() {
  if (unstored_.empty() || !registry_.idle()) return;
  registry_.change([&](Metadata& metadata) {
    for (RunMetadata& run : *metadata.mutable_runs()) {
      const auto nodes = unstored_.find(run.id());
      if (nodes != unstored_.end())
        run.mutable_disputed_nodes()->insert(nodes->second.begin(), nodes->second.end());
    }
  });
  unstored_.clear();
}

}  // namespace halo
