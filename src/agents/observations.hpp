// What agents have observed in one step. Exact, so parts can be merged in any order.
#pragma once

#include <string>
#include <vector>

#include "agents/exact_total.hpp"
#include "agents/model.hpp"
#include "base/bytes.hpp"

namespace halo {

class Observations {
 public:
  /// One observable's entry for the step: one number, or a histogram's bins.
  /// The least or greatest of no values, or of any NaN, is NaN. -0 is less than +0. No bin counts a NaN.
  struct Value {
    std::string name;
    std::vector<double> numbers;
  };

  Observations() = default;
  /// `world` must outlive this.
  explicit Observations(const World& world);

  void record(uint32_t observable, double value) {
    if (!entries_.empty() && entries_[observable].only_counts) {
      ++entries_[observable].count;
    } else {
      record_value(observable, value);
    }
  }
  /// Either side may have been made without a world, and is then empty.
  void merge(const Observations& other);
  void clear();

  std::vector<Value> values() const;
  /// Those of all values, one after another, as a row of the ledger has them.
  std::vector<double> numbers() const;

  void write(Bytes& out) const;
  /// Throws Corrupt.
  static Observations read(const World& world, Reader& in);

 private:
  /// An observable uses the one member that suits its type.
  struct Entry {
    uint64_t count = 0;  ///< of values; the rest is untouched while it is 0
    bool only_counts = false;
    double extreme = 0;
    std::vector<uint64_t> bins;
    ExactTotal total;
  };

  Entry& entry(uint32_t observable);
  void record_value(uint32_t observable, double value);

  const World* world_ = nullptr;
  std::vector<Entry> entries_;  ///< empty until something is observed
};

}  // namespace halo
