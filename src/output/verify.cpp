#include "output/verify.hpp"

#include <fmt/format.h>

#include <set>

#include "cluster/metadata_file.hpp"

namespace halo {
namespace {

Verdict judge(const SavedRun& run, std::vector<Shard> shards, const CheckResult& check, uint32_t copies) {
  Verdict verdict{.intact = check.unreadable.empty()};
  std::set<std::string> explained(check.unreadable.begin(), check.unreadable.end());
  for (const CopyFault& fault : check.faults) {
    verdict.problems.push_back(fault.text());
    explained.insert(fault.shard);
    std::erase(std::ranges::find(shards, fault.shard, &Shard::name)->replicas, fault.replica);
  }
  for (const std::string& name : check.unreadable)
    verdict.problems.push_back(fmt::format("no copy of {} can be read", name));
  // Only a cluster tells which machines and storage its folders are on.
  const uint32_t places = run.is_on_cluster() ? room_on(run.replicas()).safety({copies}) : 0;
  for (const Shard& shard : shards) {
    if (explained.contains(shard.name)) continue;
    const CopyCount count = count_of(holders_of(shard, run.replicas()));
    if (shard.replicas.size() < copies) {
      verdict.problems.push_back(
          fmt::format("a copy of {} is missing: it has {} of {}", shard.name, shard.replicas.size(), copies));
    } else if (run.is_on_cluster() && !run.definition().share_machines() && count.machines < copies) {
      verdict.problems.push_back(fmt::format("a copy of {} is missing: it is on {} of {} machines",
                                             shard.name, count.machines, copies));
    } else if (count.durable_places < places) {
      verdict.problems.push_back(fmt::format("a copy of {} is missing: it is on {} of {} separate disks",
                                             shard.name, count.durable_places, places));
    }
  }
  verdict.sound = shards.empty() ? CopyCount{copies, 1} : count_copies(shards, run.replicas());
  return verdict;
}

bool lists_copy(std::span<const Shard> shards, const CopyFault& copy) {
  const auto shard = std::ranges::find(shards, copy.shard, &Shard::name);
  return shard == shards.end() || std::ranges::count(shard->replicas, copy.replica) > 0;
}

struct Reading {
  Verdict verdict;
  CheckResult check;
};

/// Reads the copies of the shards that `shards_of` finds in the run. A node that does not answer may have
/// been drained meanwhile. If that is all that is wrong, the copies are read again where they are now.
Reading read_copies(SavedRun& run, const std::function<std::vector<Shard>(SavedRun&)>& shards_of,
                    uint32_t copies, CheckOf read = CheckOf::every_copy) {
  try {
    if (run.after_moves()) return read_copies(*run.after_moves(), shards_of, copies, read);
  } catch (const std::runtime_error&) {
    // It has dropped the step since, whose copies may still be where they were.
  }
  const std::vector<Shard> shards = shards_of(run);
  Reading reading{.check = run.verify(shards, read)};
  reading.verdict = judge(run, shards, reading.check, copies);
  const std::vector<CopyFault>& faults = reading.check.faults;
  const auto is_silent = [](const CopyFault& fault) { return fault.kind == CopyFault::Kind::silent; };
  if (!run.is_on_cluster() || faults.empty() || !std::ranges::all_of(faults, is_silent)) return reading;
  try {
    const std::shared_ptr<SavedRun> later = run.reopen();
    if (later && !std::ranges::all_of(faults, std::bind_front(lists_copy, shards_of(*later)))) {
      run.set_after_moves(later);
      return read_copies(*later, shards_of, copies, read);
    }
  } catch (const std::runtime_error& error) {
    reading.verdict.problems.push_back(fmt::format("its copies may have moved, but {}", error.what()));
  }
  return reading;
}

}  // namespace

Verdict verify_blobs(SavedRun& run, uint32_t copies) {
  const uint64_t events = events_in(run.metadata().history());
  // Log segments that the run has added meanwhile could be merged in turn, with no end.
  const auto log_segments_of = [events](SavedRun& source) {
    const auto& listed = source.metadata().history().log_segments();
    const auto last = std::ranges::lower_bound(listed, events, {}, &History::LogSegment::end);
    std::vector<Shard> log_segments = source.files().log_segments;
    if (last != listed.end()) log_segments.resize(last - listed.begin() + 1);
    return log_segments;
  };
  const auto blobs_of = [&](SavedRun& source) {
    std::vector<Shard> blobs = log_segments_of(source);
    blobs.push_back(source.files().model);
    return blobs;
  };
  for (std::shared_ptr<SavedRun> later;;) {
    SavedRun& source = later ? *later : run;
    Verdict verdict = read_copies(source, blobs_of, copies).verdict;
    later = verdict.problems.empty() ? nullptr : run.reopen_without(log_segments_of(source));
    if (!later) return verdict;
  }
}

Verdict verify_state(SavedRun& run, const Manifest& state, uint32_t copies, CheckOf read) {
  const auto shards_of = [&](SavedRun& source) {
    return &source == &run ? state.shards : source.listing(state.id).manifest.shards;
  };
  const auto blobs_of = [&](SavedRun& source) { return source.listing(state.id).blobs; };
  auto [verdict, check] = read_copies(run, shards_of, copies, read);
  verdict.state = &state;
  if (!blobs_of(run).empty())
    std::ranges::copy(read_copies(run, blobs_of, copies, read).verdict.problems,
                      std::back_inserter(verdict.problems));
  if (verdict.intact && (check.digest != state.digest || check.agents != state.agents)) {
    verdict.intact = false;
    verdict.problems.push_back(
        fmt::format("it was saved with {} agents and digest {}, but reads as {} and {}", state.agents,
                    state.digest.hex(), check.agents, check.digest.hex()));
  }
  return verdict;
}

void verify_run(SavedRun& run, uint32_t copies, std::optional<uint64_t> step,
                const std::function<void(const Verdict&)>& take) {
  const std::vector<SaveId> states = step ? std::vector{run.state_id(step)} : run.state_ids();
  take(verify_blobs(run, copies));
  Manifest lost;
  const auto verdict_on = [&](const SaveId& state) {
    try {
      return verify_state(run, run.listing(state).manifest, copies);
    } catch (const LostManifest& error) {
      lost.id = state;
      return Verdict{.state = &lost, .problems = {error.what()}};
    }
  };
  for (const SaveId& state : states) take(verdict_on(state));
  const RunMetadata& metadata = run.metadata();
  const uint64_t end_step = step ? *step + 1 : progress_of(metadata);
  for (const RecordedSegment& segment : segments_in(metadata.recording(), metadata.id(), 0, end_step))
    take(verdict_on(segment.id));
  // A save of the import's step stands for it only until the run goes on.
  const std::optional<SaveId> import = import_of(run.metadata());
  if (import && states.front() != import && states.front().step == import->step) {
    if (const Verdict verdict = verdict_on(*import); !verdict.problems.empty()) take(verdict);
  }
}

bool is_intact(SavedRun& run) {
  bool intact = true;
  verify_run(run, /*copies=*/1, std::nullopt, [&](const Verdict& verdict) { intact &= verdict.intact; });
  return intact;
}

}  // namespace halo
