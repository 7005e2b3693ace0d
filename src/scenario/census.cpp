#include "scenario/census.hpp"

#include <fmt/format.h>

#include <atomic>
#include <bit>
#include <cmath>
#include <mutex>

#include "agents/model_call.hpp"
#include "agents/thrown.hpp"
#include "base/workers.hpp"

namespace halo {
namespace {

/// With fewer, the fullest plot that was seen says little of the fullest that there is.
constexpr uint64_t least_occupied_plots = 30;
constexpr double deviations_in_range = 4;
constexpr std::chrono::seconds usual_limit{30};
constexpr int bits_of_first_sample = 10;
/// A sample is good if it has so many agents and so narrow a range, and spares most of the work.
constexpr double agents_of_good_sample = 50e6, narrow_range = 0.005;
/// A thread takes twice as many plots in its next turn, while a turn is shorter than this.
constexpr std::chrono::milliseconds short_turn{2};
constexpr uint64_t most_plots_in_turn = 4096;

/// Maps the numbers below 2^bits to each other, in an order that has no pattern in space. With a constant
/// stride, a sample could fall wholly beside a sheet or a line.
uint64_t shuffled(uint64_t number, int bits, uint64_t seed) {
  const uint64_t mask = (uint64_t{1} << bits) - 1;
  for (int round = 0; round < 4; ++round) {
    number = ((number + seed) * 0x9e3779b97f4a7c15 + 1) & mask;
    number ^= number >> (bits / 2 + 1);
  }
  return number;
}

class PlotCounter final : public detail::Nursery {
 public:
  PlotCounter(const Model& model, uint64_t seed)
      : model_(model), seed_(seed), of_kinds_(model.world.kinds.size()) {}

  void count_plot(uint64_t plot) {
    in_plot_ = 0;
    try {
      const ModelCall call(model_, 0, plot);
      model_.rules->populate(model_.world, seed_, plot, *this);
      check_float_mode();
    } catch (...) {
      throw std::runtime_error(fmt::format("populate threw in plot {}: {}", plot, thrown_text()));
    }
    ++plots_;
    if (in_plot_ != 0) occupied_.push_back(static_cast<double>(in_plot_));
  }

  void move_to(Census& census) {
    census.counted_plots += std::exchange(plots_, 0);
    census.occupied_plots += occupied_.size();
    for (const double agents : std::exchange(occupied_, {})) {
      census.agents += agents;
      census.sum_of_squares += agents * agents;
      census.most_in_a_plot = std::max(census.most_in_a_plot, agents);
    }
    for (size_t kind = 0; kind < of_kinds_.size(); ++kind)
      census.of_kinds[kind] += static_cast<double>(std::exchange(of_kinds_[kind], 0));
  }

 private:
  void add(uint32_t kind, Id, Vec3, const void*) override {
    ++in_plot_;
    ++of_kinds_[kind];
  }

  const Model& model_;
  uint64_t seed_, plots_ = 0, in_plot_ = 0;
  std::vector<uint64_t> of_kinds_;
  std::vector<double> occupied_;  ///< the agents of each such plot
};

bool is_good_sample(const Census& census) {
  if (census.agents < agents_of_good_sample || census.counted_plots > census.plots / 4) return false;
  const Census::Range range = census.range();
  return range.high && *range.high <= range.low * (1 + narrow_range);
}

}  // namespace

double Census::scaled() const {
  return is_whole() ? agents : agents * static_cast<double>(plots) / static_cast<double>(counted_plots);
}

Census::Range Census::range() const {
  if (is_whole()) return {agents, agents};
  if (occupied_plots < least_occupied_plots) return {agents, std::nullopt};
  const auto counted = static_cast<double>(counted_plots), others = static_cast<double>(plots) - counted;
  // The second term, as in Bernstein's inequality, allows for full plots being rare.
  const double deviation = std::sqrt(std::max(0.0, sum_of_squares - agents * agents / counted));
  const double doubt = deviations_in_range * (deviation + deviations_in_range / 2 * most_in_a_plot);
  // The sum of the other plots varies too, which matters most when few are left.
  const double margin = doubt * std::sqrt(others * (others + counted)) / counted;
  return {std::max(agents, std::floor(scaled() - margin)), std::ceil(scaled() + margin)};
}

Census take_census(const Model& model, uint64_t seed, std::optional<std::chrono::seconds> limit,
                   size_t threads) {
  const auto deadline = std::chrono::steady_clock::now() + limit.value_or(usual_limit);
  const uint64_t plots = model.world.plots().count();
  const int bits = static_cast<int>(std::bit_width(plots - 1));
  Census census{.plots = plots, .of_kinds = std::vector<double>(model.world.kinds.size())};
  std::mutex mutex;
  std::atomic<uint64_t> next = 0;
  std::atomic<bool> has_ended = false;
  // Every turn that is begun is finished. Otherwise the sample would lack the plots that are slow to fill.
  const auto count_until = [&](uint64_t end) {
    PlotCounter counter(model, seed);
    for (uint64_t size = 1, first = 0; !has_ended && (first = next.fetch_add(size)) < end;) {
      const auto begun = std::chrono::steady_clock::now();
      for (uint64_t place = first; place < std::min(end, first + size); ++place) {
        if (const uint64_t plot = shuffled(place, bits, seed); plot < plots) counter.count_plot(plot);
      }
      const auto now = std::chrono::steady_clock::now();
      size = now - begun < short_turn ? std::min(2 * size, most_plots_in_turn) : (size + 1) / 2;
      const std::scoped_lock lock(mutex);
      counter.move_to(census);
      if (now >= deadline) has_ended = true;
    }
  };
  // Samples are judged only at fixed sizes, so that the same command gives the same plan unless time runs
  // out.
  Workers workers(threads);
  for (int round = std::min(bits, bits_of_first_sample); round <= bits && !has_ended; ++round) {
    const uint64_t end = uint64_t{1} << round;
    workers.for_each(threads, [&](size_t, size_t) {
      try {
        count_until(end);
      } catch (...) {
        has_ended = true;
        throw;
      }
    });
    next = end;
    if (!limit && is_good_sample(census)) break;
  }
  return census;
}

}  // namespace halo
