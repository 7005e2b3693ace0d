#include "web/bulletin.hpp"

#include <nlohmann/json.hpp>

namespace halo::web {
namespace {

using nlohmann::json;

json describe(const StepSplit& step) {
  return {{"compute", step.compute()},
          {"exchange", step.codec() + step.hand_over()},
          {"saving", step.capture()},
          {"waiting", step.waiting()}};
}

json describe(const Figures& figures) {
  return {{"mean_step", describe(figures.mean_step())},
          {"step_ms_p99", figures.step_ms_p99()},
          {"step_ms_max", figures.step_ms_max()},
          {"updates", figures.updates()},
          {"stepping_seconds", figures.stepping_seconds()},
          {"imbalance", figures.imbalance_median()},
          {"halo_bytes_per_ghost", figures.halo_bytes_per_ghost()},
          {"saves", figures.saves()},
          {"save_bytes", figures.save_bytes()},
          {"mean_save_seconds", figures.mean_save_seconds()}};
}

json describe(const RunStatus& run) {
  const RunDefinition& definition = run.definition();
  json films = json::array();
  for (const RecordOptions::Frames& film : definition.recording().frames())
    films.push_back({{"name", film.name()}, {"frames", frames_of(run, film.name())}});
  return {{"id", run.run()},
          {"name", definition.name()},
          {"owner", definition.owner()},
          {"model", definition.model_name()},
          {"seed", std::to_string(definition.seed())},
          {"settings", std::map(definition.settings().begin(), definition.settings().end())},
          {"first_step", definition.first_step()},
          {"last_step", definition.steps()},
          {"phase", RunPhase_Name(run.phase())},
          {"reason", run.reason()},
          {"step", std::max(run.step(), run.saved_step())},
          {"saved_step", run.has_saved_step() ? json(run.saved_step()) : json()},
          {"agents", run.agents()},
          {"digest", run.digest()},
          {"copies", run.copies()},
          {"machines", run.machines()},
          {"storage", Storage_Name(run.storage())},
          {"frames", frames_of(run)},
          {"films", films},
          {"step_ms", run.figures().step_ms_p50()},
          {"costs", describe(run.figures())}};
}

json describe(const NodeStatus& node) {
  json all = {{"name", node.name()},
              {"state", NodeStatus::State_Name(node.state())},
              {"agents", node.agents()},
              {"memory_bytes", node.memory_bytes()}};
  all.update(describe(node.recent_step()));
  return all;
}

std::vector<uint64_t> recorded_frames_of(const RunStatus& run, const std::string& name) {
  constexpr uint64_t most_frames = 1000;
  const auto& films = run.definition().recording().frames();
  const auto film = std::ranges::find(films, name, &RecordOptions::Frames::name);
  if (film == films.end() || !run.has_saved_step()) return {};
  const uint64_t every = film->every(), last = run.saved_step() / every;
  const uint64_t first = run.recorded_from() / every + (run.recorded_from() % every == 0 ? 0 : 1);
  std::vector<uint64_t> steps;
  for (uint64_t frame = first; frame < last; frame += std::bit_ceil((last - first - 1) / most_frames + 1))
    steps.push_back(frame * every);
  if (first <= last) steps.push_back(last * every);
  return steps;
}

}  // namespace

std::vector<uint64_t> frames_of(const RunStatus& run, const std::string& film) {
  if (!film.empty()) return recorded_frames_of(run, film);
  std::vector<uint64_t> steps(run.kept_steps().begin(), run.kept_steps().end());
  if (run.has_saved_step() && (steps.empty() || steps.back() < run.saved_step()))
    steps.push_back(run.saved_step());
  return steps;
}

std::string News::to_json() const {
  json all = story.to_json();
  all["trouble"] = trouble;
  all["run"] = run() != nullptr ? describe(*run()) : json();
  all["nodes"] = json::array();
  for (const NodeStatus& node : cluster.nodes()) all["nodes"].push_back(describe(node));
  return all.dump(-1, ' ', false, json::error_handler_t::replace);
}

void Bulletin::post(ClusterStatus cluster) {
  const std::lock_guard lock(mutex_);
  if (cluster.runs().empty() || !is_latest(cluster.runs().rbegin()->run())) news_.story = {};
  news_.cluster = std::move(cluster);
  news_.trouble.clear();
  if (const RunStatus* run = news_.run()) news_.story.note_rebalances(*run);
}

void Bulletin::post(uint64_t run, const SavedStep& saved) {
  const std::lock_guard lock(mutex_);
  if (!is_latest(run)) return;
  news_.story.add(saved);
  // An event comes sooner than the next status, and the page should name one step throughout.
  RunStatus& status = *news_.cluster.mutable_runs()->rbegin();
  if (saved.step() <= status.saved_step()) return;
  status.set_saved_step(saved.step());
  status.set_agents(saved.agents());
  status.set_digest(saved.digest());
}

void Bulletin::post(uint64_t run, const Rollback& recovery) {
  const std::lock_guard lock(mutex_);
  if (is_latest(run)) news_.story.add(recovery);
}

void Bulletin::post_trouble(std::string trouble) {
  const std::lock_guard lock(mutex_);
  news_.trouble = std::move(trouble);
}

}  // namespace halo::web
