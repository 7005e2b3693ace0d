// Checks every step's count against the last one's, births and deaths, and keeps the rows and the costs of
// the steps that have not been announced.
#pragma once

#include <optional>
#include <string>
#include <utility>

#include "cluster/metadata.pb.h"
#include "cluster/tree.hpp"

namespace halo {

/// What there is to tell of some steps in a row.
struct Pages {
  SavedStep told;  ///< only its observables and its ledger
  CostSums costs;
  uint64_t kept_bytes = 0;  ///< about what a node keeps of those steps: see cluster/history_size.hpp
};

class Ledger {
 public:
  struct Opening {
    uint64_t step = 0;
    std::optional<uint64_t> agents;  ///< if the first state was saved
    uint64_t announced_step = 0;     ///< steps up to this one are being recomputed, and get no rows
    uint32_t nodes = 1;
    Pages pages;  ///< of steps before the first state, if they have not been announced
  };

  explicit Ledger(Opening opening) : opening_(std::move(opening)), pages_(std::move(opening_.pages)) {}

  /// Takes the whole cluster's account of the next step. Returns what is wrong with it, if anything.
  std::optional<std::string> enter(const StepTotal& step);

  /// Later accounts are of so many nodes.
  void set_nodes(uint32_t nodes) { opening_.nodes = nodes; }

  uint64_t agents() const { return agents_; }
  CostSums& costs() { return pages_.costs; }
  void add_kept_bytes(uint64_t bytes) { pages_.kept_bytes += bytes; }
  const Pages& pages() const { return pages_; }
  Pages tear_off() { return std::exchange(pages_, {}); }

 private:
  void add_row(const StepTotal& step);
  void add_costs_of(const wire::StepSum& sum);

  Opening opening_;
  Pages pages_;
  uint64_t agents_ = 0;
};

}  // namespace halo
