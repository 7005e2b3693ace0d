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
    auto& held = self.turn_notes().held;
    const auto is_of_another_kind = [&](const auto& one) {
      return one.first == attachment.partner && one.second != kind;
    };
    if (attachment.partner && std::ranges::any_of(held, is_of_another_kind)) return {};
    const auto kept = [&](Found<Other> partner) {
      const std::pair known{attachment.partner, kind};
      if (std::ranges::count(held, known) == 0) held[self.turn_notes().held_count++ % held.size()] = known;
      return partner;
    };
    // Notes are used in order, so this is the attachment's own, or else the first free one.
    auto& notes = self.turn_notes().lost;
    auto& note = *std::find_if(notes.begin(), notes.end() - 1, [&](const auto& one) {
      return one.attachment == &attachment || one.attachment == nullptr;
    });
    const Id lost = note.attachment == &attachment ? std::exchange(note.partner, {}) : Id{};
    const bool seeks_again = lost && !attachment.partner && note.first_kind != kind;
    if (seeks_again) attachment.partner = lost;
    if (attachment.partner) {
      const Found<Other> partner = self.template find<Other>(attachment.partner);
      if (partner && suits(*partner) && !self.chance(minutes / lifetime)) return kept(partner);
      if (!partner) note = {&attachment, attachment.partner, seeks_again ? note.first_kind : kind};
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
