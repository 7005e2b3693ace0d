#include "cluster/coordinator/facts/spare_saves.hpp"

#include "cluster/coordinator/history/outline.hpp"

namespace halo {
namespace {

/// Of a state or a blob.
struct Copies {
  bool is_whole = true;
  CopyCount staying{UINT32_MAX, UINT32_MAX}, with_draining = staying;

  void add(const Holders& holders) {
    is_whole &= !holders.empty();
    staying = least_of(staying, count_of(holders));
    with_draining = least_of(with_draining, count_of(holders, /*with_draining=*/true));
  }
};

enum class Fate : uint8_t { stays, is_listed, goes };

struct Settler {
  RunMetadata& run;
  ReplicaIndex& index;
  const CopyCount& room;
  Redundancy wanted = redundancy_of(run.definition(), room.copies);
  bool has_changed = false;

  Copies copies_of(const SaveId& state, Copies copies = {}) const {
    index.for_each_file(state, [&](const LocatedFile& file) { copies.add(file.holders); });
    return copies;
  }

  Copies copies_of(const std::string& blob) const {
    Copies copies;
    copies.add(index.holders_of(parse_shard(view_of(blob))));
    return copies;
  }

  Fate judge(const Copies& listed, const Copies& spare, uint64_t step) {
    const bool is_safer = spare.with_draining.safety(wanted) > listed.with_draining.safety(wanted);
    const uint32_t safety = listed.staying.safety(wanted);
    Fate fate = Fate::stays;
    if (spare.is_whole && (!listed.is_whole || is_safer)) {
      fate = Fate::is_listed;
    } else if (listed.staying.meets(wanted)) {
      // One that is partly away may have been copied to disks since clients were told of it.
      const uint32_t of_spare = (spare.is_whole ? spare.with_draining : room).safety(wanted);
      if (safety == wanted.copies || safety >= std::max(of_spare, told_places_at(run, step)))
        fate = Fate::goes;
    }
    has_changed |= fate != Fate::stays;
    return fate;
  }

  void settle_saves() {
    if (run.spare_saves().empty()) return;
    std::vector<SaveId> saves = saves_of(run), spares;
    for (SaveId spare : spares_of(run)) {
      const auto save = std::ranges::find(saves, spare.step, &SaveId::step);
      has_changed |= save == saves.end();
      const Fate fate =
          save == saves.end() ? Fate::goes : judge(copies_of(*save), copies_of(spare), spare.step);
      if (fate == Fate::is_listed) std::swap(*save, spare);
      if (fate != Fate::goes) spares.push_back(spare);
    }
    set_saves(run, saves);
    set_spares(run, spares);
  }

  void settle_segments() {
    const std::vector<RecordedSegment> spares = spare_segments_of(run);
    run.clear_spare_segments();
    for (const RecordedSegment& spare : spares) {
      Copies listed;
      for (const auto& segment :
           segments_in(run.recording(), run.id(), spare.first_step, spare.last_step + 1))
        listed = copies_of(segment.id, listed);
      const Fate fate = judge(listed, copies_of(spare.id), spare.last_step);
      if (fate == Fate::stays) add_spare_segment(run, spare);
      if (fate != Fate::is_listed) continue;
      const SegmentList before = run.recording();
      list_segment(*run.mutable_recording(), run.id(), spare);
      spare_displaced_segments(run, before);
    }
  }

  void settle_history() {
    for (int number = 0; number < run.history().log_segments_size(); ++number) {
      History::LogSegment& listed = *run.mutable_history()->mutable_log_segments(number);
      for (std::string& spare : std::exchange(*listed.mutable_spare_blobs(), {})) {
        const Fate fate = judge(copies_of(listed.blob()), copies_of(spare), listed.latest_step());
        if (fate == Fate::is_listed) listed.mutable_blob()->swap(spare);
        if (fate != Fate::goes) listed.add_spare_blobs(spare);
      }
    }
  }
};

}  // namespace

bool settle_spares(RunMetadata& run, ReplicaIndex& index, const CopyCount& room) {
  Settler settler{run, index, room};
  settler.settle_saves();
  settler.settle_segments();
  settler.settle_history();
  return settler.has_changed;
}

bool has_spares(const RunMetadata& run) {
  return !run.spare_saves().empty() || !run.spare_segments().empty() ||
         std::ranges::any_of(run.history().log_segments(),
                             [](const History::LogSegment& listed) { return !listed.spare_blobs().empty(); });
}

}  // namespace halo
