// Sends what a node and those below it have to report up the tree, in batches.
#pragma once

#include "cluster/services.hpp"
#include "cluster/tree.hpp"
#include "exchange/stepper.hpp"

namespace halo {

class Reporter {
 public:
  struct Place {
    uint64_t epoch = 0;
    uint64_t first_step = 0;
    NodeIndex self = 0;
    uint32_t nodes = 1;
    std::vector<NodeIndex> children;
    Address parent;
    uint64_t memory_budget = 0;
  };

  /// `world` must outlive this.
  Reporter(const Services& services, const World& world, Place place);

  /// Batches end early enough that the next plan comes before this step is reached.
  void expect(uint64_t through_step) { through_step_ = through_step; }

  void add_step(StepReport report);
  void add_survey(uint64_t step, ByteView summary);
  void add_save(const Manifest& part, uint64_t memory_bytes);
  /// Takes a child's report. Throws Corrupt.
  void relay(const wire::Report& report);

  /// Fills in the node's own figures, as of its last step.
  void describe(NodeStatus& status) const;

 private:
  wire::StepSum sum_of(const StepReport& report);
  void send_soon();
  void send();

  const Services& services_;
  const World& world_;
  Place place_;
  StepMerger merger_;
  wire::Report batch_;
  uint64_t through_step_ = 0;
  uint64_t next_step_;  ///< the first that has not been sent
  Duration next_batch_{};
  bool timer_set_ = false;

  double window_compute_ = 0;
  uint64_t halo_bytes_counted_;
  NodeStatus own_;
  Lifetime lifetime_;
};

}  // namespace halo
