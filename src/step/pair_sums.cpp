#include "step/pair_sums.hpp"

#include <algorithm>
#include <cstring>

#include "agents/model_call.hpp"

namespace halo {
namespace {

/// The search also finds some pairs that are out of range. A term may rely on never being given one.
void drop_distant(PairColumns& pairs) {
  for (size_t i = pairs.count; i-- > 0;) {
    if (pairs.kept[i] != 0) continue;
    const size_t last = --pairs.count;
    pairs.self[i] = pairs.self[last];
    pairs.other[i] = pairs.other[last];
    pairs.dx[i] = pairs.dx[last];
    pairs.dy[i] = pairs.dy[last];
    pairs.dz[i] = pairs.dz[last];
    pairs.kept[i] = pairs.kept[last];
  }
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
        add_term({sum, term, term.range_or(model_.domain.radius()), surroundings_.gathered(term.self_kind),
                  surroundings_.gathered(term.other_kind), sums[term.self_kind].data(),
                  sums[term.other_kind].data()});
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
    *inside_.extend(1) = seeking.points[agent];
    seeking_.push_back(agent);
  }
  for (Array<uint32_t>* column : {&cells_, &codes_, &seeking_})
    column->resize(inside_.size() + CellView::overrun);
  index.locate(inside_, seeking.own, cells_.data(), codes_.data());
  return {cells_.data(), codes_.data(), seeking_.data(), inside_.size()};
}

void PairSums::add_term(const SumJob& job) {
  if (job.selves.points.empty() || job.others.points.empty()) return;
  const bool one_kind = job.term.self_kind == job.term.other_kind;
  const bool selves_seek = job.selves.points.size() <= job.others.points.size();
  const Surroundings::Gathered& seeking = selves_seek ? job.selves : job.others;
  const CellIndex& index = surroundings_.index(selves_seek ? job.term.other_kind : job.term.self_kind,
                                               job.range, seeking.points.size());
  const Seekers seekers = one_kind ? index.members() : locate(index, seeking);

  constexpr size_t batch_pairs = PairColumns::capacity;
  constexpr size_t enough = 4 * batch_pairs - 64;
  seeker_.resize(index.room_to_search(enough));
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

// Which of two agents is `self` must follow from the state alone. Then the sum is the same on every
// layout even if the model's term is antisymmetric only up to rounding.
void PairSums::add_batch(const SumJob& job, const uint32_t* self, const uint32_t* other, size_t count) {
  const PairGeometry geometry{job.selves.points.data(), job.others.points.data(), model_.domain.period(),
                              job.range, job.sum.antisymmetric && job.term.self_kind == job.term.other_kind};
  PairColumns& pairs = pairs_;
  pairs.count = count;
  count_ += count;
  ModelCall::note_progress();
  if (kernels_.measure(geometry, self, other, pairs)) orient_coincident(job.selves.ids.data());
  drop_distant(pairs);
  job.term.evaluate({pairs.count, job.selves.crowd, job.others.crowd, pairs.self.data(), pairs.other.data(),
                     pairs.dx.data(), pairs.dy.data(), pairs.dz.data(), 1 / job.sum.quantum, pairs.x.data(),
                     pairs.y.data(), pairs.z.data()},
                    kernels_.simd);
  check_float_mode();
  kernels_.accumulate(pairs, job.self_sums, job.sum.antisymmetric ? job.other_sums : nullptr);
}

void PairSums::orient_coincident(const Id* ids) {
  for (size_t i = 0; i < pairs_.count; ++i) {
    if (Vec3{pairs_.dx[i], pairs_.dy[i], pairs_.dz[i]} == Vec3{} &&
        ids[pairs_.other[i]] < ids[pairs_.self[i]]) {
      std::swap(pairs_.self[i], pairs_.other[i]);
    }
  }
}

}  // namespace halo
