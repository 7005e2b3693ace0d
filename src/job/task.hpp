// What a batch job sees of its cluster, and the tasks that its policy asks for.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "platform/loop.hpp"

namespace halo::job {

/// A *series* is the archives of one folder. The job's own runs share this one, and any other has its run's
/// id.
constexpr uint64_t own_series = 0;

struct RunView {
  uint64_t id = 0;
  bool is_of_chain = false;  ///< the job itself has submitted it
  bool is_active = false, is_done = false;
  bool is_whole = true;          ///< each of its files has a copy on a machine that is there
  bool is_being_mended = false;  ///< the cluster is recomputing one that has none
  bool lacks_state = false;      ///< it waits for its model or its first state, which only a client can give
  bool lacks_machines = false;   ///< for the copies of a save
  bool lacks_room = false;       ///< on the nodes' disks, for its next save
  std::optional<uint64_t> saved_step;
  std::vector<uint64_t> kept_steps;
};

struct ClusterView {
  std::vector<RunView> runs;
  std::set<std::string> machines;
};

struct Task {
  enum Kind : uint8_t {
    look,     ///< gives a ClusterView
    recover,  ///< has a silent cluster go on with the machines that answer
    stop,
    stop_at_once,
    fall_back,   ///< submits the rest of `run` from the archive of `step`, or with none from the beginning
    write_kept,  ///< archives `step`
    write_last,  ///< the same for the step at which `run` has come to rest
    write_periodic,  ///< archives whichever step is the last by then
    write_spare,     ///< archives `step` outside the series' folder, which does not take it
    link,            ///< points `latest` at the archive of `step`, or with none removes it
    check,           ///< reads back the archives of `steps`
    keep,            ///< makes the archive of `step` stay for good
    remove,          ///< deletes the archives of `steps`, provided that the one of `step` is still sound
    make_way,        ///< deletes the periodic archive of `step`, whose room the last archive needs
  };

  Kind kind = look;
  uint64_t series = own_series, run = 0;
  std::optional<uint64_t> step;
  std::vector<uint64_t> steps;  ///< for write_last: the periodic archive that could make way, if any
  bool is_audit = false;        ///< a check of all archives of the series
  bool reads_anew = false;      ///< a check that trusts no earlier reading of any file
  bool forgets_run = false;     ///< a fallback that then has the nodes delete `run`
  bool makes_room = false;      ///< a fallback that does so first, since all of `run` is archived
  uint64_t number = 0;          ///< rises with each task that is begun

  bool writes() const { return kind == write_kept || kind == write_last || kind == write_periodic; }
  /// The others are requests to the cluster, which end by themselves when it is not at work on them.
  bool works_on_files() const { return kind >= write_kept; }
};

struct Outcome {
  std::string failure;             ///< empty for a success
  bool is_fault_of_nodes = false;  ///< a write could not read the step
  bool is_crowded_out =
      false;  ///< a last archive fits only in place of the periodic one, and the nodes have all of it sound
  ClusterView view;               ///< from a look. From a write, only its run, as that was when it was read
  uint64_t run = 0;               ///< that a fallback has submitted
  uint64_t step = 0;              ///< that a write has archived
  std::vector<uint64_t> damaged;  ///< archives that a check or a removal has found so
};

/// The last saved step of one run, as a node's own disk has it.
struct Holding {
  uint64_t run = 0;
  bool is_of_chain = false;
  uint64_t step = 0;
};

/// By series or run: the step up to which the nodes' copies are no longer needed.
using Coverage = std::map<uint64_t, uint64_t>;

inline bool covers(const Coverage& coverage, const Holding& held) {
  const auto reaches = [&](uint64_t key) { return coverage.contains(key) && coverage.at(key) >= held.step; };
  return reaches(held.run) || (held.is_of_chain && reaches(own_series));
}

}  // namespace halo::job
