#include "balance/summary.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>

namespace halo {
namespace {

constexpr size_t bins = 16;
constexpr double tolerated_error = 0.002;  // of the node's load
constexpr double largest_share = 0.2;      // flat profiles can hide a chequered load, so big patches are cut

/// A block, with its spread summed up for quick looks.
class Source {
 public:
  explicit Source(const BlockLoad& load) : load_(&load) {
    for (size_t axis = 0; axis < 3; ++axis) {
      const auto& spread = load.spread[axis];
      const double all = std::accumulate(spread.begin(), spread.end(), 0.0);
      for (size_t slice = 0; slice < slices; ++slice) {
        below_[axis][slice + 1] = below_[axis][slice] + (all > 0 ? spread[slice] / all : 1.0 / slices);
      }
    }
  }

  const BlockLoad& load() const { return *load_; }

  double share_below(size_t axis, double at) const {
    const double low = load_->box.low[axis], high = load_->box.high[axis];
    if (at <= low) return 0;
    if (at >= high) return 1;
    const double place = (at - low) / (high - low) * slices;
    const size_t slice = std::min(static_cast<size_t>(place), slices - 1);
    return std::lerp(below_[axis][slice], below_[axis][slice + 1], place - static_cast<double>(slice));
  }

  Vec3 shares_in(const Box& box) const {
    Vec3 shares;
    for (size_t axis = 0; axis < 3; ++axis) {
      shares[axis] = share_below(axis, box.high[axis]) - share_below(axis, box.low[axis]);
    }
    return shares;
  }

 private:
  static constexpr size_t slices = BlockLoad::slices;
  const BlockLoad* load_;
  std::array<std::array<double, slices + 1>, 3> below_{};
};

/// A patch, and the cut that would most improve it.
struct Draft {
  Patch patch;
  std::vector<const Source*> sources;
  double error = 0;
  size_t axis = 0;
  double cut = 0;
};

double bin_edge(const Box& box, size_t axis, size_t bin) {
  return std::lerp(box.low[axis], box.high[axis], static_cast<double>(bin) / bins);
}

/// The share of the node's load that lies below each bin's lower edge.
using Marginals = std::array<std::array<double, bins>, 3>;

void choose_cut(Draft& draft, const Marginals& below, double share) {
  const Box& box = draft.patch.box;
  const auto offer = [&](size_t axis, size_t bin, double error) {
    const double cut = bin_edge(box, axis, bin);
    if (error <= draft.error || cut <= box.low[axis] || cut >= box.high[axis]) return;
    draft.error = error;
    draft.axis = axis;
    draft.cut = cut;
  };
  const Vec3 size = box.size();
  for (size_t axis = 0; axis < 3; ++axis) {
    for (size_t bin = 1; bin < bins; ++bin) offer(axis, bin, std::abs(below[axis][bin] - share * bin / bins));
    const bool longest = size[axis] == std::max({size.x, size.y, size.z});
    if (longest && share > largest_share) offer(axis, bins / 2, 0.05 * share);
  }
}

/// `whole` holds the node's totals.
Draft draft_of(const Box& box, std::span<const Source* const> sources, const Patch& whole) {
  Draft draft{.patch = {box}};
  Marginals below{};
  double draft_share = 0;
  for (const Source* source : sources) {
    const Vec3 shares = source->shares_in(box);
    const double inside = shares.x * shares.y * shares.z;
    if (!(inside > 0)) continue;
    const double seconds = inside * source->load().seconds;
    const double bytes = inside * static_cast<double>(source->load().bytes);
    const double share = (whole.seconds > 0 ? 0.75 * seconds / whole.seconds : 0) +
                         (whole.bytes > 0 ? 0.25 * bytes / whole.bytes : 0);
    draft.sources.push_back(source);
    draft.patch.seconds += seconds;
    draft.patch.bytes += bytes;
    draft.patch.agents += inside * static_cast<double>(source->load().agents);
    draft_share += share;
    for (size_t axis = 0; axis < 3; ++axis) {
      const double before = source->share_below(axis, box.low[axis]);
      for (size_t bin = 1; bin < bins; ++bin) {
        below[axis][bin] +=
            share * (source->share_below(axis, bin_edge(box, axis, bin)) - before) / shares[axis];
      }
    }
  }
  choose_cut(draft, below, draft_share);
  return draft;
}

bool plausible(double amount) { return amount >= 0 && amount < 1e30; }

}  // namespace

double LoadSummary::total(double Patch::*amount) const {
  double sum = 0;
  for (const Patch& patch : patches) sum += patch.*amount;
  return sum;
}

Bytes LoadSummary::serialise() const {
  Bytes out;
  for (const Patch& patch : patches) put(out, patch);
  return out;
}

LoadSummary LoadSummary::parse(ByteView bytes) {
  LoadSummary summary;
  for (Reader in(bytes); in.left() > 0;) {
    const auto patch = in.get<Patch>();
    if (patch.box.empty() || !std::isfinite(length(patch.box.size())) || !plausible(patch.seconds) ||
        !plausible(patch.bytes) || !plausible(patch.agents)) {
      throw Corrupt("a summary of loads has an impossible patch");
    }
    summary.patches.push_back(patch);
  }
  return summary;
}

LoadSummary summarise(std::span<const Box> region, std::span<const BlockLoad> blocks) {
  const std::vector<Source> sources(blocks.begin(), blocks.end());
  std::vector<const Source*> all;
  Patch whole;
  for (const Source& source : sources) {
    all.push_back(&source);
    whole.seconds += source.load().seconds;
    whole.bytes += static_cast<double>(source.load().bytes);
  }

  std::vector<Draft> drafts;
  for (const Box& box : region) drafts.push_back(draft_of(box, all, whole));
  for (size_t cuts = 0; cuts < LoadSummary::most_cuts && !drafts.empty(); ++cuts) {
    Draft& worst = *std::ranges::max_element(drafts, {}, &Draft::error);
    if (worst.error < tolerated_error) break;
    Box lower = worst.patch.box, upper = worst.patch.box;
    lower.high[worst.axis] = upper.low[worst.axis] = worst.cut;
    Draft second = draft_of(upper, worst.sources, whole);
    worst = draft_of(lower, worst.sources, whole);
    drafts.push_back(std::move(second));
  }

  LoadSummary summary;
  for (const Draft& draft : drafts) {
    if (draft.patch.seconds > 0 || draft.patch.bytes > 0) summary.patches.push_back(draft.patch);
  }
  return summary;
}

}  // namespace halo
