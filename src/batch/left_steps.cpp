#include "batch/left_steps.hpp"

#include <fmt/format.h>

#include <fstream>
#include <thread>

#include "access/offline_copies.hpp"
#include "base/presence.hpp"
#include "batch/archive_series.hpp"
#include "batch/interruption.hpp"
#include "cluster/metadata_file.hpp"
#include "host/machine.hpp"
#include "job/clearing.hpp"
#include "migrate/released_jobs.hpp"
#include "model/files.hpp"
#include "model/installation.hpp"
#include "output/archive.hpp"
#include "output/archive_chain.hpp"
#include "output/recorded/archived.hpp"
#include "platform/real/files.hpp"

namespace halo::batch {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr Duration time_to_hand_in = 15min;

fs::path archived_list(const JobFolder& job) { return job.drafts() / "archived"; }

bool has_time(Allocation& allocation) {
  return interruption() == Interruption::none && !allocation.is_time_to_end({});
}

/// The jobs that are over, and whose nodes may still have data.
std::vector<JobFolder> jobs_with_data(const fs::path& results) {
  std::vector<JobFolder> jobs;
  for (const fs::path& path : paths_in(results)) {
    const JobFolder job{path};
    std::error_code no_job;
    if (fs::exists(job.rescue_note(), no_job) && fs::exists(job.run_note(), no_job) &&
        !FolderLock::is_held(path))
      jobs.push_back(job);
  }
  return jobs;
}

/// Whether the job's folder names this chain. A job that names another may still be of the chain, since the
/// name changes when the model is built again for a later release.
bool has_noted(const JobFolder& job, const RunDefinition& chain) {
  return string_of(read_if_there(job.run_note()).value_or(Bytes())) == identity_of(chain);
}

fs::path scratch_of(const JobFolder& job) {
  if (const std::optional<Bytes> note = read_if_there(job.scratch_note())) return string_of(*note);
  return migrate::scratch_in_rescue_note(job.rescue_note(), job.common_data_folder("/"));
}

/// A copy of a job's folder names the same data, which the original may still need.
bool is_where_it_ran(const JobFolder& job) {
  const std::string advice = string_of(read_if_there(job.rescue_note()).value_or(Bytes()));
  return advice.find(fmt::format(" {} ", (job.path / "hosts").string())) != std::string::npos;
}

JobFolder::Addresses machines_with_data(const JobFolder& job) {
  JobFolder::Addresses machines = job.read_addresses();
  std::erase_if(machines, [&](const auto& entry) { return is_there(job.cleared_mark(entry.first)); });
  return machines;
}

/// Runs `halo job-node` with this option on the machines of this job, if one of them may have data of `job`.
void ask_machines(const JobFolder& job, const std::string& option, Allocation& allocation) {
  const JobFolder::Addresses earlier = machines_with_data(job);
  if (std::ranges::none_of(allocation.machines(),
                           [&](const std::string& one) { return earlier.contains(one); }))
    return;
  make_folders(job.drafts());
  allocation.write_hosts(job.drafts());
  const std::vector<std::string> task = {installation().program, "job-node", job.path, "--scratch",
                                         scratch_of(job),        option};
  Inquiry inquiry(allocation.on_each_machine(job.drafts(), task, /*is_brief=*/false), time_to_hand_in);
  while (!inquiry.reply() && has_time(allocation)) std::this_thread::sleep_for(20ms);
}

/// The tasks of a job that has just been killed have yet to end their nodes, and to copy their files.
void wait_for_tasks(const JobFolder& job, Allocation& allocation) {
  constexpr Duration patience = 30s;  // while the copies do not grow
  uint64_t copied = 0;
  for (Clock::time_point deadline = Clock::now() + patience;
       job.awaits_tasks() && Clock::now() < deadline && has_time(allocation);
       std::this_thread::sleep_for(250ms)) {
    const uint64_t bytes = bytes_in(job.handed_in());
    if (std::exchange(copied, bytes) != bytes) deadline = Clock::now() + patience;
  }
}

std::set<fs::path> shared_data_of(const JobFolder& job) {
  return {job.common_data_folder(scratch_of(job)), job.common_data_folder(job.path)};
}

/// Returns the data folders that this process can then read.
std::vector<fs::path> gather_files(const JobFolder& job, uint64_t first_step, Allocation& allocation) {
  ask_machines(job, fmt::format("--hand-in={}", first_step), allocation);
  std::vector<fs::path> folders = paths_in(job.handed_in());
  for (const fs::path& shared : shared_data_of(job))
    std::ranges::copy(paths_in(shared / "nodes"), std::back_inserter(folders));
  for (const auto& [machine, data] : job.lone_data_folders()) folders.push_back(data);
  return folders;
}

/// By step.
std::multimap<uint64_t, fs::path> spare_archives_of(const JobFolder& job) {
  std::multimap<uint64_t, fs::path> archives;
  for (const JobFolder& spare : job.spare_folders()) {
    for (const fs::path& run : paths_in(spare.path)) {
      for (const fs::path& archive : fs::is_directory(run) ? paths_in(run) : std::vector<fs::path>()) {
        if (const std::optional<uint64_t> step = step_in_name(archive)) archives.emplace(*step, archive);
      }
    }
  }
  return archives;
}

bool has_same_identity(const RunDefinition& one, const RunDefinition& other) {
  return identity_of(one) == identity_of(other) &&
         canonical_bytes(one.recording()) == canonical_bytes(other.recording());
}

bool is_same_chain(const RunDefinition& one, const RunDefinition& other) {
  return has_same_identity(one, other) && first_step_by_other_plugins(one, other) == UINT64_MAX;
}

/// The first later step of which a job must leave an archive.
uint64_t next_stop_after(const RunDefinition& run, uint64_t step) {
  uint64_t stop = run.steps();
  if (run.keep_every() != 0) stop = std::min(stop, (step / run.keep_every() + 1) * run.keep_every());
  for (const uint64_t kept : run.keep_steps()) stop = kept > step ? std::min(stop, kept) : stop;
  return stop;
}

class LeftSteps {
 public:
  LeftSteps(const JobFolder& job, const FolderLock& owner, const RunDefinition& next, EventPrinter& printer)
      : job_(job),
        results_(job.path.parent_path()),
        next_(next),
        printer_(printer),
        series_(results_, job.path.filename(), &owner) {
    if (const auto archive = open_archive_if_readable(results_ / "latest")) latest_ = archive->metadata();
    linked_ = std::max(next.first_step(), latest_.last_saved().step());
    first_wanted_ = is_there(results_ / "latest") ? linked_ + 1 : linked_;
    std::ifstream(job.told_note()) >> told_;
  }

  /// Whether the next run would compute its steps again.
  bool is_repeated(const RunMetadata& run) const {
    const RunDefinition& chain = latest_.has_definition() ? latest_.definition() : next_;
    RunDefinition own = run.definition();
    const bool joins_on = joins_on_to_latest(run);
    if (joins_on) own.set_model_hash(chain.model_hash());
    return (joins_on ? has_same_identity(own, chain) : is_same_chain(own, chain)) &&
           own.first_step() <= linked_ && last_saved_step(run) >= first_wanted_;
  }

  /// Such runs as the disks list them, the furthest first.
  std::vector<RunMetadata> repeated_runs(const std::vector<fs::path>& folders) const {
    std::vector<RunMetadata> runs = runs_by_progress(folders);
    std::erase_if(runs, [&](const RunMetadata& run) { return !is_repeated(run); });
    return runs;
  }

  uint64_t first_wanted_step() const { return first_wanted_; }

  /// Oldest first, so a step that cannot be read leaves `latest` before it.
  void archive_all(SavedRun run) {
    const uint64_t last = run.metadata().last_saved().step();
    for (const SaveId& save : saves_of(run.metadata())) {
      if (save.step < first_wanted_ || (save.step != last && !keeps(run.definition(), save.step))) continue;
      archive(run, run.state(save.step));
      if (save.step > next_stop_after(next_, linked_)) continue;
      tell_untold(run, save.step);
      series_.link(linked_ = save.step, job_.drafts() / "latest", [] {});
      first_wanted_ = linked_ + 1;
    }
  }

 private:
  /// Two builds of a model may differ in their bits, so the steps of another count only then. An equal state
  /// is not enough: the chain may be repeated because of what that build has made of it.
  bool joins_on_to_latest(const RunMetadata& run) const {
    if (!latest_.has_definition()) return false;
    if (run.id() == latest_.id()) return true;
    const RunDefinition &own = run.definition(), &chain = latest_.definition();
    const SavedStep& joint = latest_.last_saved();
    const bool is_of_release_0_1 = !chain.has_job_origin();  // The job after that did not note its plug-in.
    return own.first_step() == joint.step() && own.import_hash() == joint.digest() &&
           (is_of_release_0_1 || joint.step() < first_step_by_other_plugins(own, chain));
  }

  void tell_untold(SavedRun& run, uint64_t last) {
    const auto tell = [&](SavedStep saved) {
      const uint64_t told = std::max(told_, linked_);
      if (saved.step() <= told || saved.step() > last) return;
      auto& rows = *saved.mutable_ledger();
      rows.erase(rows.begin(), std::find_if(rows.begin(), rows.end(),
                                            [&](const LedgerRow& row) { return row.step() > told; }));
      printer_.saved(saved);
    };
    if (last > told_) run.for_each_saved_step(tell, last);
  }

  void archive(SavedRun& run, const Manifest& state) {
    const uint64_t step = state.id.step;
    const fs::path present = results_ / archive_name(step),
                   draft = unused_name(job_.drafts() / archive_name(step));
    if (const auto made = open_archive_if_readable(present);
        made && made->metadata().id() == run.metadata().id() && made->state_id() == state.id &&
        checker_.is_sound(present))
      return series_.adopt(step, present);
    require_all_rows(write_archive(
        run, state, draft, {series_.newest().empty() ? results_ / "latest" : series_.newest(), checker_}));
    if (!checker_.is_sound(draft)) throw std::runtime_error(draft.string() + " cannot be read back");
    series_.publish(step, draft, /*is_periodic=*/false);
    printer_.note(fmt::format("Fetched step {}, which {} had left with its nodes.", step,
                              job_.path.filename().string()));
  }

  const JobFolder& job_;
  const fs::path results_;
  const RunDefinition& next_;
  EventPrinter& printer_;
  ArchiveSeries series_;
  RunMetadata latest_;  ///< as that was at first; empty if there was none
  uint64_t linked_ = 0, told_ = 0;
  uint64_t first_wanted_ = 0;  ///< With no `latest`, the run's first step may be kept, and lack its archive.
  SoundFiles sound_files_;
  const ArchiveChecker checker_{.known = &sound_files_, .threads = usable_cores(), .after_each_read = [] {
                                  if (interruption() != Interruption::none)
                                    throw std::runtime_error("the job is ending");
                                }};
};

/// Returns false after a warning that begins with `what`.
bool try_or_warn(const std::string& what, EventPrinter& printer, const std::function<void()>& work) try {
  work();
  return true;
} catch (const std::runtime_error& error) {
  printer.warning(fmt::format("{}: {}", what, error.what()));
  return false;
}

/// The metadata files go last, so that they list no step of which this machine has yet to give its part.
void hand_in(const fs::path& data, const fs::path& to, const std::function<bool(const SaveId&)>& is_wanted) {
  std::vector<fs::path> files;
  const auto has_wanted_step = [&](const job::Holding& held) { return is_wanted({held.run, held.step}); };
  const bool has_steps = std::ranges::any_of(holdings_in({data}), has_wanted_step);
  for (const std::string& name : copies_in(data)) {
    const SaveId id = id_in_name(name).value_or(SaveId());
    if (is_wanted(id) || (has_steps && (id.is_recording || is_blob(name)))) files.push_back(data / name);
  }
  std::ranges::copy(paths_in(data / metadata_files_folder), std::back_inserter(files));
  const fs::path draft = to / fmt::format("draft-{}", getpid());
  for (const fs::path& file : files) {
    const fs::path name = file.lexically_relative(data);
    try {
      if (id_in_name(name.string()) && fs::exists(to / name) &&
          fs::file_size(to / name) == fs::file_size(file))
        continue;
      fs::create_directories((to / name).parent_path());
      fs::copy_file(file, draft, fs::copy_options::overwrite_existing);
      fs::rename(draft, to / name);
    } catch (const std::system_error&) {
      unlink(draft.c_str());  // It is left to another copy.
    }
  }
}

job::ListedRun as_listed(const RunMetadata& run) {
  const RunDefinition& own = run.definition();
  job::ListedRun listed{.id = run.id(),
                        .first_step = own.first_step(),
                        .last_step = own.steps(),
                        .saved_step = last_saved_step(run),
                        .keeps = [own](uint64_t step) { return keeps(own, step); },
                        .next_stop_after = [own](uint64_t step) { return next_stop_after(own, step); }};
  for (const SaveId& save : saves_of(run)) listed.saves.push_back(save.step);
  return listed;
}

job::LeftDisk contents_of(const fs::path& data) {
  job::LeftDisk disk{.is_in_use = FolderLock::is_held(data)};
  for (const std::string& name : copies_in(data)) {
    const SaveId id = id_in_name(name).value_or(SaveId());
    if (!id.is_recording && !is_blob(name)) disk.shards.push_back({.run = id.run, .step = id.step});
  }
  std::ranges::transform(runs_listed_in({data}), std::back_inserter(disk.runs), as_listed);
  return disk;
}

/// Deletes what the archives of a chain have made needless.
class Clearing {
 public:
  Clearing(const fs::path& latest, RunMetadata chain, Allocation& allocation)
      : latest_(latest), chain_(std::move(chain)), allocation_(allocation) {}

  /// Returns whether none of the job's data is left.
  bool clear(const JobFolder& job) {
    const uint64_t latest = chain_.last_saved().step();
    const job::Coverage archived = coverage_of(job, gather_files(job, UINT64_MAX, allocation_));
    make_folders(job.drafts());
    write_coverage(archived_list(job), archived);
    ask_machines(job, fmt::format("--clear={}", latest), allocation_);
    for (const auto& [machine, data] : job.lone_data_folders()) clear_own_data(job, data, machine, latest);
    bool is_clear = clear_spares(job);
    const auto may_go = [&](const fs::path& data) {
      return job::is_expendable(contents_of(data), archived, latest);
    };
    for (const fs::path& shared : shared_data_of(job)) {
      if (std::ranges::all_of(paths_in(shared / "nodes"), may_go)) fs::remove_all(shared);
      is_clear &= !is_there(shared);
    }
    if (std::ranges::all_of(paths_in(job.handed_in()), may_go)) fs::remove_all(job.handed_in());
    return is_clear && !is_there(job.handed_in()) &&
           (machines_with_data(job).empty() || job.is_shared(scratch_of(job)));
  }

 private:
  job::Coverage coverage_of(const JobFolder& job, const std::vector<fs::path>& folders) {
    std::vector<job::LeftRun> runs;
    for (const RunMetadata& run : runs_listed_in(folders)) runs.push_back(as_left(job, run));
    return job::coverage_of(runs, latest_archive());
  }

  job::LeftRun as_left(const JobFolder& job, const RunMetadata& run) {
    return {.listed = as_listed(run),
            .is_of_chain = is_same_chain(run.definition(), chain_.definition()),
            .has_archive = [this, job, own = run.definition()](uint64_t step) {
              return has_archive(job, own, step);
            }};
  }

  job::LatestArchive latest_archive() {
    return {chain_.last_saved().step(),
            [this] { return steps_with_lost_rows(chain_).empty() && is_latest_sound(); }};
  }

  bool has_archive(const JobFolder& job, const RunDefinition& run, uint64_t step) {
    if (!sound_steps_.contains(step))
      sound_steps_[step] = has_sound_archive(job.path.parent_path(), run, step, checker_);
    return sound_steps_[step];
  }

  bool is_latest_sound() {
    if (!is_latest_sound_) is_latest_sound_ = checker_.is_sound(latest_);
    return *is_latest_sound_;
  }

  bool clear_spares(const JobFolder& job) {
    for (const auto& [step, path] : spare_archives_of(job)) {
      const std::unique_ptr<SavedRun> spare = open_archive_if_readable(path);
      if (!spare || !has_only_own_files(path) ||
          !job::is_archived_up_to(step, as_left(job, spare->metadata()), latest_archive()))
        continue;
      // A user may have linked it into the chain's folder.
      const auto leads_to_it = [&spare_path = path](const fs::path& other) {
        std::error_code leads_nowhere;
        return fs::equivalent(other, spare_path, leads_nowhere);
      };
      if (std::ranges::any_of(paths_in(job.path.parent_path()), leads_to_it)) continue;
      fs::remove_all(path);
      rmdir(path.parent_path().c_str());
    }
    for (const JobFolder& spare : job.spare_folders()) {
      fs::remove_all(spare.drafts());
      rmdir(spare.path.c_str());
    }
    return spare_archives_of(job).empty();
  }

  const fs::path latest_;
  const RunMetadata chain_;
  Allocation& allocation_;
  std::map<uint64_t, bool> sound_steps_;
  std::optional<bool> is_latest_sound_;
  SoundFiles sound_files_;
  const ArchiveChecker checker_{.known = &sound_files_, .threads = usable_cores(), .after_each_read = [this] {
                                  if (!has_time(allocation_)) throw std::runtime_error("the job is ending");
                                }};
};

}  // namespace

bool fetch_left_steps(const fs::path& results, const FolderLock& owner, const RunDefinition& next,
                      Allocation& allocation, EventPrinter& printer) {
  if (next.first_step() == next.steps()) return false;
  const std::optional<fs::path> before = latest_archive_in(results);
  std::vector<JobFolder> jobs = jobs_with_data(results);
  std::stable_partition(jobs.begin(), jobs.end(), [&](const JobFolder& job) { return has_noted(job, next); });
  for (const JobFolder& job : jobs) {
    const auto attempt = [&](const std::function<void()>& work) {
      return try_or_warn(fmt::format("not all that {} has left can be fetched", job.path.filename().string()),
                         printer, work);
    };
    std::error_code left_over;
    fs::remove_all(job.drafts(), left_over);
    attempt([&] { wait_for_tasks(job, allocation); });
    LeftSteps steps(job, owner, next, printer);
    attempt([&] {
      for (const auto& [step, path] : spare_archives_of(job)) {
        SavedRun spare = open_archive(path);
        if (steps.is_repeated(spare.metadata())) steps.archive_all(std::move(spare));
      }
    });
    // What the killed job's tasks have handed in may be the only copies.
    std::vector<fs::path> staying = paths_in(job.handed_in());
    const auto fetch = [&](const std::vector<fs::path>& folders) {
      const std::vector<RunMetadata> runs = steps.repeated_runs(folders);
      const bool is_fetched = std::ranges::any_of(runs, [&](const RunMetadata& run) {
        return attempt([&] { steps.archive_all(SavedRun::in_folders(folders, run)); });
      });
      if (!runs.empty() && last_saved_step(runs.front()) < steps.first_wanted_step()) staying.clear();
      return is_fetched;
    };
    attempt([&] {
      if (!has_noted(job, next) && steps.repeated_runs(gather_files(job, UINT64_MAX, allocation)).empty())
        return;
      // Several copies of one file may have taken the room of another file, or of the archive.
      for (int round = 0; round < 2; ++round) {
        const std::vector<fs::path> folders = gather_files(job, steps.first_wanted_step(), allocation);
        if (fetch(folders) || !job.merge_handed_in_copies([&] { return has_time(allocation); }) ||
            fetch(folders))
          return;
      }
    });
    fs::remove_all(job.drafts(), left_over);
    for (const fs::path& copies : paths_in(job.handed_in())) {
      if (std::ranges::count(staying, copies) == 0) fs::remove_all(copies, left_over);
    }
    rmdir(job.handed_in().c_str());
  }
  return latest_archive_in(results) != before;
}

void hand_in_files(const JobFolder& job, const fs::path& data, const std::string& machine,
                   uint64_t first_step) {
  hand_in(data, job.handed_in() / machine, [&](const SaveId& id) { return id.step >= first_step; });
}

void hand_in_last_steps(const JobFolder& job, const fs::path& data, const std::string& machine) {
  std::error_code no_link;
  const std::optional<uint64_t> latest =
      step_in_name(fs::read_symlink(job.path.parent_path() / "latest", no_link));
  const std::vector<RunMetadata> runs = runs_listed_in({data});
  hand_in(data, job.handed_in() / machine, [&](const SaveId& id) {
    const auto run = std::ranges::find(runs, id.run, &RunMetadata::id);
    return id.step > latest &&
           (run == runs.end() || id.step >= last_saved_step(*run) || keeps(run->definition(), id.step));
  });
}

void clear_left_data(const fs::path& results, Allocation& allocation, EventPrinter& printer) {
  const std::unique_ptr<SavedRun> latest = open_archive_if_readable(results / "latest");
  if (!latest || interruption() != Interruption::none) return;
  Clearing clearing(fs::canonical(results / "latest"), latest->metadata(), allocation);
  for (const JobFolder& job : jobs_with_data(results)) {
    if (!is_where_it_ran(job)) continue;
    if (!has_noted(job, latest->definition()) && is_there(job.scratch_note())) continue;
    const std::string name = job.path.filename();
    try_or_warn(fmt::format("the data of {} stays", name), printer, [&] {
      if (!clearing.clear(job)) return;
      fs::rename(job.rescue_note(), job.withdrawn_rescue_note());
      printer.note(fmt::format("What the disks still had of {} is archived, and now deleted.", name));
    });
    std::error_code left_over;
    fs::remove_all(job.drafts(), left_over);
  }
}

void clear_own_data(const JobFolder& job, const fs::path& data, const std::string& machine, uint64_t latest) {
  const std::optional<job::Coverage> archived = read_coverage(archived_list(job));
  if (!archived || !is_there(data.parent_path()) || !job::is_expendable(contents_of(data), *archived, latest))
    return;
  fs::remove_all(data);
  make_folders(job.cleared_mark(machine).parent_path());
  replace_file(job.cleared_mark(machine), {});
}

}  // namespace halo::batch
