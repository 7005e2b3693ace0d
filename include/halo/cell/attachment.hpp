// A cell takes hold of another, and a spring pulls the two together. A cell holds at most one other, and may
// be held by any number. Only the holder keeps the link, so the two can never disagree about it.
#pragma once

#include <algorithm>
#include <utility>

#include "halo/cell/mechanics.hpp"
#include "halo/detail/lottery.hpp"

namespace halo::cell {

struct Attachment {
  Id partner;
  HALO_VISIBLE(partner)
};

struct AttachmentModel {
  double rate = 0.2;     ///< of taking hold, for each suitable neighbour
  double range = 18;     ///< between the centres; at most world.radius
  double lifetime = 60;  ///< the mean time until it lets go

  /// Lets `minutes` pass, and returns the partner if there is one. `suits(neighbour)` says which cells it
  /// wants. It lets go of one that no longer suits, is gone, or is beyond world.radius. For several kinds,
  /// call it once with each.
  template <class Other, class Kind>
  Found<Other> advance(Agent<Kind>& self, Attachment& attachment, double minutes, auto suits) const {
    const uint32_t kind = detail::index_of<Other>;
    detail::TurnNotes& notes = self.turn_notes();
    const auto is_of_another_kind = [&](const auto& one) {
      return one.first == attachment.partner && one.second != kind;
    };
    if (std::ranges::any_of(notes.held, is_of_another_kind)) return {};
    const auto kept = [&](Found<Other> partner) {
      const std::pair known{attachment.partner, kind};
      if (std::ranges::count(notes.held, known) == 0) notes.held.push_back(known);
      return partner;
    };
    uint32_t first_kind = kind;
    const auto lost = std::ranges::find(notes.lost, &attachment, &detail::TurnNotes::Lost::attachment);
    if (lost != notes.lost.end()) {
      if (!attachment.partner && lost->first_kind != kind)
        attachment.partner = lost->partner, first_kind = lost->first_kind;
      notes.lost.erase(lost);
    }
    if (attachment.partner) {
      const Found<Other> partner = self.template find<Other>(attachment.partner);
      if (partner && suits(*partner) && !self.chance(minutes / lifetime)) return kept(partner);
      if (!partner) notes.lost.push_back({&attachment, attachment.partner, first_kind});
      attachment = {};
      return {};
    }
    detail::Lottery<Neighbour<Other>> chosen;
    for (const Neighbour<Other> other : self.template neighbours<Other>(range)) {
      if (suits(other) && self.chance(minutes * rate)) chosen.enter(self, other);
    }
    if (!chosen.winner()) return {};
    attachment.partner = chosen.winner()->id();
    return kept(self.template find<Other>(attachment.partner));
  }
};

/// A force for Mechanics::add. Name first the kind that has a visible field `attachment`.
struct Spring {
  float stiffness = 0.01F;

  auto operator()(const auto& pair) const {
    auto attached = pair.self.attachment.partner == pair.other_id;
    if constexpr (requires { pair.other.attachment; })
      attached |= pair.other.attachment.partner == pair.self_id;
    return lanes::where(attached, stiffness, 0) * pair.offset;
  }
};
template <>
inline constexpr bool runs_on_lanes<Spring> = true;

}  // namespace halo::cell
