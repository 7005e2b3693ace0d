// Which kinds a model's rules can look at, and the guesses by which they find an agent from its id.
//
// Links last, and agents keep their slots. So each agent remembers, in its link words, where its first few
// lookups succeeded in the last step. A guess is checked against the id, so a stale one costs only a search.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>

#include "halo/detail/abi.hpp"
#include "halo/fields.hpp"

namespace halo::detail {

/// True from when the plug-in is loaded, if any of its code calls note<Fact>().
template <class Fact>
[[gnu::visibility("hidden")]] inline bool is_noted = false;
template <class Fact>
[[gnu::visibility("hidden")]] inline const bool noting = is_noted<Fact> = true;
template <class Fact>
void note() {
  static_cast<void>(&noting<Fact>);
}

/// Some rule can ask for any neighbour of this kind.
template <class Other>
struct IsSearched;
/// The rule of `Kind` can look for an `Other` by its id.
template <class Kind, class Other>
struct LooksUp;

/// What is added to the slot of an `Other` in a link word of `Kind`. A word has room for four such kinds, and
/// this is beyond every word for any more.
template <class Kind, class Other>
[[gnu::visibility("hidden")]] inline uint64_t link_base = uint64_t{1} << 32;

template <class T>
constexpr size_t ids_in() {
  if constexpr (requires { std::tuple_size<T>::value; }) {
    return std::tuple_size_v<T> * ids_in<typename T::value_type>();
  } else if constexpr (holds_parts<T>) {
    size_t ids = 0;
    for_each_field(specimen<T>(), [&]<class Part>(const char*, const Part&, bool) { ids += ids_in<Part>(); });
    return ids;
  } else {
    return std::is_base_of_v<Id, T> ? 1 : 0;
  }
}

/// Ids also come in messages and from neighbours' fields, so even a kind with none of its own gets two.
template <class Kind>
inline constexpr size_t guess_count = std::clamp<size_t>(ids_in<Kind>(), 2, most_guesses);

/// A kind among which an id is looked up.
struct LookupKind {
  uint32_t kind = 0;
  uint64_t link_base = 0;
};

/// The slot that `word` leads to, if that shows the agent of this kind and id. Otherwise no_slot.
inline uint32_t checked_guess(const Batch& batch, uint32_t word, LookupKind among, Id id) {
  const uint64_t slot = word - among.link_base;
  if (slot >= (unknown_link & link_slot_mask)) return no_slot;
  const Crowd& crowd = batch.crowds[among.kind];
  return !batch.space.is_vacant(crowd, slot) && crowd.ids[slot] == id ? static_cast<uint32_t>(slot) : no_slot;
}

struct LookupResult {
  uint32_t kind = any_kind;
  uint32_t slot = no_slot;
};

/// For when guess number `turn` of an agent's `guesses` was wrong. It tries the others, then asks the host,
/// and mends the guess. What it finds may be beyond the radius.
[[gnu::noinline]] inline LookupResult look_up(const Batch& batch, size_t agent, size_t turn, size_t guesses,
                                              std::span<const LookupKind> kinds, Id id) {
  if (!id || id == batch.crowds[batch.kind].ids[batch.first + agent]) return {};
  const auto guess = [&](size_t word) -> uint32_t& {
    return batch.columns.links[grouped_index(agent, word, guesses)];
  };
  const auto remember = [&](LookupKind among, uint32_t slot) {
    if (turn < guesses && among.link_base <= UINT32_MAX)
      guess(turn) = static_cast<uint32_t>(among.link_base + slot);
    return LookupResult{among.kind, slot};
  };
  for (const LookupKind among : kinds) {
    for (size_t word = 0; word < guesses; ++word) {
      if (const uint32_t slot = checked_guess(batch, guess(word), among, id); slot != no_slot)
        return remember(among, slot);
    }
  }
  for (const LookupKind among : kinds) {
    if (const uint32_t slot = batch.host->find(agent, among.kind, id); slot != no_slot)
      return remember(among, slot);
  }
  return {};
}

}  // namespace halo::detail
