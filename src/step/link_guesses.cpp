#include "step/link_guesses.hpp"

#include <algorithm>
#include <bit>

namespace halo {
namespace {

constexpr size_t slots_for_a_ghost = 4, most_slots = size_t{1} << 16;
constexpr size_t guesses_of_an_agent = std::tuple_size_v<detail::Guesses>;

}  // namespace

void GhostPlaces::learn(std::span<const Id> ids, size_t own, LinkGuesses& links) {
  old_first_ = std::exchange(links.first_ghost, own);
  old_tags_.clear();
  old_tags_.append(links.ghost_tags);
  const size_t ghosts = ids.size() - own;
  links.ghost_tags.resize(ghosts);
  kernels_.make_tags(ids.subspan(own), links.ghost_tags.data());
  first_ = own;
  tags_ = links.ghost_tags;
  tag_mask_ = std::min(std::bit_ceil(slots_for_a_ghost * ghosts), most_slots) - 1;
  by_tag_.resize(most_slots, 0);
  for (size_t ghost = 0; ghost < ghosts; ++ghost)
    by_tag_[links.ghost_tags[ghost] & tag_mask_] = static_cast<uint16_t>(ghost);
}

void GhostPlaces::renew(std::span<detail::Guesses> guesses) const {
  if (old_tags_.empty() || old_first_ > UINT16_MAX) return;
  const std::span all(guesses.front().data(), guesses.size() * guesses_of_an_agent);
  std::array<uint32_t, detail::batch_agents * guesses_of_an_agent + CellView::overrun> at_ghosts;
  const size_t count = kernels_.choose_from(all, static_cast<uint16_t>(old_first_), at_ghosts.data());
  for (const uint32_t at : std::span(at_ghosts).first(count)) {
    if (all[at] - old_first_ >= old_tags_.size()) continue;
    const uint16_t tag = old_tags_[all[at] - old_first_];
    const size_t ghost = by_tag_[tag & tag_mask_];
    if (ghost < tags_.size() && tags_[ghost] == tag) all[at] = static_cast<uint16_t>(first_ + ghost);
  }
}

}  // namespace halo
