// Sixteen agents, as their rule sees them. Each member means, for each lane, what that of halo::Agent does.
#pragma once

#include <utility>

#include "halo/clock.hpp"
#include "halo/detail/plugin.hpp"
#include "halo/lanes/mirror.hpp"
#include "halo/self.hpp"

namespace halo::lanes {

/// The agents at the ends of links.
template <class Kind, class Target>
class Linked {
 public:
  using KindOfAgent = Kind;

  explicit Linked(const detail::lanes::Cell* cells) : cells_(cells) {}

  const auto* operator->() const { return &at<Visible<Kind>>(detail::lanes::linked::fields); }
  Ids<Target> id() const { return at<Id>(detail::lanes::linked::id); }
  const auto& offset() const { return at<Vec3>(detail::lanes::linked::offset); }
  auto distance() const { return length(offset()); }

 private:
  template <class T>
  const auto& at(uint32_t cell) const {
    return detail::lanes::in_cells<T, Target>(cells_ + cell);
  }

  const detail::lanes::Cell* cells_;
};

template <class Target>
struct Sums {
  Vector<Lanes<double, Target>> vector;
  Lanes<double, Target> number;
  Lanes<int64_t, Target> count;

  Lanes<int64_t, Target> integer() const {
    return detail::lanes::lane_by_lane([](double one) { return Sum{{}, one}.integer(); }, number);
  }
};

template <class Kind, class Target>
class AgentsOnLanes : public Clock<AgentsOnLanes<Kind, Target>> {
  using Site = detail::lanes::Site;
  using Question = detail::lanes::Question;
  using Condition = Lanes<bool, Target>;
  using Real = Lanes<double, Target>;
  using Place = Vector<Real>;

 public:
  AgentsOnLanes() = default;
  AgentsOnLanes(const AgentsOnLanes&) = delete;

  auto* operator->() const { return &**this; }
  auto& operator*() const { return own<Kind>(detail::lanes::own::fields); }
  Ids<Target> id() const { return own<Id>(detail::lanes::own::id); }
  Place position() const { return own<Vec3>(detail::lanes::own::position); }
  Condition has_messages() const { return own<bool>(detail::lanes::own::has_messages); }

  /// A variable for each agent, which starts with this value.
  template <class T>
  detail::lanes::Mirror<T, Target> each(T value) const {
    return value;
  }

  /// Runs `body` for those for which the condition holds. It must not change any plain variable.
  void when(const Condition& condition, const auto& body, [[maybe_unused]] Site site = Site::here()) const {
    if constexpr (detail::lanes::is_traced<Target>) {
      const auto run = [&] { set_aside_if_it_throws(body); };
      Target::tracer().visit(
          condition.held.symbol, site, [](const void* it) noexcept { (*static_cast<decltype(&run)>(it))(); },
          &run);
    } else {
      detail::lanes::Frame& frame = detail::lanes::frame();
      const detail::lanes::Bits outer = frame.active, inner = outer & condition.held.all & frame.live;
      if (inner == 0) return;
      frame.note_entry(site.line, inner);
      ++frame.depth;
      frame.active = inner;
      set_aside_if_it_throws(body);
      --frame.depth;
      frame.active = outer;
    }
  }

  /// Those for which the condition holds leave the lanes, and the whole rule runs again for each of them, as
  /// plain C++. The others get zero.
  auto rarely(const Condition& condition, [[maybe_unused]] auto body) {
    detail::lanes::set_aside(condition);
    return decltype(body(std::declval<Agent<Kind>&>()))();
  }

  template <class... Kinds>
  Condition follow(const Links<Target, Kinds...>& link, const auto& body, Site site = Site::here()) {
    const Condition is_set = link.link_words != detail::no_link;
    follow_among<Kinds...>(link.link_words, is_set, body, site);
    return is_set;
  }
  /// An agent whose link is broken leaves the lanes.
  template <class... Kinds, class Broken>
  requires(!std::is_same_v<Broken, Site>) Condition
      follow(const Links<Target, Kinds...>& link, const auto& body, const Broken&, Site site = Site::here()) {
    return follow(link, body, site);
  }

  /// On lanes, neighbours can only be counted.
  class CountedNeighbours {
   public:
    CountedNeighbours(detail::Sought sought, std::optional<double> range) : sought_(sought), range_(range) {}

    Lanes<size_t, Target> size() const { return in<size_t>(EngineCall()->count_neighbours(sought_, range_)); }
    Condition empty() const { return size() == size_t{0}; }

   private:
    detail::Sought sought_;
    std::optional<double> range_;
  };
  template <class Other = Kind>
  CountedNeighbours neighbours(std::optional<double> range = {}) const {
    return {{detail::index_to_look_at<Other>()}, range};
  }
  template <class Other>
  CountedNeighbours neighbours(Subpopulation<Other> among, std::optional<double> range = {}) const {
    return {{detail::index_to_look_at<Other>(), detail::checked_handle(among.index)}, range};
  }

  Sums<Target> sum(PairSum which) const {
    const detail::lanes::Cell* cells = ask(Question::pair_sum, which.index);
    return {in<Vec3>(cells), in<double>(cells), in<int64_t>(cells + detail::lanes::cells_of<Vec3>)};
  }
  Sums<Target> sum_or_nan(PairSum which) const { return sum(which); }

  void move_by(const Place& offset) { own<Vec3>(detail::lanes::own::target) += offset; }
  void move_to(const Place& position) { own<Vec3>(detail::lanes::own::target) = position; }
  void die() { own<bool>(detail::lanes::own::dead) = true; }

  Real uniform() { return (word() + 0.5) * 0x1p-32; }
  Real uniform(const Real& low, const Real& high) { return low + (high - low) * uniform(); }
  Place jitter(const Real& half_width) {
    const Real x = uniform(-half_width, half_width), y = uniform(-half_width, half_width);
    return {x, y, uniform(-half_width, half_width)};
  }
  Condition chance(const Real& probability) {
    const Real scaled = probability * 0x1p32, digit = word();
    const Condition is_below = digit + 1 <= scaled;
    detail::lanes::set_aside((!is_below) & (digit < scaled));  // it takes another word, once in 2^32
    return is_below;
  }
  Real normal(const Real& mean = 0, const Real& deviation = 1) {
    const Place disc = in_disc();
    return mean + deviation * disc.x * sqrt(-2 * log(disc.z) / disc.z);
  }
  Real exponential(const Real& mean = 1) { return -mean * log(uniform()); }
  Place random_direction() {
    const Place disc = in_disc();
    const Real scale = 2 * sqrt(1 - disc.z);
    return {scale * disc.x, scale * disc.y, 1 - 2 * disc.z};
  }

  Real concentration(Grid grid) const { return in<double>(ask(Question::concentration, grid.index)); }
  Place gradient(Grid grid) const { return in<Vec3>(ask(Question::gradient, grid.index)); }
  void secrete(Grid grid, const Real& amount) { deposit(grid.index, amount, 0); }
  void take_up(Grid grid, const Real& rate) { deposit(grid.index, 0, rate); }

  Real concentration(Substance substance) const { return concentration(Grid{substance.index}); }
  Place gradient(Substance substance) const { return gradient(Grid{substance.index}); }
  void produce(Substance substance, const Real& mass_per_time) { set_rates(substance, mass_per_time, 0); }
  void consume(Substance substance, const Real& clearance) { set_rates(substance, 0, clearance); }
  void produce_towards(Substance substance, const Real& clearance, const Real& saturation) {
    set_rates(substance, clearance * saturation, clearance);
  }

  void observe(Observable observable, const Real& value = 1) {
    act(detail::lanes::Action::observe, observable.index, value, value);
  }

  uint64_t seed() const {
    if constexpr (detail::lanes::is_traced<Target>)
      Target::tracer().note(detail::lanes::Tracer::seed_is_read, nullptr, nullptr);
    return Clock<AgentsOnLanes>::seed();
  }

 private:
  friend Clock<AgentsOnLanes>;
  static const detail::Batch& batch() {
    if constexpr (detail::lanes::is_traced<Target>) Target::tracer().note_use_of_clock();
    return *detail::lanes::frame().batch;
  }

  template <class T>
  static auto& own(uint32_t cell) {
    return detail::lanes::in_cells<T, Target>(detail::lanes::frame().cells() + cell);
  }
  template <class T>
  static const auto& in(const detail::lanes::Cell* cells) {
    return detail::lanes::in_cells<T, Target>(cells);
  }

  /// Each of those agents then throws by itself, or catches it, as its plain rule does.
  static void set_aside_if_it_throws(const auto& body) noexcept {
    try {
      body();
    } catch (...) {
      detail::lanes::set_aside(Condition(true));
    }
  }

  /// Tells the compiler, when it ends, that a call of the engine has left `active` as it was.
  struct EngineCall {
    detail::lanes::Bits active = detail::lanes::frame().active;

    detail::lanes::Group* operator->() const { return detail::lanes::frame().group; }
    ~EngineCall() { detail::lanes::frame().active = active; }
  };

  static const detail::lanes::Cell* ask(Question question, uint32_t index) {
    return EngineCall()->ask(question, index);
  }
  static void act(detail::lanes::Action action, uint32_t index, const Real& first, const Real& second) {
    EngineCall()->act(action, index, detail::lanes::cells_in(first), detail::lanes::cells_in(second));
  }
  static void deposit(uint32_t grid, const Real& amount, const Real& uptake) {
    act(detail::lanes::Action::deposit, grid, amount, uptake);
  }
  void set_rates(Substance substance, const Real& mass_per_time, const Real& clearance) {
    if (substance.every == 1 || substance.advances_in(this->step_for_pacing()))
      deposit(substance.index, mass_per_time, clearance);
  }

  /// Those of `pending` whose links lead to none of the kinds leave the lanes.
  template <class Other, class... Rest>
  void follow_among(const Lanes<uint32_t, Target>& words, const Condition& pending, const auto& body,
                    Site site) {
    if (!detail::lanes::holds_for_any(pending)) return;
    const detail::lanes::Cell* cells =
        EngineCall()->follow(*detail::lanes::cells_in(words), detail::index_of<Other>, site.line);
    const Condition is_there = in<bool>(cells + detail::lanes::linked::is_there);
    const auto visit = [&] { body(Linked<Other, Target>(cells)); };
    when(is_there, visit, site);
    if constexpr (sizeof...(Rest) == 0) {
      detail::lanes::set_aside(pending & !is_there);
    } else {
      follow_among<Rest...>(words, pending & !is_there, body, site);
    }
  }

  static Real word() { return in<uint32_t>(ask(Question::random_word, 0)); }

  /// A point in the unit disc, and the square of its distance from the centre.
  Place in_disc() {
    Place disc{0, 0, 1};
    do {
      when(disc.z >= 1, [&] {
        disc.x = uniform(-1, 1);
        disc.y = uniform(-1, 1);
        disc.z = disc.x * disc.x + disc.y * disc.y;
      });
    } while (!detail::lanes::is_traced<Target> && detail::lanes::holds_for_any(disc.z >= 1));
    return disc;
  }
};

}  // namespace halo::lanes

namespace halo::detail::lanes {

/// Only a rule that asks for Agents<Kind> takes the first of these and not the second.
template <class Kind>
struct SomeAgents {};
struct NoAgents {};

template <class Self, class Kind>
inline constexpr bool stands_for =
    std::is_same_v<Self, Agent<Kind>> || std::is_same_v<Self, SomeAgents<Kind>>;
template <class Kind, class Target>
inline constexpr bool stands_for<halo::lanes::AgentsOnLanes<Kind, Target>, Kind> = true;

template <class Model, class Self>
concept Steps = requires(const Model& model, Self& self) {
  model.step(self);
};

}  // namespace halo::detail::lanes

namespace halo::lanes {

/// One agent of the kind, or 16 on lanes. A rule takes it as `Agents<Kind> auto& self`.
template <class Self, class Kind>
concept Agents = detail::lanes::stands_for<std::remove_const_t<Self>, Kind>;

/// The type of self.each(T()).
template <class Self, class T>
using Each = decltype(std::declval<Self>().each(T()));

}  // namespace halo::lanes

namespace halo::detail {

template <class Model, class Kind>
requires(lanes::Steps<Model, lanes::SomeAgents<Kind>> &&
         !lanes::Steps<Model, lanes::NoAgents>) struct RuleOnLanes<Model, Kind> {
  static void step_one(const Model& model, Agent<Kind>& agent, const Batch& batch) {
    halo::lanes::AgentsOnLanes<Kind, lanes::OneLane> self(agent, batch);
    model.step(self);
  }

  template <class Target>
  static void run(const void* model) {
    halo::lanes::AgentsOnLanes<Kind, Target> self;
    lanes::frame().active = lanes::all_lanes;
    try {
      static_cast<const Model*>(model)->step(self);
    } catch (...) {
      lanes::set_aside(lanes::Lanes<bool, Target>(true));
    }
  }

  /// A plug-in that has been loaded makes only one model.
  HALO_DETAIL_ONLY_IN_SETUP static const lanes::Rule* rule(const Model& model) {
    static lanes::Rule rule;
    lanes::compile_forms<RuleOnLanes>(rule);
    rule.subject = &model;
    rule.cells = lanes::own::fields + lanes::cells_of<Kind>;
    rule.list_fields = [](std::vector<Field>& fields) { add_fields(specimen<Kind>(), {}, fields); };
    return &rule;
  }
};

}  // namespace halo::detail
