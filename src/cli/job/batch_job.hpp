// A job's cluster and its archiver, from the start of the nodes to the last archive.
//
// The job *falls back* on its latest archive when the nodes can offer only an earlier step, or have lost the
// run altogether. It then does what the next job would: it submits the rest of the run from that archive, in
// place of the run that it had. Its events still tell of each saved step, and each row of the ledger, once.
#pragma once

#include "cli/job/archiver.hpp"
#include "cli/job/interruption.hpp"
#include "cli/job/job_cluster.hpp"

namespace halo::cli {

/// Leaves a wait because the job is to end before its run has.
struct Cut : std::exception {
  explicit Cut(Interruption cause) : cause(cause) {}
  Interruption cause;
};

/// The job's output may go to a disk that is full, or to a terminal that has gone. That must not end it.
void tell(const std::function<void()>& report);

class BatchJob {
 public:
  /// `archives.nodes` is filled in.
  BatchJob(Archiver::Plan archives, Allocation& allocation, const JobClusterOptions& machines,
           std::optional<uint64_t> timeout_s, EventPrinter& printer);

  /// Nothing that the nodes hold is of any worth until this has returned. It may throw Cut.
  void submit(Submission submission);
  /// Reports on the run until it ends, or with no run just waits. Returns why the job is to end first, if so.
  Interruption follow();
  /// Returns the job's run as it has ended. The nodes' data goes only if this returns.
  RunStatus finish();

 private:
  /// Leaves a watch because the job is to fall back.
  struct Setback : std::runtime_error {
    using std::runtime_error::runtime_error;
  };

  RunStatus start(Submission submission);
  void watch();
  void tell_saved(SavedStep saved);
  void fall_back(const std::string& cause);
  void note(const std::string& text);
  void check();

  Allocation& allocation_;
  const FolderLock* const owner_;
  EventPrinter& printer_;
  const ClusterOptions place_;
  JobCluster cluster_;
  Archiver archiver_;

  Submission first_submission_;
  RunStatus run_;                      ///< its number is 0 in a job that has none
  std::optional<uint64_t> told_step_;  ///< the last that was told as saved
  std::map<uint64_t, int> fallbacks_;  ///< how many there have been, by their step
  bool is_falling_back_ = false;
};

}  // namespace halo::cli
