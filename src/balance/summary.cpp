#include "balance/summary.hpp"

#include <algorithm>
#include <array>
#include <cmath>

namespace halo {
namespace {

constexpr size_t bins = 16;
constexpr size_t patches_in_a_load_report = 32768, fewest_patches = 16;
constexpr double tolerated_error = 0.002;  // of the node's load
constexpr double largest_share = 0.2;      // flat profiles can hide a chequered load, so big patches are cut

/// Where in a block an amount lies, if it follows a power of the agents' density.
class Spread {
 public:
  Spread(const BlockLoad& block, double power) : box_(block.box) {
    for (size_t axis = 0; axis < 3; ++axis) {
      auto& below = below_[axis];
      for (size_t slice = 0; slice < slices; ++slice) {
        below[slice + 1] = below[slice] + std::pow(block.spread[axis][slice], power) + trace;
      }
      for (double& share : below) share /= below.back();
    }
  }

  double share_below(size_t axis, double at) const {
    const double low = box_.low[axis], high = box_.high[axis];
    if (at <= low) return 0;
    if (at >= high) return 1;
    const double place = (at - low) / (high - low) * slices;
    const size_t slice = std::min(static_cast<size_t>(place), slices - 1);
    return std::lerp(below_[axis][slice], below_[axis][slice + 1], place - static_cast<double>(slice));
  }

  double share_along(size_t axis, const Box& box) const {
    return share_below(axis, box.high[axis]) - share_below(axis, box.low[axis]);
  }
  double share_in(const Box& box) const {
    return share_along(0, box) * share_along(1, box) * share_along(2, box);
  }

 private:
  static constexpr size_t slices = BlockLoad::slices;
  static constexpr double trace = 1e-12;  // spreads a block with no agents evenly
  Box box_;
  std::array<std::array<double, slices + 1>, 3> below_{};
};

struct Source {
  explicit Source(const BlockLoad& load) : block(&load), agents(load, 1), seconds(load, crowding) {}

  const BlockLoad* block;
  Spread agents, seconds;
};

/// A patch, and the cut that would most improve it.
struct Draft {
  LoadPatch patch;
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

/// `edges` has each bin_edge of the box.
void add_to(Marginals& below, const Box& box, const Marginals& edges, const Spread& spread, double share) {
  for (size_t axis = 0; axis < 3 && share > 0; ++axis) {
    const double before = spread.share_below(axis, box.low[axis]);
    const double scale = share / spread.share_along(axis, box);
    for (size_t bin = 1; bin < bins; ++bin) {
      below[axis][bin] += scale * (spread.share_below(axis, edges[axis][bin]) - before);
    }
  }
}

/// `whole` holds the node's totals.
Draft draft_of(const Box& box, std::span<const Source* const> sources, const Load& whole) {
  const double per_second = whole.work > 0 ? 0.75 / whole.work : 0;
  const double per_byte = whole.bytes > 0 ? 0.25 / whole.bytes : 0;
  Draft draft{.patch = {{box}}};
  Marginals below{}, edges{};
  for (size_t axis = 0; axis < 3; ++axis) {
    for (size_t bin = 0; bin < bins; ++bin) edges[axis][bin] = bin_edge(box, axis, bin);
  }
  for (const Source* source : sources) {
    if (intersection(box, source->block->box).empty()) continue;
    const double inside = source->agents.share_in(box);
    const double work_share = source->seconds.share_in(box), seconds = work_share * source->block->seconds;
    const double bytes = inside * static_cast<double>(source->block->bytes);
    draft.sources.push_back(source);
    draft.patch.work += seconds;
    draft.patch.bytes += bytes;
    draft.patch.agents += inside * static_cast<double>(source->block->agents);
    for (size_t count = 0; count < WorkCounts::size; ++count)
      draft.patch.counts.of[count] += static_cast<float>(work_share * source->block->counts.of[count]);
    add_to(below, box, edges, source->seconds, per_second * seconds);
    add_to(below, box, edges, source->agents, per_byte * bytes);
  }
  choose_cut(draft, below, per_second * draft.patch.work + per_byte * draft.patch.bytes);
  return draft;
}

bool plausible(double amount) { return amount >= 0 && amount < 1e30; }

}  // namespace

Bytes LoadSummary::serialise() const {
  Bytes out;
  for (const LoadPatch& patch : patches) put(out, patch);
  return out;
}

LoadSummary LoadSummary::parse(ByteView bytes) {
  LoadSummary summary;
  for (Reader in(bytes); in.left() > 0;) {
    const auto patch = in.get<LoadPatch>();
    if (patch.box.empty() || !std::isfinite(length(patch.box.size())) || !plausible(patch.work) ||
        !plausible(patch.bytes) || !plausible(patch.agents) ||
        !std::ranges::all_of(patch.counts.of, plausible)) {
      throw Corrupt("a summary of loads has an impossible patch");
    }
    summary.patches.push_back(patch);
  }
  return summary;
}

LoadSummary summarise(std::span<const BlockLoad> blocks, size_t nodes) {
  const std::vector<Source> sources(blocks.begin(), blocks.end());
  std::vector<const Source*> all;
  Load whole;
  for (const Source& source : sources) {
    all.push_back(&source);
    whole.box = hull(whole.box, source.block->box);
    whole.work += source.block->seconds;
    whole.bytes += static_cast<double>(source.block->bytes);
  }

  std::vector<Draft> drafts;
  if (!whole.box.empty()) drafts.push_back(draft_of(whole.box, all, whole));
  const size_t most_patches =
      std::clamp(patches_in_a_load_report / nodes, fewest_patches, LoadSummary::most_cuts + 1);
  while (!drafts.empty() && drafts.size() < most_patches) {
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
    if (draft.patch.work > 0 || draft.patch.bytes > 0) summary.patches.push_back(draft.patch);
  }
  return summary;
}

}  // namespace halo
