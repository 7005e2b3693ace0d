#include "many_runs.hpp"

#include "cluster/id_set.hpp"
#include "cluster/latest_runs.hpp"
#include "cluster/metadata_file.hpp"
#include "metadata_loss.hpp"
#include "support/stored_manifests.hpp"
#include "surplus_auditor.hpp"
#include "watcher.hpp"

namespace halo::simulation {
namespace {

constexpr Duration longest_wait = 20min;

/// What the user has been told of a run.
struct Promise {
  uint64_t progress = 0;  ///< the last announced step plus one
  bool may_be_forgotten = false;
  bool is_forgotten = false;
};

class ManyRuns {
 public:
  ManyRuns(const Scenario& scenario, const Truth& truth, Cluster& cluster, Findings& findings)
      : scenario_(scenario),
        truth_(truth),
        cluster_(cluster),
        findings_(findings),
        random_(cluster.world.random()),
        user_(cluster.world.add_client("user")),
        client_(&make_client(cluster, user_.process())),
        loss_(
            cluster, findings, [this](const auto& machines) { return holds_all_promised(machines); },
            scenario),
        surplus_(scenario, cluster, findings) {}

  void play() {
    submit();
    for (size_t losses = 1 + random_.below(3); losses > 0; --losses) {
      for (size_t commands = random_.below(5); commands > 0; --commands) give_any_command();
      loss_.strike_soon();
      while (!loss_.is_over() && findings_.violation.empty()) give_any_command();
      await_whole_cluster();
      const ClusterStatus cluster = status();
      for (const RunStatus& run : cluster.runs()) expect_replicas_to_have_kept(run.run());
    }
    loss_.relent();
    await_whole_cluster();
    const ClusterStatus cluster = status();
    for (const RunStatus& run : cluster.runs()) last_runs_.push_back(run.run());
    for (size_t next = 0; next < last_runs_.size(); ++next) {
      if (!loss_.has_lost_files()) expect_files_on_disk(last_runs_[next]);
      finish_and_read(last_runs_[next]);
    }
    forget_everything();
  }

 private:
  void await(const std::function<bool()>& goal, const char* what) {
    const bool came =
        cluster_.world.run_until([&] { return !findings_.violation.empty() || goal(); }, longest_wait);
    findings_.expect(came, "gave up waiting for {}", what);
  }

  void wait(Duration time) { cluster_.world.run_for(time); }

  /// A request that takes longer than `patience` is given up, and may still take effect.
  template <class Value>
  std::optional<Answer<Value>> answer_to(const std::function<void(Client::Done<Value>)>& request,
                                         Duration patience) {
    if (!findings_.violation.empty()) return std::nullopt;
    std::optional<Answer<Value>> answer;
    request([&](Answer<Value> given) { answer = std::move(given); });
    cluster_.world.run_until([&] { return answer.has_value(); }, patience);
    if (!answer) client_ = &make_client(cluster_, user_.restart());
    return answer;
  }

  template <class Value>
  std::optional<Value> ask(const std::function<void(Client::Done<Value>)>& request, Duration patience = 90s) {
    const std::optional<Answer<Value>> answer = answer_to<Value>(request, patience);
    return answer && !answer->refusal ? std::optional(answer->value) : std::nullopt;
  }

  ClusterStatus status() {
    const ClusterStatus cluster =
        ask<ClusterStatus>([&](auto done) { client_->status(done); }).value_or(ClusterStatus());
    const auto active = std::ranges::count(cluster.runs(), RUN_ACTIVE, &RunStatus::phase);
    findings_.expect(active <= 1, "{} runs are active", active);
    for (const RunStatus& run : cluster.runs()) {
      findings_.expect(run.phase() != RUN_FAILED, "a run failed: {}", run.reason());
      note_name(run);
    }
    return cluster;
  }

  void note_name(const RunStatus& run) {
    const std::string& name = names_.try_emplace(run.run(), run.definition().name()).first->second;
    findings_.expect(name == run.definition().name(), "two runs have the id {}", run.run());
  }

  void give_any_command() {
    wait(random_.within({0s, random_.chance(0.8) ? 2s : 20s}));
    const ClusterStatus cluster = status();
    if (cluster.runs().empty() || random_.chance(0.3)) return submit();
    const uint64_t id = random_.pick(cluster.runs()).run();
    const uint64_t choice = random_.below(5);
    if (choice == 0) return forget(id);
    if (choice == 1) ask<RunStatus>([&](auto done) { client_->stop(0, done, random_.chance(0.3)); });
    if (choice == 2) ask<RunStatus>([&](auto done) { client_->resume(id, last_step(), done); });
  }

  uint64_t last_step() const { return scenario_.definition.steps(); }

  void submit() {
    Submission submission{scenario_.definition, truth_.plugin};
    submission.definition.set_name(std::to_string(++submissions_));
    if (random_.chance(0.5)) submission.definition.set_steps(last_step() - random_.below(3));
    if (scenario_.imports) {
      submission.model = truth_.model;
      submission.next_chunk = [this, next = size_t{0}]() mutable {
        return next < truth_.first_chunks.size() ? truth_.first_chunks[next++] : Bytes();
      };
      submission.read_again = [unread = submission.next_chunk] { return unread; };
    }
    submission.forget_earlier_runs = random_.chance(0.15);
    for (auto& [id, promise] : promises_) promise.may_be_forgotten |= submission.forget_earlier_runs;
    const auto answer = answer_to<RunStatus>([&](auto done) { client_->submit(submission, done); }, 90s);
    if (!answer) unanswered_names_.insert(submission.definition.name());
    if (!answer || answer->refusal) return;
    const RunStatus* run = &answer->value;
    spdlog::debug("USER: run {} is confirmed", run->run());
    findings_.count("a run is confirmed");
    note_name(*run);
    promises_[run->run()];
    watch(run->run(),
          make_client(cluster_, cluster_.world.add_client(fmt::format("w{}", submissions_)).process()));
  }

  void forget(uint64_t id) {
    promises_[id].may_be_forgotten = true;
    promises_[id].is_forgotten |=
        ask<ClusterStatus>([&](auto done) { client_->forget(id, done); }).has_value();
  }

  /// Each watch goes on where the last one ended.
  void watch(uint64_t id, Client& client) {
    const auto saved = [this, id, is_first = true](const SavedStep& step) mutable {
      uint64_t& progress = promises_[id].progress;
      findings_.expect(step.step() >= progress, "step {} of run {} was announced twice", step.step(), id);
      const uint64_t next_row = std::max(progress, truth_.first_step + 1);
      const bool may_overlap = std::exchange(is_first, false);
      const uint64_t first_row = step.step() + 1 - step.ledger_size();
      findings_.expect(first_row == next_row || (may_overlap && first_row < next_row),
                       "the ledger of run {} goes on at step {}, not {}", id, first_row, next_row);
      check_bits(step);
      progress = step.step() + 1;
      cluster_.reach(Moment::announced, user_);
    };
    const auto ended = [this, id, &client](const Answer<RunStatus>&) {
      if (!promises_[id].is_forgotten) cluster_.world.after(5s, [this, id, &client] { watch(id, client); });
    };
    client.watch({.run = id, .from_step = promises_[id].progress, .saved = saved, .ended = ended});
  }

  void check_bits(const SavedStep& saved) {
    findings_.expect(saved.digest() == truth_.states.at(saved.step()).digest,
                     "step {} differs from the reference", saved.step());
    for (const LedgerRow& row : saved.ledger()) {
      findings_.expect(row.SerializeAsString() == truth_.states.at(row.step()).row.SerializeAsString(),
                       "the ledger differs from the reference at step {}", row.step());
    }
  }

  /// For each run, some machine must have a metadata file that is new enough, and each file that cannot be
  /// recomputed.
  bool holds_all_promised(const std::vector<sim::Machine*>& machines) {
    std::map<uint64_t, RunMetadata> runs;
    IdSet forgotten;
    std::set<std::string> files;
    for (sim::Machine* machine : machines) {
      for (const auto& [path, bytes] : machine->drive().durable()) {
        files.insert(path);
        if (!path.starts_with(metadata_files_folder)) continue;
        const MetadataFile entry = decode_metadata_file(*bytes);
        insert(forgotten, entry.head().forgotten());
        const uint64_t id = entry.head().run();
        if (id != forgotten_list && entry.head().progress() >= progress_of(runs[id]))
          runs[id] = run_in(entry);
      }
    }
    // A run that has only just been admitted is confirmed in a moment.
    for (sim::Machine* machine : cluster_.machines) {
      for (const Disk::Entry& file : machine->drive().list(std::string(checkpoint_store_folder))) {
        const SaveId id = id_in_name(file.path).value();
        if (id.epoch == 0 && !files.contains(file.path)) return false;
      }
    }
    return std::ranges::all_of(promises_, [&](const auto& promised) {
      const auto& [id, promise] = promised;
      if (promise.is_forgotten) return contains(forgotten, id);
      return runs.contains(id) && progress_of(runs.at(id)) >= promise.progress;
    });
  }

  /// The promises that were made before the question must hold in the answer.
  void await_whole_cluster() {
    const Duration end = cluster_.world.now() + longest_wait;
    while (findings_.violation.empty()) {
      const std::map<uint64_t, Promise> promised = promises_;
      const ClusterStatus cluster = status();
      if (std::cmp_equal(cluster.nodes_size(), cluster_.machines.size())) return check(promised, cluster);
      findings_.expect(cluster_.world.now() < end, "the cluster did not come together again");
      wait(2s);
    }
  }

  void check(const std::map<uint64_t, Promise>& promised, const ClusterStatus& cluster) {
    for (const auto& [id, promise] : promised) {
      const auto run = std::ranges::find(cluster.runs(), id, &RunStatus::run);
      if (run == cluster.runs().end()) {
        findings_.expect(promise.may_be_forgotten, "run {} is lost", id);
        continue;
      }
      findings_.expect(!promise.is_forgotten, "run {} was forgotten, and is back", id);
      findings_.expect(promise.progress <= (run->has_saved_step() ? run->saved_step() + 1 : 0),
                       "run {} has lost step {}", id, promise.progress - 1);
    }
  }

  /// Whether a run that simply went on would have deleted the save.
  bool is_passed(const Manifest& save, const RunMetadata& run) const {
    return !keeps(scenario_.definition, save.id.step) && save.id.step < last_saved_step(run);
  }

  /// Reading would not show that a file was deleted, since the cluster recomputes it.
  void expect_files_on_disk(uint64_t id) {
    const auto catalogue = ask<RunCatalogue>([&](auto done) { client_->catalogue(id, done); });
    if (!catalogue) return;
    RunFiles files = files_on_disks(cluster_.world, catalogue->run);
    // One side of a split may have stopped at a step that the other has superseded, and so deleted. The first
    // side's replicas must have kept their shards, and finish_and_read needs the rest to be recomputed.
    const auto is_excused = [&](const Manifest& save) {
      return loss_.has_split() && is_passed(save, catalogue->run);
    };
    for (const SaveId& save : saves_of(catalogue->run)) {
      findings_.expect(is_excused({save}) || std::ranges::count(files.saves, save, &Manifest::id) == 1,
                       "the manifest of step {} was deleted", save.step);
    }
    findings_.expect(files.imported || !catalogue->run.has_imported(),
                     "the manifest of the import was deleted");
    std::erase_if(files.saves, is_excused);
    for (const Shard* shard : files.shards()) {
      const auto has_it = [&](sim::Machine* machine) {
        return machine->drive().durable(shard->name) != nullptr;
      };
      findings_.expect(std::ranges::any_of(cluster_.machines, has_it), "{} was deleted", shard->name);
    }
  }

  /// A shard that a machine's metadata file listed when the metadata was lost, and that is still needed, is
  /// still there, unless it was rightly deleted as one copy too many.
  void expect_replicas_to_have_kept(uint64_t id) {
    const auto catalogue = ask<RunCatalogue>([&](auto done) { client_->catalogue(id, done); });
    if (!catalogue) return;
    // Also from the disks as they were, in case a manifest has been deleted together with its shards.
    StoredManifests manifests;
    manifests.read(cluster_.world);
    for (const auto& [machine, image] : loss_.survivals()) manifests.read_image(image);
    RunFiles needed = manifests.files_of(catalogue->run);
    for (const auto& [machine, image] : loss_.survivals()) {
      if (!image.contains(metadata_file_path(id))) continue;
      RunMetadata known = run_in(decode_metadata_file(*image.at(metadata_file_path(id))));
      std::vector<SaveId> saves = saves_of(known);
      // This machine could not know that the run had been stopped at that step.
      if (known.phase() == RUN_ACTIVE && !saves.empty() && is_passed({saves.back()}, catalogue->run))
        saves.pop_back();
      set_saves(known, saves);
      RunFiles listed = manifests.files_of(known);
      for (const Shard* shard : listed.shards()) {
        const bool is_needed = std::ranges::count(needed.shards(), shard->name, &Shard::name) > 0;
        findings_.expect(!is_needed || !image.contains(shard->name) ||
                             machine->drive().durable(shard->name) ||
                             surplus_.was_surplus(*machine, shard->name),
                         "{} has deleted {}", machine->address(), shard->name);
      }
    }
  }

  /// A stop that names no run is refused if, and only if, the latest run is in doubt.
  void stop_active_run() {
    const ClusterStatus cluster = status();
    const std::vector<uint64_t> latest(cluster.latest_runs().begin(), cluster.latest_runs().end());
    findings_.expect(!last_resumed_ || latest == std::vector{*last_resumed_},
                     "the run that was resumed last is not the latest");
    const auto answer = answer_to<RunStatus>([&](auto done) { client_->stop(0, done); }, longest_wait);
    const std::string outcome = !answer ? "no answer" : answer->refusal.value_or(Refusal()).text;
    if (latest.size() <= 1) {
      return findings_.expect(answer && !answer->refusal && latest == std::vector{answer->value.run()},
                              "a stop did not stop the latest run: {}", outcome);
    }
    findings_.count("the latest run is in doubt");
    findings_.expect(outcome == ask_which_run(latest), "a stop did not ask which run is meant: {}", outcome);
    for (const RunStatus& run : cluster.runs()) {
      if (run.phase() != RUN_ACTIVE) continue;
      const auto stopped = ask<RunStatus>([&](auto done) { client_->stop(run.run(), done); }, longest_wait);
      findings_.expect(stopped.has_value(), "run {} cannot be stopped", run.run());
    }
  }

  /// A submit that got no answer may still take effect, even after the runs were listed. If `refusal` says
  /// that the cluster is busy with such a run, this adds it to the list.
  bool lists_late_run(const Refusal& refusal) {
    const ClusterStatus cluster = status();
    for (const RunStatus& run : cluster.runs()) {
      if (!refusal.text.starts_with(fmt::format("the cluster is busy with run {}:", run.run())) ||
          !unanswered_names_.contains(run.definition().name()) ||
          std::ranges::count(last_runs_, run.run()) != 0)
        continue;
      last_runs_.push_back(run.run());
      return true;
    }
    return false;
  }

  void finish_and_read(uint64_t id) {
    const auto stop_and_resume = [&] {
      stop_active_run();
      return answer_to<RunStatus>([&](auto done) { client_->resume(id, last_step(), done); }, longest_wait);
    };
    auto resumed = stop_and_resume();
    if (resumed && resumed->refusal && lists_late_run(*resumed->refusal)) resumed = stop_and_resume();
    findings_.expect(resumed && !resumed->refusal, "run {} cannot be resumed: {}", id,
                     !resumed ? "no answer" : resumed->refusal.value_or(Refusal()).text);
    last_resumed_ = id;
    uint64_t rows = 0;
    const auto saved = [&](const SavedStep& step) {
      check_bits(step);
      rows += step.ledger_size();
      findings_.expect(truth_.first_step + rows == step.step(), "the history of run {} has a gap", id);
    };
    const auto ending = ask<RunStatus>(
        [&](auto done) { client_->watch({.run = id, .saved = saved, .ended = done}); }, longest_wait);
    findings_.expect(ending && ending->phase() == RUN_DONE && truth_.first_step + rows == last_step(),
                     "run {} did not finish", id);
    if (!findings_.violation.empty()) return;
    for (uint64_t step = truth_.first_step + 1; step <= last_step(); ++step) {
      findings_.expect(
          !keeps(scenario_.definition, step) || std::ranges::count(ending->kept_steps(), step) == 1,
          "run {} has not kept step {}", id, step);
    }
    if (promises_.contains(id) && promises_[id].progress != 0)
      await([&] { return promises_[id].progress == last_step() + 1; }, "a watcher to hear the last step");
    const Duration end = cluster_.world.now() + longest_wait;
    while (findings_.violation.empty() && !reads_back(id)) {
      findings_.expect(cluster_.world.now() < end, "the files of run {} cannot be read", id);
      wait(5s);
    }
  }

  /// A catalogue has only the latest manifests, if they are long. A reader asks for each of the others.
  RunMetadata with_all_manifests(RunMetadata run) {
    const RunFiles files = RunFiles::of(run);
    std::vector<SaveId> lacking = saves_of(run);
    for (const Manifest& save : files.saves) std::erase(lacking, save.id);
    if (run.has_imported() && !files.imported) lacking.push_back(*import_of(run));
    for (const SaveId& state : lacking) {
      const auto one = ask<RunCatalogue>(
          [&](auto done) { client_->catalogue(run.id(), done, /*with_history=*/false, state); });
      if (one) run.mutable_manifests()->MergeFrom(one->run.manifests());
      findings_.count("a manifest is asked for by itself");
    }
    return run;
  }

  bool reads_back(uint64_t id) {
    const auto catalogue = ask<RunCatalogue>([&](auto done) { client_->catalogue(id, done); });
    if (!catalogue) return false;
    const RunMetadata run = with_all_manifests(catalogue->run);
    if (!has_all_manifests(run)) return false;
    RunFiles files = RunFiles::of(run);
    if (files.imported) files.saves.push_back(*files.imported);
    return std::ranges::all_of(files.saves, [&](const Manifest& save) {
      std::optional<CheckResult> result;
      const CheckpointStore::JobPtr job =
          client_->checkpoint_store().verify(save.shards, truth_.model, catalogue->replicas,
                                             [&](CheckResult given) { result = std::move(given); });
      await([&] { return result.has_value(); }, "a save to be read");
      return result && result->unreadable.empty() &&
             result->digest.hex() == truth_.states.at(save.id.step).digest;
    });
  }

  /// Uploads that only lost metadata knew of are named by the user too.
  void forget_everything() {
    const Duration end = cluster_.world.now() + longest_wait;
    for (bool is_empty = false; !is_empty && findings_.violation.empty(); wait(10s)) {
      findings_.expect(cluster_.world.now() < end, "files are left after every run was forgotten");
      std::set<uint64_t> left;
      for (sim::Machine* machine : cluster_.machines) {
        for (const auto& [path, bytes] : machine->drive().durable()) {
          if (const auto id = id_in_name(path)) left.insert(id->run);
          if (path.starts_with(metadata_files_folder)) left.insert(decode_metadata_file(*bytes).head().run());
        }
      }
      left.erase(forgotten_list);
      for (const uint64_t id : left) forget(id);
      is_empty = left.empty();
    }
  }

  const Scenario& scenario_;
  const Truth& truth_;
  Cluster& cluster_;
  Findings& findings_;
  sim::Random& random_;
  sim::Machine& user_;
  Client* client_;
  MetadataLoss loss_;
  SurplusAuditor surplus_;
  std::map<uint64_t, Promise> promises_;  ///< by run, as is the next
  std::map<uint64_t, std::string> names_;
  size_t submissions_ = 0;
  std::set<std::string> unanswered_names_;
  std::vector<uint64_t> last_runs_;       ///< those that are finished and read once the faults have ended
  std::optional<uint64_t> last_resumed_;  ///< since the faults ended
};

}  // namespace

void play_many_runs(const Scenario& scenario, const Truth& truth, Cluster& cluster, Findings& findings) {
  ManyRuns(scenario, truth, cluster, findings).play();
}

}  // namespace halo::simulation
