// What agents have observed in one step. Exact, so parts can be merged in any order.
#pragma once

#include <string>
#include <vector>

#include "agents/model.hpp"
#include "base/bytes.hpp"

namespace halo {

class Observations {
 public:
  /// One observable's entry for the step: one number, or a histogram's bins.
  /// The least or greatest of no values is NaN.
  struct Value {
    std::string name;
    std::vector<double> numbers;
  };

  Observations() = default;
  /// `world` must outlive this.
  explicit Observations(const World& world);

  void record(uint32_t observable, double value);
  void merge(const Observations& other);
  void clear();

  std::vector<Value> values() const;

  void write(Bytes& out) const;
  /// Throws Corrupt.
  static Observations read(const World& world, Reader& in);

 private:
  const World* world_ = nullptr;
  std::vector<int64_t> words_;
};

}  // namespace halo
