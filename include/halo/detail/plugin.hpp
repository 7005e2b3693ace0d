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
                            sizeof(Sighting), sizeof(NeighbourList), sizeof(ExactSum), sizeof(Outcomes),
                            sizeof(AgentMessage), sizeof(World), sizeof(GridSettings),
                            sizeof(SubstanceSettings), sizeof(Reaction), sizeof(Field), sizeof(Parameter)}) {
    stamp = stamp * 1021 + static_cast<uint32_t>(size);
  }
  return stamp;
}();

template <class Kind>
void show_each(const std::byte* records, size_t count, std::byte* visible) {
  if constexpr (visible_bytes<Kind> != 0) {
    for (size_t i = 0; i < count; ++i)
      reinterpret_cast<const Kind*>(records)[i].halo_show(reinterpret_cast<Visible<Kind>*>(visible)[i]);
  }
}

/// A large block does not fit the second-level cache, and a rule leaves time to wait for memory in.
/// Unless it is inlined at once, g++ takes it for a function without effect, and drops the call.
template <class Kind>
[[gnu::always_inline]] inline void read_ahead(const Batch& batch, size_t i) {
  if constexpr (sizeof(Kind) <= 512)
    prefetch(batch.records + i * sizeof(Kind), records_read_ahead_bytes, sizeof(Kind));
  if constexpr (visible_bytes<Kind> >= 16) prefetch(batch.visible, i * visible_bytes<Kind>);
  if (!batch.links_own_kind) return;
  prefetch(batch.points, (i + 4 * guesses_read_ahead) * sizeof(Point));
  const Guesses& soon = batch.guesses[i + guesses_read_ahead];
  for (const size_t place : {soon[0], soon[1]}) {
    prefetch(batch.own_crowd.x, place * sizeof(Point));
    prefetch(batch.own_crowd.ids, place * sizeof(Id));
    prefetch(batch.own_crowd.visible, place * visible_bytes<Kind> + visible_bytes<Kind> / 2);
  }
}

template <class Model, class Kind>
[[gnu::flatten]] void step_batch(const Model& model, const World& world, Batch& batch) {
  const size_t count = batch.count;
  Cursor& cursor = *batch.cursor;
  for (size_t i = 0; i < count; ++i) {
    cursor.agent = static_cast<uint32_t>(i);
    read_ahead<Kind>(batch, i);
    Agent<Kind> self(world, batch, i);
    model.step(self);
    zero_padding<Kind>(batch.records + i * sizeof(Kind));
    const Vec3 target = self.target();
    Outcomes& outcomes = *batch.outcomes;
    outcomes.x[i] = target.x;
    outcomes.y[i] = target.y;
    outcomes.z[i] = target.z;
    outcomes.dead[i] = self.dead() ? 1 : 0;
    if (self.has_drawn()) ++batch.drawers;
  }
  // Apart from the rules, since a wide load of what narrow stores have just written would stall.
  if (batch.visible != nullptr) show_each<Kind>(batch.records, count, batch.visible);
}

template <class Model, class... Kinds>
class PluginOf final : public Plugin {
 public:
  PluginOf(const char* name, std::vector<std::string> kind_names)
      : name_(name), kind_names_(std::move(kind_names)) {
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
  bool looks_at(uint32_t kind) const override { return std::array{is_looked_at<Kinds>...}[kind]; }

  void parameters(Parameters& parameters) override {
    if constexpr (requires { &Model::parameters; }) model_.parameters(parameters);
  }

  void setup(World& world) override {
    world.kinds = {schema_of<Kinds>(kind_names_[index_of<Kinds>])...};
    model_.setup(world);
    if (world.populated == Box{}) world.populated.high = world.size;
    if (world.plot_side == 0) world.plot_side = 16 * world.radius;
  }

  void populate(const World& world, uint64_t seed, uint64_t index, Nursery& nursery) const override {
    if constexpr (requires { &Model::populate; }) {
      Plot plot(world.plots(), index, {seed, index}, step_key(seed, 0), nursery);
      model_.populate(plot);
    }
  }

  void add_agents(const World& world, uint32_t addition, uint64_t seed, uint64_t step, uint64_t index,
                  Nursery& nursery) const override {
    const Addition& added = world.additions[addition];
    const Id owner{seed, index + ((uint64_t{addition} + 1) << 40)};
    Plot plot({added.box, world.plot_side}, index, owner, step_key(seed, step + 1), nursery);
    added.fill(plot);
  }

  void step(const World& world, Batch& batch, Simd) const override {
    with_kind(batch.kind, [&]<class Kind>() { step_batch<Model, Kind>(model_, world, batch); });
  }

  void show(uint32_t kind, const std::byte* records, size_t count, std::byte* visible) const override {
    with_kind(kind, [&]<class Kind>() {
      std::fill_n(visible, count * visible_bytes<Kind>, std::byte{0});  // padding must not look like a change
      show_each<Kind>(records, count, visible);
    });
  }

  void make_default(uint32_t kind, std::byte* record) const override {
    with_kind(kind,
              [&]<class Kind>() { std::memcpy(record, ZeroPadded(Kind{}).bytes.data(), sizeof(Kind)); });
  }

 private:
  static void with_kind(uint32_t kind, auto action) {
    ((kind == index_of<Kinds> ? action.template operator()<Kinds>() : void()), ...);
  }

  Model model_{};
  const char* name_;
  std::vector<std::string> kind_names_;
};

}  // namespace halo::detail
