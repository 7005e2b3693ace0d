#include "cli/job/batch_job.hpp"

#include <fmt/format.h>

#include "cli/job/continuation.hpp"
#include "cli/opened_run.hpp"
#include "platform/real/files.hpp"

namespace halo::cli {
namespace {

/// The first may give up while the cluster waits for a keeper, and the next while it goes on without that.
constexpr int most_submissions = 4;
constexpr int most_fallbacks_on_one_step = 5;

Archiver::Plan with_nodes(Archiver::Plan plan, const JobCluster& cluster) {
  plan.nodes = cluster.addresses();
  return plan;
}

}  // namespace

void tell(const std::function<void()>& report) {
  try {
    report();
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch)
  }
}

BatchJob::BatchJob(Archiver::Plan archives, Allocation& allocation, const JobClusterOptions& machines,
                   std::optional<uint64_t> timeout_s, EventPrinter& printer)
    : allocation_(allocation),
      owner_(archives.owner),
      printer_(printer),
      place_{.cluster = archives.job.cluster_file(), .timeout_s = timeout_s},
      cluster_(archives.job, allocation, machines),
      archiver_(with_nodes(std::move(archives), cluster_)) {}

void BatchJob::submit(Submission submission) {
  // A job on one machine has only its archives to outlive that.
  submission.definition.set_share_machines(cluster_.addresses().size() == 1);
  first_submission_ = std::move(submission);
  try {
    run_ = start(first_submission_);
  } catch (const std::exception&) {
    cluster_.give_up_data();
    throw;
  }
  tell([&] { printer_.submitted(run_); });
  printer_.expect(run_.definition());
}

/// Stops the job's earlier run, if the cluster has one.
RunStatus BatchJob::start(Submission submission) {
  for (int attempt = 1;; ++attempt) {
    try {
      if (submission.read_again) submission.next_chunk = submission.read_again();
      replace_file(cluster_.folder().run_note(), view_of(identity_of(submission.definition)));
      Connection connection(place_, printer_);
      keep_checking(connection.loop(), [this] { check(); });
      if (run_.run() != 0 && connection.status_of_run(run_.run()).has_definition())
        connection.ask<RunStatus>(
            [&](Client& client, auto done) { client.stop(run_.run(), done, /*at_once=*/true); });
      return connection.ask<RunStatus>([&](Client& client, auto done) { client.submit(submission, done); });
    } catch (const std::exception& error) {
      const bool may_pass = dynamic_cast<const Cut*>(&error) == nullptr &&
                            dynamic_cast<const BadInput*>(&error) == nullptr && cluster_.has_nodes();
      if (!may_pass || attempt == most_submissions) throw;
      note(fmt::format("The run is submitted again, since {}. The nodes' logs are in {}", error.what(),
                       cluster_.folder().path.string()));
    }
  }
}

Interruption BatchJob::follow() {
  try {
    while (true) {
      try {
        watch();
        break;
      } catch (const Setback& setback) {
        fall_back(setback.what());
      }
    }
  } catch (const Cut& cut) {
    note("The job is ending. It saves and archives first.");
    return cut.cause;
  } catch (const std::exception& error) {
    // The archive may be what has failed, so whatever the nodes still have must stay.
    if (is_falling_back_)
      throw std::runtime_error(fmt::format("{}\n{}", error.what(), cluster_.rescue_advice()));
    print_warning(error.what());
  }
  return Interruption::none;
}

void BatchJob::watch() {
  archiver_.expect_run(run_.run());
  Connection connection({.cluster = place_.cluster}, printer_);
  keep_checking(connection.loop(), [this] {
    check();
    if (archiver_.is_stranded()) throw Setback("the nodes have no whole state of the run left");
  });
  while (run_.run() == 0) connection.loop().run();
  const auto recovery = [this](const Rollback& rollback) {
    if (rollback.from_step() < archiver_.archived_step(run_))
      throw Setback(fmt::format("the nodes have lost every saved step after {}", rollback.from_step()));
    tell([&] { printer_.recovery(rollback); });
  };
  connection.ask<RunStatus>([&](Client& client, auto done) {
    client.watch({.run = run_.run(),
                  .saved = [this](const SavedStep& saved) { tell_saved(saved); },
                  .recovery = recovery,
                  .progress = [this](uint64_t step) { tell([&] { printer_.progress(step); }); },
                  .ended =
                      [done](const Answer<RunStatus>& answer) {
                        if (answer.refusal) throw Setback(answer.refusal->text);
                        done(answer);
                      }});
  });
}

void BatchJob::tell_saved(SavedStep saved) {
  if (saved.step() <= told_step_) return;
  auto& rows = *saved.mutable_ledger();
  rows.erase(rows.begin(), std::find_if(rows.begin(), rows.end(),
                                        [&](const LedgerRow& row) { return row.step() > told_step_; }));
  told_step_ = saved.step();
  tell([&] { printer_.saved(saved); });
}

void BatchJob::fall_back(const std::string& cause) {
  is_falling_back_ = true;
  const std::optional<std::filesystem::path> archive = archiver_.give_up(run_);
  Submission rest =
      archive ? continue_from(*archive, first_submission_.definition, printer_) : first_submission_;
  const uint64_t step = rest.definition.first_step();
  if (++fallbacks_[step] > most_fallbacks_on_one_step) throw std::runtime_error(cause);
  rest.definition.set_wait_for_nodes(0);
  rest.forget_earlier_runs = true;
  rest.replaces = run_.run();

  Rollback rollback;
  rollback.set_from_step(step);
  rollback.set_reason(cause +
                      (archive ? ", so the run goes on from its archive" : ", so the run begins again"));
  tell([&] { printer_.recovery(rollback); });
  run_ = start(std::move(rest));
  is_falling_back_ = false;
}

RunStatus BatchJob::finish() {
  bool has_advised = false;
  const auto after_failure = [&] {
    cluster_.require_nodes();
    if (std::exchange(has_advised, true)) return;
    note(fmt::format("While the job tries, make room, or run `halo archive {} --out FOLDER`. Or later see {}",
                     place_.cluster, cluster_.folder().rescue_note().string()));
  };
  ClusterStatus ended;
  try {
    cluster_.require_nodes();
    ended = archiver_.finish(after_failure);
    cluster_.give_up_data();
  } catch (const std::exception& error) {
    throw std::runtime_error(fmt::format("{}\n{}", error.what(), cluster_.rescue_advice()));
  }
  for (const RunStatus& run : ended.runs()) {
    if (run.run() == run_.run() && !is_falling_back_) return run;
  }
  // The nodes have lost the run, so it has come only as far as its archives.
  if (const auto archive = run_.run() == 0 ? std::nullopt : archiver_.give_up(run_))
    run_ = status_of(OpenedRun({.place = {.cluster = *archive}}).saved()->metadata());
  run_.set_phase(RUN_STOPPED);
  return run_;
}

void BatchJob::note(const std::string& text) {
  tell([&] { printer_.note(text); });
}

void BatchJob::check() {
  if (interruption() != Interruption::none) throw Cut(interruption());
  if (allocation_.is_time_to_end(archiver_.longest_archive())) throw Cut(Interruption::time_is_up);
  cluster_.require_nodes();
  if (owner_ != nullptr) owner_->expect_in_place();
  if (archiver_.is_hopeless()) throw std::runtime_error("the job ends, since it cannot write any archive");
}

}  // namespace halo::cli
