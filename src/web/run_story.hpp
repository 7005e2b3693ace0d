// A run's history, thinned to what a page can draw, however long the run is.
#pragma once

#include <deque>
#include <nlohmann/json_fwd.hpp>
#include <vector>

#include "cluster/run.pb.h"

namespace halo::web {

class RunStory {
 public:
  static constexpr size_t most_rows = 1000;
  static constexpr size_t most_marks = 500;  ///< of each sort

  /// Each event once, in order.
  void add(const SavedStep& saved);
  void add(const Rollback& recovery);
  /// The metadata has only the count of new layouts, so they are placed between the statuses that were seen.
  void note_rebalances(const RunStatus& run);

  uint64_t events() const { return saves_made_ + recoveries_made_; }
  uint64_t recoveries() const { return recoveries_made_; }
  /// The last saved step, with only the last row of its ledger.
  const SavedStep& latest() const { return latest_; }

  /// `steps`, `series`, `histograms`, `saves`, `recoveries` and `rebalances`.
  nlohmann::json to_json() const;

 private:
  /// Every so-manyth of all that was added, evenly spaced, and the last.
  template <class Item>
  class Thinned {
   public:
    explicit Thinned(size_t most) : most_(most) {}
    void add(Item item);
    const std::vector<Item>& items() const { return items_; }

   private:
    size_t most_;
    uint64_t added_ = 0, stride_ = 1;
    std::vector<Item> items_;
  };
  struct Rebalances {
    uint64_t after_step = 0, by_step = 0, count = 0;
  };

  Thinned<LedgerRow> rows_{most_rows};
  Thinned<uint64_t> saves_{most_marks};
  std::deque<Rollback> recoveries_;
  std::deque<Rebalances> rebalances_;
  SavedStep latest_;
  uint64_t saves_made_ = 0, recoveries_made_ = 0, rebalances_made_ = 0, rebalances_known_to_step_ = 0;
};

}  // namespace halo::web
