// Turns a model into a plug-in. The loop over a batch is compiled here, with the rule inlined into it.
#pragma once

#include <algorithm>
#include <cstring>
#include <string>
#include <vector>

#include "halo/detail/abi.hpp"
#include "halo/detail/padding.hpp"
#include "halo/detail/probes.hpp"
#include "halo/parameters.hpp"
#include "halo/plot.hpp"
#include "halo/self.hpp"
#include "halo/world.hpp"

#if defined(__FAST_MATH__) || defined(__ASSOCIATIVE_MATH__) || __FINITE_MATH_ONLY__
#error "a model must be built without -ffast-math or its parts, or its results would depend on the compiler"
#endif

/// Names the model and its kinds of agent. Write it once, at the end of the file.
#define HALO_MODEL(Model, ...)                                                           \
  extern "C" [[gnu::visibility("default")]] uint32_t halo_abi_version() {                \
    return ::halo::detail::abi_stamp;                                                    \
  }                                                                                      \
  extern "C" [[gnu::visibility("default")]] ::halo::detail::Plugin* halo_make_plugin() { \
    return new ::halo::detail::PluginOf<Model, __VA_ARGS__>(                             \
        #Model, {HALO_DETAIL_EACH(HALO_DETAIL_NAME, __VA_ARGS__)});                      \
  }
#define HALO_DETAIL_NAME(kind) #kind,

namespace halo::detail {

/// The version, mixed with the sizes of what is shared, which catches most changes that forget to raise it.
inline constexpr uint32_t abi_stamp = [] {
  uint32_t stamp = abi_version;
  for (const size_t size : {sizeof(Batch), sizeof(PairBatch), sizeof(PairTerm), sizeof(Crowd),
                            sizeof(SlotLayout), sizeof(SubpopulationSpec), sizeof(ExactSum), sizeof(Outcomes),
                            sizeof(AgentMessage), sizeof(World), sizeof(GridSettings),
                            sizeof(SubstanceSettings), sizeof(Reaction), sizeof(Field), sizeof(Parameter)}) {
    stamp = stamp * 1021 + static_cast<uint32_t>(size);
  }
  return stamp;
}();

/// halo/lanes.hpp specialises this for rules that are written for lanes.
template <class Model, class Kind>
struct RuleOnLanes {
  static void step_one(const Model& model, Agent<Kind>& self, const Batch&) { model.step(self); }
  static const lanes::Rule* rule(const Model&) { return nullptr; }
};

template <class Kind>
void show_one(const Kind& record, std::byte* visible, size_t slot) {
  if constexpr (visible_bytes<Kind> != 0) {
    record.halo_show(reinterpret_cast<Visible<Kind>*>(visible)[slot]);
    zero_padding<Visible<Kind>>(visible + slot * visible_bytes<Kind>);
  }
}

template <class Kind>
[[gnu::noinline]] void show_all(const std::byte* records, size_t count, std::byte* visible) {
  for (size_t i = 0; i < count; ++i) show_one(reinterpret_cast<const Kind*>(records)[i], visible, i);
}

/// Migrants come one by one, and a copy of a known size needs no call.
template <class Kind>
void copy_records(const std::byte* from, size_t count, std::byte* to) {
  count == 1 ? std::memcpy(to, from, sizeof(Kind)) : std::copy_n(from, count * sizeof(Kind), to);
}

/// Asks for what the guesses of later agents lead to. A rule leaves time to wait for memory in. It follows
/// only those to the first of LinkWord::kinds, whose words are plain slots.
template <size_t guesses>
class GuessPrefetcher {
 public:
  GuessPrefetcher(const World& world, const Batch& batch) {
    if (batch.count <= batch.first_agent + agents_ahead) return;
    const std::vector<LinkWord>& links = world.slot_layouts[batch.kind].links;
    if (links.size() != guesses) return;
    words_ = {batch.columns.links, batch.next_columns.links};
    crowd_ = batch.crowds[links[0].kinds[0]];
    position_bytes_ = batch.space.position_bytes();
    visible_bytes_ = world.kinds[links[0].kinds[0]].visible_bytes;
    end_ = batch.count + batch.next_count - agents_ahead;
  }

  [[gnu::always_inline]] void before(size_t agent) const {
    if (agent >= end_) return;
    const size_t later = agent + agents_ahead;
    const uint32_t* word = words_[later / batch_agents] + grouped_index(later % batch_agents, 0, guesses);
    prefetch(words_[1], agent * guesses * sizeof *word);
    // Most agents have one link or two, so a branch on the first two could not be predicted. Guesses are used
    // in order, so the next that is unknown is mostly the first of those that are never used.
    for (size_t turn = 0; turn < guesses && (turn < 2 || *word < unknown_link); ++turn, word += group_slots) {
      const size_t slot = *word & -static_cast<uint32_t>(*word <= link_slot_mask);
      prefetch(crowd_.positions, slot * position_bytes_);
      prefetch(crowd_.ids, slot * sizeof(Id));
      prefetch(crowd_.visible, slot * visible_bytes_);
      prefetch(crowd_.visible, (slot + 1) * visible_bytes_ - 1);
    }
  }

 private:
  static constexpr size_t agents_ahead = 8;

  std::array<const uint32_t*, 2> words_{};  ///< of this batch and the next
  Crowd crowd_;
  size_t position_bytes_ = 0, visible_bytes_ = 0;
  size_t end_ = 0;  ///< the agents from here on have no later one
};

/// Asks for one group of each column that a later batch will read, and of Batch::next_positions.
[[gnu::noinline]] inline void prefetch_ahead(const Batch& batch, size_t agent, size_t visible_bytes) {
  const Crowd& crowd = batch.crowds[batch.kind];
  const size_t slot = batch.ahead_first + agent, position_bytes = batch.space.position_bytes();
  asm volatile("");
  if (batch.next_positions != nullptr)
    prefetch(batch.next_positions, agent * position_bytes, group_slots * position_bytes);
  if (batch.ahead_first == no_slot) return;
  prefetch(crowd.positions, slot * position_bytes, group_slots * position_bytes);
  const bool is_seen = batch.columns.visible != nullptr;
  if (is_seen) prefetch(crowd.visible, slot * visible_bytes, group_slots * visible_bytes);
  if (is_seen || batch.mostly_draws) prefetch(crowd.ids, slot * sizeof(Id), group_slots * sizeof(Id));
}

template <class Model, class Kind>
[[gnu::flatten]] void step_batch(const Model& model, const World& world, Batch& batch, BatchCache cache) {
  const size_t first = batch.first_agent, count = batch.count;
  Kind* const records = reinterpret_cast<Kind*>(batch.columns.cold);
  const SlotState* const states = batch.states;
  std::byte* const visible = batch.columns.visible;
  Outcomes& outcomes = *batch.outcomes;
  Cursor& cursor = *batch.cursor;
  constexpr size_t record_bytes_ahead = 3072;
  const GuessPrefetcher<guess_count<Kind>> guessed(world, batch);
  size_t drawers = 0;
  for (size_t i = first; i < count; ++i) {
    if (i % group_slots == 0) prefetch_ahead(batch, i, visible_bytes<Kind>);
    if (states[i] == SlotState::skipped) continue;
    cursor.agent = static_cast<uint32_t>(i);
    Kind& record = records[i - first];
    if constexpr (sizeof(Kind) <= 512) prefetch(records + (i - first), record_bytes_ahead, sizeof(Kind));
    if (visible_bytes<Kind> <= 512 && visible != nullptr)
      prefetch(visible, i * visible_bytes<Kind>, visible_bytes<Kind>);
    guessed.before(i);
    // Its constructor sets every member. g++ 12 would also clear a copy that nothing reads, for 10 ns.
    __attribute__((uninitialized)) Agent<Kind> self(world, batch, cache, i, record);
    RuleOnLanes<Model, Kind>::step_one(model, self, batch);
    zero_padding<Kind>(reinterpret_cast<std::byte*>(records + (i - first)));
    const Vec3 target = self.target();
    outcomes.x[i] = target.x;
    outcomes.y[i] = target.y;
    outcomes.z[i] = target.z;
    outcomes.dead[i] = self.dead() ? 1 : 0;
    if (self.has_drawn()) ++drawers;
  }
  batch.mostly_draws = 5 * drawers > count;
  // Apart from the rules, since a wide load of what narrow stores have just written would stall.
  for (size_t i = first; visible != nullptr && i < count; ++i) {
    if (states[i] != SlotState::skipped) show_one(records[i - first], visible, i);
  }
}

/// For the next kind. Gives each kind that it looks up a place in its link words, its own kind first.
HALO_DETAIL_ONLY_IN_SETUP inline void add_slot_layout(World& world, uint32_t bytes, size_t guesses,
                                                      std::span<const bool> looks_up,
                                                      std::span<uint64_t* const> bases) {
  LinkWord word;
  uint64_t chosen = 0;
  for (size_t turn = 0; turn < bases.size() && chosen < word.kinds.size(); ++turn) {
    const size_t other = (world.slot_layouts.size() + turn) % bases.size();
    if (!looks_up[other]) continue;
    *bases[other] = chosen << link_slot_bits;
    word.kinds[chosen++] = static_cast<uint32_t>(other);
  }
  world.slot_layouts.push_back({bytes, 0, std::vector(chosen == 0 ? 0 : guesses, word)});
}

// An overloaded function or a template has no address, and one with a wrong signature cannot be called.
// Either test is enough, so that such a mistake does not compile.
template <class Model>
concept HasParameters = requires {
  &Model::parameters;
}
|| requires(Model& model, Parameters& list) { model.parameters(list); };
template <class Model>
concept HasPopulate = requires {
  &Model::populate;
}
|| requires(Model& model, Plot& plot) { model.populate(plot); };

template <class Model, class... Kinds>
class PluginOf final : public Plugin {
 public:
  HALO_DETAIL_ONLY_IN_SETUP PluginOf(const char* name, std::array<const char*, sizeof...(Kinds)> kind_names)
      : name_(name), kind_names_(kind_names) {
    uint32_t next = 0;
    ((index_of<Kinds> = next++), ...);
  }

  const char* name() const override { return name_; }

  bool fuses_multiply_add() const override {
    const volatile double above = 1 + 0x1p-30, below = 1 - 0x1p-30;
    return above * below - 1 != 0;
  }

  bool skips_rounding() const override { return detail::skips_rounding(); }
  bool vectorises_loops() const override { return detail::vectorises_loops(); }
  bool looks_at(uint32_t kind) const override {
    return std::array{is_noted<IsSearched<Kinds>>...}[kind] || (looks_up<Kinds>(kind) || ...);
  }
  double sight_of(const World& world, uint32_t kind) const override {
    if (std::array{is_noted<IsSearched<Kinds>>...}[kind]) return world.radius;
    return std::min(world.radius,
                    std::max({(looks_up<Kinds>(kind) ? world.longest_links[index_of<Kinds>] : 0.0)...}));
  }
  const lanes::Rule* rule_on_lanes(uint32_t kind) const override {
    return std::array{RuleOnLanes<Model, Kinds>::rule(model_)...}[kind];
  }

  HALO_DETAIL_ONLY_IN_SETUP void parameters(Parameters& parameters) override {
    if constexpr (HasParameters<Model>) model_.parameters(parameters);
  }

  HALO_DETAIL_ONLY_IN_SETUP void setup(World& world) override {
    (world.kinds.push_back(schema_of<Kinds>(kind_names_[index_of<Kinds>])), ...);
    (lay_out<Kinds>(world), ...);
    world.extents = std::vector<Extents>(sizeof...(Kinds));
    world.longest_links = std::vector<double>(sizeof...(Kinds), infinity);
    model_.setup(world);
    if (world.populated == Box{}) world.populated.high = world.size;
    if (world.plot_side == 0) world.plot_side = 16 * world.radius;
  }

  void populate(const World& world, uint64_t seed, uint64_t index, Nursery& nursery) const override {
    if constexpr (HasPopulate<Model>) {
      Plot plot(world.plots(), index, {seed, index}, step_key(seed, 0), nursery);
      model_.populate(plot);
    }
  }

  void add_agents(const World& world, uint32_t addition, uint64_t seed, uint64_t step, uint64_t index,
                  Nursery& nursery) const override {
    const Addition& added = world.additions[addition];
    const Id owner = id_of_added_plot(seed, addition, index);
    Plot plot(world.plots_of(added.box), index, owner, step_key(seed, step + 1), nursery);
    added.fill(plot);
  }

  void step(const World& world, Batch& batch, Simd) const override {
    const Vec3 half = 0.5 * batch.space.period;
    const double near = std::min({world.radius, half.x, half.y, half.z});
    const Crowd& own = batch.crowds[batch.kind];
    BatchCache cache{.own = {own.ids + batch.first, static_cast<const std::byte*>(own.positions) +
                                                        batch.first * batch.space.position_bytes()},
                     .plainly_near = near * near};
    if (batch.mostly_draws) {
      batch.host->draw({cache.own.ids, batch.count}, batch.key, batch.outcomes->first_words.data());
      cache.first_words = batch.outcomes->first_words.data();
    }
    with_kind(batch.kind, [&]<class Kind>() { step_batch<Model, Kind>(model_, world, batch, cache); });
  }

  void to_slots(uint32_t kind, const std::byte* records, size_t count, const Columns& columns,
                size_t first) const override {
    with_kind(kind, [&]<class Kind>() {
      std::byte* const kept = columns.cold + first * sizeof(Kind);
      copy_records<Kind>(records, count, kept);
      if (columns.visible != nullptr)
        show_all<Kind>(kept, count, columns.visible + first * visible_bytes<Kind>);
      if (!(is_noted<LooksUp<Kind, Kinds>> || ...)) return;
      for (size_t slot = first; slot < first + count; ++slot) {
        for (size_t word = 0; word < guess_count<Kind>; ++word)
          columns.links[grouped_index(slot, word, guess_count<Kind>)] = unknown_link;
      }
    });
  }

  void to_records(uint32_t kind, const Columns& columns, size_t first, size_t count,
                  std::byte* records) const override {
    with_kind(kind,
              [&]<class Kind>() { copy_records<Kind>(columns.cold + first * sizeof(Kind), count, records); });
  }

  void show(uint32_t kind, const std::byte* records, size_t count, std::byte* visible) const override {
    with_kind(kind, [&]<class Kind>() { show_all<Kind>(records, count, visible); });
  }

  void make_default(uint32_t kind, std::byte* record) const override {
    with_kind(kind,
              [&]<class Kind>() { std::memcpy(record, ZeroPadded(Kind{}).bytes.data(), sizeof(Kind)); });
  }

 private:
  static void with_kind(uint32_t kind, auto action) {
    ((kind == index_of<Kinds> ? action.template operator()<Kinds>() : void()), ...);
  }

  template <class Kind>
  static bool looks_up(uint32_t other) {
    return std::array{is_noted<LooksUp<Kind, Kinds>>...}[other];
  }

  template <class Kind>
  static void lay_out(World& world) {
    add_slot_layout(world, sizeof(Kind), guess_count<Kind>, std::array{is_noted<LooksUp<Kind, Kinds>>...},
                    std::array{&link_base<Kind, Kinds>...});
  }

  Model model_{};
  const char* name_;
  std::array<const char*, sizeof...(Kinds)> kind_names_;
};

}  // namespace halo::detail
