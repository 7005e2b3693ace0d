#include "output/verify.hpp"

#include <fmt/format.h>

#include <set>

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
  for (const Shard& shard : shards) {
    if (shard.replicas.size() >= copies || explained.contains(shard.name)) continue;
    verdict.problems.push_back(
        fmt::format("a copy of {} is missing: it has {} of {}", shard.name, shard.replicas.size(), copies));
  }
  verdict.sound = shards.empty() ? CopyCount{copies, 1} : count_copies(shards, run.replicas());
  return verdict;
}

}  // namespace

Verdict verify_blobs(SavedRun& run, uint32_t copies) {
  const uint64_t events = events_in(run.metadata().history());
  for (std::shared_ptr<SavedRun> later;;) {
    SavedRun& source = later ? *later : run;
    // Log segments that the run has added meanwhile could be merged in turn, with no end.
    const auto& listed = source.metadata().history().log_segments();
    const auto last = std::ranges::lower_bound(listed, events, {}, &History::LogSegment::end);
    std::vector<Shard> log_segments = source.files().log_segments;
    if (last != listed.end()) log_segments.resize(last - listed.begin() + 1);
    std::vector<Shard> blobs = log_segments;
    blobs.push_back(source.files().model);
    Verdict verdict = judge(source, blobs, source.verify(blobs), copies);
    later = verdict.problems.empty() ? nullptr : run.reopen_without(log_segments);
    if (!later) return verdict;
  }
}

Verdict verify_state(SavedRun& run, const Manifest& state, uint32_t copies) {
  const CheckResult check = run.verify(state.shards);
  Verdict verdict = judge(run, state.shards, check, copies);
  verdict.state = &state;
  if (const std::vector<Shard>& blobs = run.listing(state.id).blobs; !blobs.empty())
    std::ranges::copy(judge(run, blobs, run.verify(blobs), copies).problems,
                      std::back_inserter(verdict.problems));
  if (verdict.intact && (check.digest != state.digest || check.agents != state.agents)) {
    verdict.intact = false;
    verdict.problems.push_back(
        fmt::format("it was saved with {} agents and digest {}, but reads as {} and {}", state.agents,
                    state.digest.hex(), check.agents, check.digest.hex()));
  }
  return verdict;
}

}  // namespace halo
