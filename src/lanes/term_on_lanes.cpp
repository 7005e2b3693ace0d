#include "lanes/term_on_lanes.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/error.hpp"
#include "lanes/frame.hpp"
#include "lanes/kernels.hpp"
#include "lanes/trace.hpp"

namespace halo::on_lanes {
namespace {

using detail::PairBatch;
using detail::lanes::Term;

struct TermOnLanes {
  std::function<void(const PairBatch&, Simd)> singly;
  std::shared_ptr<const Term> term;
  Moves of_selves, of_others;
  uint32_t self_bytes = 0, other_bytes = 0;  ///< of their visible fields
  uint32_t cells = 0;
  size_t offset_bytes = 0;
  std::string kinds;

  void operator()(const PairBatch& batch, Simd simd) const {
    const auto code = term->in(simd);
    if (code == nullptr || batch.count < width / 2) return singly(batch, simd);
    const size_t groups = (batch.count + width - 1) / width;
    const FrameInUse in_use(groups * cells);
    const Kernels& kernels = kernels_for(simd);
    kernels.gather(of_selves, batch.selves, self_bytes, batch.self, groups, in_use.frame.cells(), cells);
    kernels.gather(of_others, batch.others, other_bytes, batch.other, groups, in_use.frame.cells(), cells);
    bool has_bad_terms = false;
    code(term->subject, batch, cells, has_bad_terms);
    for (size_t pair = 0; has_bad_terms && pair < batch.count; ++pair) {
      if (batch.x[pair] == detail::bad_term) evaluate_singly(batch, pair);
    }
    check_one(batch);
  }

  void evaluate_singly(const PairBatch& all, size_t pair) const {
    const auto at = [&](const void* column) {
      return static_cast<const std::byte*>(column) + pair * offset_bytes;
    };
    singly({1, all.selves, all.others, all.self + pair, all.other + pair, at(all.dx), at(all.dy), at(all.dz),
            all.quanta_per_unit, all.x + pair, all.y + pair, all.z + pair},
           Simd::scalar);
  }

  void check_one(const PairBatch& batch) const {
    thread_local uint32_t turn = 0;
    const size_t pair = (turn += 0x9e3779b9) * uint64_t{batch.count} >> 32;
    const std::array of_lanes{batch.x[pair], batch.y[pair], batch.z[pair]};
    evaluate_singly(batch, pair);
    if (of_lanes == std::array{batch.x[pair], batch.y[pair], batch.z[pair]}) return;
    throw ModelFailure(
        fmt::format("the pair term of {} gives another result on lanes than for one pair. Look for "
                    "code that depends on the type of a number",
                    kinds));
  }
};

}  // namespace

void put_term_on_lanes(detail::PairTerm& term, const World& world, const WhileFrozen& while_frozen,
                       std::string& obstacle) {
  if (!term.on_lanes || term.on_lanes->in(detail::widest_simd()) == nullptr) return;
  const Term& code = *term.on_lanes;
  *code.frame_source = current_frame;
  const Schema &self = world.kinds[term.self_kind], &other = world.kinds[term.other_kind];
  const CellMap selves = CellMap::of_visible(self, Term::self_id, Term::self_fields);
  const CellMap others = CellMap::of_visible(other, Term::other_id, code.other_fields);
  if (selves.end != code.other_fields || others.end != code.cells || !selves.is_aligned || !others.is_aligned)
    return;

  Trace trace;
  while_frozen([&] { trace = trace_term(code, world); });
  if (!trace.fits_lanes()) {
    obstacle = trace.reason();
    return;
  }
  uint32_t cells = others.end;
  Moves of_selves = plan_transfer(selves, trace.uses, self.visible_bytes, {}, cells).in;
  Moves of_others = plan_transfer(others, trace.uses, other.visible_bytes, {}, cells).in;
  term.evaluate = TermOnLanes{std::move(term.evaluate),
                              term.on_lanes,
                              std::move(of_selves),
                              std::move(of_others),
                              self.visible_bytes,
                              other.visible_bytes,
                              cells | 1,  // odd, so that groups share no sets of the cache
                              term.takes_floats ? sizeof(float) : sizeof(double),
                              fmt::format("{} and {}", self.name, other.name)};
}

}  // namespace halo::on_lanes
