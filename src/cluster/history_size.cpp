#include "cluster/history_size.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "agents/chunk.hpp"
#include "agents/exact_total.hpp"
#include "base/error.hpp"
#include "checkpoint/shard_format.hpp"

namespace halo {
namespace {

/// The nodes may be two saves ahead, and report all those steps in one message.
constexpr size_t most_ledger_bytes = size_t{16} << 20;
constexpr size_t most_reading_bytes = max_blob_bytes - (size_t{1} << 20);

/// At most.
size_t row_bytes(const World& world) {
  size_t bytes = 80;
  for (const auto& observable : world.observables) bytes += sizeof(double) * std::max(observable.bins, 1);
  for (const auto& grid : world.grids) bytes += 50 + grid.name.size();
  return bytes;
}

}  // namespace

uint64_t most_steps_between_saves(const World& world) {
  return std::max<uint64_t>(1, most_ledger_bytes / row_bytes(world));
}

uint64_t most_steps_unpacked(const World& world) {
  constexpr size_t most_bytes = size_t{8} << 20, most_steps = 1024;
  const size_t bytes = row_bytes(world) + world.observables.size() * sizeof(ExactTotal);
  return std::clamp<uint64_t>(most_bytes / bytes, 2, most_steps);
}

void require_savable(const World& world) {
  if (row_bytes(world) > most_ledger_bytes) {
    throw BadInput(
        fmt::format("the model observes more than {} MiB in each step: give its histograms fewer bins",
                    most_ledger_bytes >> 20));
  }
  std::map<uint32_t, int64_t> longest_lags;
  for (const auto& reading : world.readings)
    longest_lags[reading.observable] = std::max<int64_t>(longest_lags[reading.observable], reading.lag);
  size_t values = world.conditions.size();
  for (const auto& [observable, lag] : longest_lags) values += lag;
  if (const size_t most = most_reading_bytes / sizeof(GlobalValue); values > most) {
    throw BadInput(fmt::format(
        "the model's readings look back on {} values, and a saved step holds {}: shorten their lags", values,
        most));
  }
}

}  // namespace halo
