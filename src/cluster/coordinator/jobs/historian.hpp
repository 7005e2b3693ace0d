// The job of recomputing chapters of history, and saved steps, that have lost every copy of a piece.
//
// Its epochs announce nothing: they step from an earlier state, and store the lost
// step, or each that a chapter's outline names. The result must have the lost one's digest or checksum.
//
// A run needs neither to go on, so this waits for an idle cluster unless a client is waiting for it.
// (The step from which an active run must go on is RunJob's.) If the copies turn up, the work is
// dropped.
//
// It does not ask for the nodes while the inventories show that a gap lacks a state to start from, the
// model, or enough machines. Other obstacles show only in an attempt. After such a failure, all of that
// run's gaps leave the active run alone for a time that grows with each failure.
#pragma once

#include <map>

#include "cluster/coordinator/history/gap_finder.hpp"
#include "cluster/coordinator/jobs/job.hpp"

namespace halo {

class Historian final : public Job {
 public:
  explicit Historian(const JobContext& context);

  /// What to tell someone who waits for a chapter that no member has.
  struct Prospect {
    std::string text;
    bool is_under_way = false;
    bool hopeless = false;
  };
  /// Makes the run's gaps urgent, for as long as this is called now and then.
  Prospect ask_for(const RunRecord& run, int chapter);
  /// The same for the first lost chapter, or else, `with_saves`, the first lost save, if there is one.
  std::optional<Prospect> ask_for_all(const RunRecord& run, bool with_saves);

  /// Whether it needs the nodes.
  bool has_work() const { return draft_.has_value(); }

 private:
  struct Loss {
    Duration due{};  ///< when to recompute it
    std::string obstacle;
    bool hopeless = false;
    std::string lack;  ///< why no attempt can be made now; `obstacle` is why the last one failed
  };
  /// The last attempt at any gap of a run that interrupted the active run, and failed.
  struct Failure {
    Duration time{};
    Duration pause{};  ///< before it may be interrupted again
  };

  bool prepare() override;
  Launcher::Verdict consider_launch() override;
  void record_launch(Record& record, uint64_t step, const std::string& rollback) override;
  std::string describe_launch(const Launch& launch) override;
  const RunRecord& run() override { return replay_; }
  void take(Epoch& epoch, StoredState state) override;
  void note_fault(const Epoch& epoch, const std::string& reporter, const wire::Trouble& trouble) override;
  void epoch_ends(const Epoch& epoch) override;
  void start_afresh() override;

  Prospect ask_for(const RunRecord& run, const Gap& gap);
  bool may_work_on(uint64_t run) const;
  bool would_interrupt() const;
  bool may_interrupt_for(uint64_t run, const Gap& gap) const;
  std::string lack_of(const RunRecord& run);
  bool follows_waypoint(const Draft& draft) const;
  void review();
  void look_for_losses();
  void store_chapter(const RunRecord& run);
  void replace_save(const RunRecord& run);
  void commit(const std::function<void(RunRecord&)>& mend);
  void set_waypoint(std::optional<StoredState> state);
  void log_obstacle(uint64_t run, const Gap& gap, const std::string& obstacle) const;
  void put_off(const std::string& obstacle, bool hopeless);
  void drop_draft();

  GapFinder gap_finder_;
  std::map<std::string, Loss> losses_;    ///< by listing
  std::map<uint64_t, Duration> asked_;    ///< when, by run
  std::map<uint64_t, Failure> failures_;  ///< by run, until one of its gaps is recomputed
  Duration next_look_{};

  std::optional<Draft> draft_;
  RunRecord replay_;                   ///< the rest of the draft, as of the last launch
  uint32_t unexplained_faults_ = 0;    ///< of the launch that is beginning
  std::optional<StoredState> ending_;  ///< the state that completed it
  Duration unhindered_{};              ///< when the draft last had nothing to wait for
  Vault::JobPtr storing_;
  Duration storing_since_{};
  std::optional<SaveResult> stored_;
};

}  // namespace halo
