#include "local/local_run.hpp"

#include <fmt/format.h>

#include <csignal>
#include <fstream>

#include "platform/real/file_systems.hpp"

namespace halo {
namespace {

/// Long, because LocalCluster notices sooner if the nodes cannot run at all.
constexpr auto local_patience = std::chrono::minutes(10);
constexpr auto patience_once_interrupted = std::chrono::seconds(30);
constexpr auto printing_interval = std::chrono::milliseconds(250);

}  // namespace

LocalRun::LocalRun(const RunFolder& folder, const FolderLock& lock, LocalResources resources, bool json,
                   bool with_earlier_lines)
    : lock_(lock),
      printer_(json),
      printed_(folder, with_earlier_lines),
      cluster_(folder, lock, resources, printer_),
      connection_(cluster_.file(), {.patience = local_patience}, printer_) {
  if (const FileSystem system = file_system_of(folder.path()); system.medium == Medium::memory) {
    printer_.note(
        fmt::format("{} is in memory ({}), so a power cut or a restart would lose this run, and its steps "
                    "use the nodes' memory. To keep it, give a --dir on a disk, or use `halo archive`.",
                    folder.path().string(), system.name));
  } else if (system.medium == Medium::disk) {
    printer_.note("All nodes share this machine, so a saved step would not outlive the loss of its disk.");
  }
  connection_.act_for_any_owner();  // It holds the folder's lock, and these nodes are its own.
  std::filesystem::remove(lock.pinned() / abandoned_mark);
  cluster_.supervise(connection_.loop());
  const Loop::Task each_time = [this] { interrupt(); };
  const Loop::Task only_once = [this] {
    if (!interrupted_at_) interrupt();
  };
  connection_.loop().on_signal(SIGINT, each_time);
  // The Python package sets that, since its threads and a notebook's kernel may each ask for the end.
  connection_.loop().on_signal(SIGTERM, std::getenv("HALO_PATIENT") != nullptr ? only_once : each_time);
  struct sigaction at_hangup {};
  sigaction(SIGHUP, nullptr, &at_hangup);
  if (at_hangup.sa_handler != SIG_IGN) connection_.loop().on_signal(SIGHUP, only_once);  // unless under nohup
}

RunStatus LocalRun::submit(Submission submission) {
  return connection_.ask<RunStatus>(
      [&](Client& client, auto done) { client.submit(std::move(submission), done); });
}

RunStatus LocalRun::resume(uint64_t steps, uint64_t past_ending) {
  return connection_.ask<RunStatus>(
      [&](Client& client, auto done) { client.resume(0, steps, done, past_ending); });
}

void LocalRun::follow(const RunStatus& run, uint64_t from_event) {
  printer_.expect(run.definition());
  following_ = true;
  if (interrupted_at_) request_stop();
  keep_showing_printed();
  const auto saved = [this](const SavedStep&) {
    cluster_.note_saved();
    show_printed();
  };
  try {
    connection_.follow({.run = run.run(),
                        .from_event = from_event,
                        .saved = saved,
                        .progress = [this](uint64_t step) { cluster_.note_progress(step); }},
                       &run.definition());
  } catch (const std::exception& error) {
    const auto* failed_call = dynamic_cast<const std::system_error*>(&error);
    // A terminal that has closed gives the second.
    if (failed_call != nullptr &&
        (failed_call->code() == std::errc::broken_pipe || failed_call->code() == std::errc::io_error))
      save_for_lost_reader();
    show_printed();  // the last lines before a failure matter most
    throw;
  }
  lock_.expect_in_place();  // or the result is not where it will be looked for
}

/// The program that started this one may have been killed. The first connection was left in mid-watch.
void LocalRun::save_for_lost_reader() {
  ClusterConnection last(cluster_.file(), {.patience = std::chrono::seconds(30)}, printer_);
  last.act_for_any_owner();
  if (last.status_of_run(0).phase() == RUN_ACTIVE) {
    const std::ofstream mark(lock_.pinned() / abandoned_mark);  // A failure must not prevent the save.
  }
  last.ask<RunStatus>([](Client& client, auto done) { client.stop(0, done); });
}

void LocalRun::show_printed() {
  printed_.collect([this](const PrintedLine& line) { printer_.printed(line); });
}

void LocalRun::keep_showing_printed() {
  show_printed();
  connection_.loop().after(printing_interval, [this] { keep_showing_printed(); });
}

/// Programs such as timeout send one signal to a process and another to its group. Those count as one.
void LocalRun::interrupt() {
  const Duration now = connection_.loop().now();
  if (interrupted_at_) {
    if (now - *interrupted_at_ < std::chrono::milliseconds(500)) return;
    throw std::runtime_error("interrupted twice; `halo resume` goes on from the last saved step");
  }
  interrupted_at_ = now;
  printer_.note("Saving, then stopping. Interrupt again to stop at once.");
  if (following_) return request_stop();
  // The run is stopped once it has been handed in, which takes a cluster that works.
  const auto has_answered = std::make_shared<bool>(false);
  connection_.client().status([has_answered](const Answer<ClusterStatus>&) { *has_answered = true; });
  connection_.loop().after(patience_once_interrupted, [this, has_answered] {
    if (!*has_answered && !following_) throw std::runtime_error("interrupted before the nodes had started");
  });
}

void LocalRun::request_stop() {
  connection_.client().stop(0, [](const Answer<RunStatus>& answer) {
    if (answer.refusal) throw std::runtime_error("cannot save and stop: " + answer.refusal->text);
  });
}

}  // namespace halo
