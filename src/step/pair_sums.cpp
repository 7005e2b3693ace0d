#include "step/pair_sums.hpp"

#include <algorithm>
#include <cstring>

namespace halo {
namespace {

// Move these with memcpy: compilers disagree on how a vector type may be told that it is not aligned.
using Doubles [[gnu::vector_size(32)]] = double;
using Longs [[gnu::vector_size(32)]] = int64_t;
static_assert(sizeof(Doubles) == sizeof(Point) && sizeof(Longs) == sizeof(detail::ExactSum));

void add_to(detail::ExactSum& sum, const Longs& term) {
  Longs total;
  std::memcpy(&total, &sum, sizeof total);
  total += term;
  std::memcpy(static_cast<void*>(&sum), &total, sizeof total);
}

}  // namespace

PairSums::PairSums(const Model& model, const Kernels& kernels, Surroundings& surroundings)
    : model_(model), kernels_(kernels), surroundings_(surroundings) {
  for (auto& by_kind : sums_) by_kind.resize(model.world.kinds.size());
}

const detail::ExactSum* PairSums::of(uint32_t index, uint32_t kind) {
  std::vector<Array<detail::ExactSum>>& sums = sums_[index];
  if (!std::exchange(computed_[index], true)) {
    const detail::PairSumSpec& sum = model_.world.pair_sums[index];
    for (uint32_t k = 0; k < sums.size(); ++k) {
      const bool has_term = std::ranges::any_of(sum.terms, [&](const detail::PairTerm& term) {
        return term.self_kind == k || term.other_kind == k;
      });
      sums[k].resize(has_term ? surroundings_.gathered(k).points.size() : surroundings_.own(k));
      if (sums[k].empty()) continue;
      std::memset(static_cast<void*>(sums[k].data()), 0, sums[k].size() * sizeof(detail::ExactSum));
    }
    // Terms within a kind go first, since those across kinds can make do with their indices.
    for (const bool one_kind : {true, false}) {
      for (const detail::PairTerm& term : sum.terms) {
        if ((term.self_kind == term.other_kind) != one_kind) continue;
        add_term({sum, term, term.range > 0 ? term.range : model_.domain.radius(),
                  surroundings_.gathered(term.self_kind), surroundings_.gathered(term.other_kind),
                  sums[term.self_kind].data(), sums[term.other_kind].data()});
      }
    }
  }
  return sums[kind].data();
}

// The two kinds may have been gathered out to different distances. A ghost beyond the index is of no use.
Seekers PairSums::locate(const CellIndex& index, const Surroundings::Gathered& seeking) {
  inside_.clear();
  seeking_.clear();
  for (uint32_t agent = 0; agent < seeking.points.size(); ++agent) {
    if (agent >= seeking.own && !index.window().contains(seeking.points[agent].vector())) continue;
    inside_.push_back(seeking.points[agent]);
    seeking_.push_back(agent);
  }
  cells_.resize(inside_.size());
  codes_.resize(inside_.size());
  detail::with_simd(kernels_.simd, [&] { index.locate(inside_, seeking.own, cells_.data(), codes_.data()); });
  return {cells_.data(), codes_.data(), seeking_.data(), inside_.size()};
}

void PairSums::add_term(const Job& job) {
  if (job.selves.points.empty() || job.others.points.empty()) return;
  const bool one_kind = job.term.self_kind == job.term.other_kind;
  const bool selves_seek = job.selves.points.size() <= job.others.points.size();
  const Surroundings::Gathered& seeking = selves_seek ? job.selves : job.others;
  const CellIndex& index = surroundings_.index(selves_seek ? job.term.other_kind : job.term.self_kind,
                                               job.range, seeking.points.size());
  const Seekers seekers = one_kind ? index.members() : locate(index, seeking);

  constexpr size_t enough = 4 * batch_pairs - 64;
  seeker_.resize(enough + 16 * index.members().count + CellView::overrun);
  found_.resize(seeker_.size());
  const CellView cells = index.view(job.range + model_.domain.slack());
  const uint32_t* self = selves_seek ? seeker_.data() : found_.data();
  const uint32_t* other = selves_seek ? found_.data() : seeker_.data();
  Kernels::Search* search = one_kind ? kernels_.search_within : kernels_.search_across;
  for (size_t next = 0; next < seekers.count;) {
    Candidates candidates{seeker_.data(), found_.data()};
    next = search(cells, seekers, next, enough, candidates);
    for (size_t first = 0; first < candidates.count; first += batch_pairs) {
      const size_t count = std::min(batch_pairs, candidates.count - first);
      add_batch(job, self + first, other + first, count);
      if (one_kind && !job.sum.antisymmetric) add_batch(job, other + first, self + first, count);
    }
  }
}

void PairSums::add_batch(const Job& job, const uint32_t* self, const uint32_t* other, size_t count) {
  detail::with_simd(kernels_.simd, [&] {
    measure(job, self, other, count);
    if (job.sum.antisymmetric && job.term.self_kind == job.term.other_kind) orient(job, count);
  });
  job.term.evaluate({count, job.selves.crowd, job.others.crowd, self_.data(), other_.data(), dx_.data(),
                     dy_.data(), dz_.data(), 1 / job.sum.quantum, x_.data(), y_.data(), z_.data()},
                    kernels_.simd);
  detail::with_simd(kernels_.simd, [&] { accumulate(job, count); });
}

// The few candidates that are not neighbours stay in the batch, at offset zero, and count for nothing.
void PairSums::measure(const Job& job, const uint32_t* self, const uint32_t* other, size_t count) {
  const Point* selves = job.selves.points.data();
  const Point* others = job.others.points.data();
  auto* differences = differences_.data();
  static_assert(sizeof *differences == sizeof(Doubles));
  for (size_t i = 0; i < count; ++i) {
    Doubles from, to;
    std::memcpy(&from, selves + self[i], sizeof from);
    std::memcpy(&to, others + other[i], sizeof to);
    to -= from;
    std::memcpy(static_cast<void*>(differences + i), &to, sizeof to);
  }
  std::copy_n(self, count, self_.data());
  std::copy_n(other, count, other_.data());

  const Vec3 period = model_.domain.period();
  const double range_squared = job.range * job.range;
  for (size_t i = 0; i < count; ++i) {
    const Vec3 offset = nearest_image(differences_[i].vector(), period);
    const bool kept = dot(offset, offset) < range_squared;
    dx_[i] = kept ? offset.x : 0;
    dy_[i] = kept ? offset.y : 0;
    dz_[i] = kept ? offset.z : 0;
    kept_[i] = kept ? -1 : 0;
  }
}

// Which of two agents is `self` must follow from the state alone. Then the sum is the same on every
// layout even if the model's term is antisymmetric only up to rounding.
void PairSums::orient(const Job& job, size_t count) {
  int32_t coincident = 0;
  for (size_t i = 0; i < count; ++i) {
    const double x = dx_[i];
    const double y = dy_[i];
    const double z = dz_[i];
    const double deciding = z != 0 ? z : y != 0 ? y : x;
    const bool turn = deciding < 0;
    dx_[i] = turn ? 0 - x : x;
    dy_[i] = turn ? 0 - y : y;
    dz_[i] = turn ? 0 - z : z;
    const uint32_t swap = turn ? self_[i] ^ other_[i] : 0;
    self_[i] ^= swap;
    other_[i] ^= swap;
    coincident |= kept_[i] & -int32_t{deciding == 0};
  }
  if (coincident == 0) return;
  for (size_t i = 0; i < count; ++i) {
    if (dx_[i] == 0 && dy_[i] == 0 && dz_[i] == 0 && job.selves.ids[other_[i]] < job.selves.ids[self_[i]]) {
      std::swap(self_[i], other_[i]);
    }
  }
}

void PairSums::accumulate(const Job& job, size_t count) {
  for (size_t i = 0; i < count; ++i) {
    const int32_t terms = x_[i] == detail::bad_term ? INT32_MIN + 1 : 1;
    terms_[i][0] = x_[i] & kept_[i];
    terms_[i][1] = y_[i] & kept_[i];
    terms_[i][2] = z_[i] & kept_[i];
    terms_[i][3] = terms & kept_[i];
  }
  detail::ExactSum* self_sums = job.self_sums;
  detail::ExactSum* other_sums = job.other_sums;
  const bool both = job.sum.antisymmetric;
  const Longs negated{-1, -1, -1, 0};
  for (size_t i = 0; i < count; ++i) {
    const Longs term{terms_[i][0], terms_[i][1], terms_[i][2], terms_[i][3]};
    add_to(self_sums[self_[i]], term);
    if (both) add_to(other_sums[other_[i]], (term ^ negated) - negated);
  }
}

}  // namespace halo
