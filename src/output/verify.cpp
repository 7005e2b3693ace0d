#include "output/verify.hpp"

#include <fmt/format.h>

#include <set>

namespace halo {
namespace {

Verdict judge(const SavedRun& run, std::vector<Piece> pieces, const CheckResult& check, uint32_t copies) {
  Verdict verdict{.intact = check.unreadable.empty()};
  std::set<std::string> explained(check.unreadable.begin(), check.unreadable.end());
  for (const CopyFault& fault : check.faults) {
    verdict.problems.push_back(fault.text());
    explained.insert(fault.piece);
    std::erase(std::ranges::find(pieces, fault.piece, &Piece::name)->holders, fault.holder);
  }
  for (const std::string& name : check.unreadable)
    verdict.problems.push_back(fmt::format("no copy of {} can be read", name));
  for (const Piece& piece : pieces) {
    if (piece.holders.size() >= copies || explained.contains(piece.name)) continue;
    verdict.problems.push_back(
        fmt::format("a copy of {} is missing: it has {} of {}", piece.name, piece.holders.size(), copies));
  }
  verdict.sound = pieces.empty() ? CopyCount{copies, 1} : count_copies(pieces, run.holders());
  return verdict;
}

}  // namespace

Verdict verify_blobs(SavedRun& run, uint32_t copies) {
  const uint64_t announcements = announcements_in(run.record().history());
  for (std::shared_ptr<SavedRun> later;;) {
    SavedRun& source = later ? *later : run;
    // Chapters that the run has added meanwhile could be merged in turn, with no end.
    const auto& listed = source.record().history().chapters();
    const auto last = std::ranges::lower_bound(listed, announcements, {}, &History::Chapter::end);
    std::vector<Piece> chapters = source.files().chapters;
    if (last != listed.end()) chapters.resize(last - listed.begin() + 1);
    std::vector<Piece> blobs = chapters;
    blobs.push_back(source.files().model);
    Verdict verdict = judge(source, blobs, source.verify(blobs), copies);
    later = verdict.problems.empty() ? nullptr : run.reopen_without(chapters);
    if (!later) return verdict;
  }
}

Verdict verify_state(SavedRun& run, const Manifest& state, uint32_t copies) {
  const CheckResult check = run.verify(state.pieces);
  Verdict verdict = judge(run, state.pieces, check, copies);
  verdict.state = &state;
  if (verdict.intact && (check.digest != state.digest || check.agents != state.agents)) {
    verdict.intact = false;
    verdict.problems.push_back(
        fmt::format("it was saved with {} agents and digest {}, but reads as {} and {}", state.agents,
                    state.digest.hex(), check.agents, check.digest.hex()));
  }
  return verdict;
}

}  // namespace halo
