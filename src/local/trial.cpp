#include "local/trial.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <csignal>

#include "cluster/memory.hpp"
#include "output/import/apart.hpp"
#include "output/import/import.hpp"

namespace halo {
namespace {

std::function<Bytes()> copies_of(const std::optional<std::vector<Bytes>>& chunks) {
  if (!chunks) return nullptr;
  return [&all = *chunks, next = size_t{0}]() mutable {
    return next < all.size() ? Bytes(ByteView(all[next++])) : Bytes();
  };
}

}  // namespace

// A rule that sleeps uses no processor.
void allow_step_of(uint64_t updates) {
  const auto seconds = static_cast<unsigned>(30 + updates / 2000);
  ApartOutput::show_progress(seconds);
  alarm(20 * seconds);
}

TrialRoom::TrialRoom(const World& world, uint64_t agents, MachineShare share)
    : most_bytes_(memory_budget(share.memory_bytes != 0 ? share.memory_bytes : usable_memory_bytes())),
      agents_(agents) {
  constexpr uint64_t updates_for_a_thread = 20'000, bytes_beside_fields = 100;
  for (const GridSettings& grid : world.grids) voxels_ += VoxelRange{{}, grid.voxels}.count();
  uint64_t agent_bytes = 0;
  for (const Schema& kind : world.kinds) agent_bytes = std::max<uint64_t>(agent_bytes, kind.bytes);
  state_bytes_ = static_cast<double>(agents * (agent_bytes + bytes_beside_fields)) + grid_memory_bytes(world);
  threads_ = std::min<uint64_t>(share.threads != 0 ? share.threads : usable_cores(),
                                1 + updates_in_step(agents) / updates_for_a_thread);
}

TrialStart start_at(const std::shared_ptr<SavedRun>& run, const Manifest& state, const ModelPtr& model) {
  const Import import = import_state(model, run, state, run->definition().seed());
  TrialStart start{seed_of(run->definition()), state.id.step, import.meter_reach, std::vector<Bytes>()};
  for (Bytes chunk; !(chunk = import.next_chunk()).empty();)
    start.chunks->push_back(std::exchange(chunk, {}));
  return start;
}

std::optional<TrialStart> beginning_of(const std::shared_ptr<SavedRun>& run, const ModelPtr& model) try {
  if (run->definition().import_hash().empty()) return TrialStart{seed_of(run->definition())};
  const std::optional<SaveId> import = import_of(run->metadata());
  if (!import) return std::nullopt;
  return start_at(run, run->listing(*import).manifest, model);
} catch (const std::runtime_error&) {
  return std::nullopt;
}

Trial::Trial(const ModelPtr& model, const TrialStart& start, const TrialRoom& room, int trials)
    : UnsavedRun({.model = model,
                  .seed = start.seed,
                  .first_step = start.step,
                  .meter_reach = start.meter_reach,
                  .next_chunk = copies_of(start.chunks),
                  .threads = room.threads_,
                  .most_bytes = room.most_bytes_ / (trials + int{start.chunks.has_value()}),
                  .steps_at_a_time = 1,
                  .take = [this, &room](const SavedStep& rows) {
                    for (const LedgerRow& row : rows.ledger()) {
                      allow_step_of(room.updates_in_step(row.agents()));
                      most_agents = std::max(most_agents, row.agents());
                      observed += checksum(view_of(row.SerializeAsString()));
                      updates += room.updates_in_step(row.agents());
                    }
                    if (updates > most_updates) throw std::runtime_error("the trial takes too long");
                  }}) {
  allow_step_of(room.updates_in_step(room.agents_));
}

std::optional<std::string> try_apart(const std::function<std::string()>& trials) try {
  const auto work = [&](ApartOutput& output) {
    const int nowhere = open("/dev/null", O_WRONLY | O_CLOEXEC);
    dup2(nowhere, STDOUT_FILENO), dup2(nowhere, STDERR_FILENO);
    std::signal(SIGALRM, SIG_DFL);
    const std::string answer = trials();
    output.write(answer.data(), answer.size());
  };
  return text_in(read_apart("a trial", work).get());
} catch (const BadInput&) {
  return std::nullopt;
}

}  // namespace halo
