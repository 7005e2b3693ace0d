#include "lanes/trace.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <deque>
#include <functional>
#include <optional>
#include <unordered_map>
#include <utility>

#include "base/attempt.hpp"
#include "base/error.hpp"
#include "lanes/frame.hpp"

namespace halo::on_lanes {
namespace {

using detail::lanes::Action;
using detail::lanes::Question;
using detail::lanes::Site;
using detail::lanes::Symbol;

/// A rule with so many is run singly, with no proof.
constexpr size_t most_bodies = 1024;
/// Each takes another run of the whole rule.
constexpr size_t most_suspects = 16;

/// Since the trace began, apart from the bodies that have ended.
thread_local bool has_allocated = false;

uint64_t mixed(uint64_t hash, uint64_t value) {
  hash = (hash ^ hash >> 31) * 0x9e3779b97f4a7c15 + value + 1;
  return (hash ^ hash >> 29) * 0xbf58476d1ce4e5b9;
}

/// Of the stack from `low` up to `high`. Any change of one word changes it.
__attribute__((no_sanitize("address", "thread"))) uint64_t hash_of_stack(const void* low, const void* high) {
  uint64_t hash = 0;
  for (const auto* word = static_cast<const volatile uint64_t*>(low); word < high; ++word)
    hash = mixed(hash, *word);
  return hash;
}

const Symbol& symbol_in(const Cell& cell) { return reinterpret_cast<const Symbol&>(cell); }

/// Each body has a running hash of its own operations, which also names its variables. A body's operations do
/// not enter the hash of the body round it, so that hash must not depend on whether the inner one ran.
class SymbolicRun final : public detail::lanes::Tracer {
 public:
  /// Says whether to enter a body, given its number in the first run.
  using Choice = std::function<bool(size_t)>;

  SymbolicRun(const World& world, size_t cells, std::span<const LinkField> links, std::function<void()> code)
      : world_(world),
        in_use_(cells),
        cells_(cells),
        links_(links),
        code_(std::move(code)),
        uses_(1 + cells) {}

  /// With no choice, this is the first run. Returns false if a later one does not agree with that.
  [[gnu::noinline]] bool run(const detail::Batch* batch, Choice choice = {}) {
    choice_ = std::move(choice);
    agrees_ = true;
    frame_.group = this;
    frame_.batch = batch;
    open_ = {{}};
    if (!choice_) bodies_.emplace_back();
    name_cells({frame_.cells(), cells_}, 1);
    has_allocated = false;
    stack_top_ = __builtin_frame_address(0);
    if (!attempt(code_)) {
      if (!trace_.awaits_seed)
        refuse(
            "it throws, crashes, initialises a static or writes to shared memory when halo enters all its "
            "bodies");
      suspects_.clear();
      return true;
    }
    leave();
    return agrees_;
  }

  /// The bodies that may have changed a plain variable in the first run. An inner one precedes the one round
  /// it.
  std::vector<size_t> suspects() const { return suspects_; }

  /// Those of `when`s, which count from 1.
  size_t bodies() const { return bodies_.size() - 1; }
  Site site(size_t body) const { return bodies_[body].site; }

  Trace result() {
    trace_.uses.assign(&uses_[1], &uses_[1] + cells_);
    for (size_t i = 0; i < trace_.follows.size(); ++i)
      std::copy_n(&uses_[follow_sources_[i]], trace_.follows[i].uses.size(), trace_.follows[i].uses.begin());
    return trace_;
  }

  Symbol note(uint64_t operation, const Symbol* first, const Symbol* second) noexcept override {
    if (operation == seed_is_read && !knows_seed) {
      trace_.uses_clock = trace_.awaits_seed = true;
      abandon_attempt();
    }
    add(operation);
    for (const Symbol* operand : {first, second}) {
      if (operand == nullptr) continue;
      add(operand->name);
      uses_[operand->source] = std::max(uses_[operand->source], Use::read);
    }
    return {open_.back().hash, 0};
  }

  Symbol copy(const Symbol& from) noexcept override { return {add(from.name), from.source}; }

  void assign(Symbol& to, const Symbol& from) noexcept override {
    note(assignment, &to, &from);
    const size_t cell =
        (reinterpret_cast<uintptr_t>(&to) - reinterpret_cast<uintptr_t>(frame_.cells())) / sizeof(Cell);
    if (cell < cells_) uses_[1 + cell] = Use::written;
    // The two halves of an id come just before its link word, which is wrong once either has changed.
    for (const LinkField& link : links_) {
      if (to.source != 0 && link.cell - to.source < 4) uses_[1 + link.cell] = Use::written;
    }
  }

  // The plug-in's compiler cannot see through this call, so all that the body can change is in memory by now.
  // Assigning to a symbol writes nothing.
  void visit(const Symbol& condition, Site site, void (*body)(const void*) noexcept,
             const void* argument) noexcept override {
    if (!enter(condition, site)) return;
    const void* const callers = __builtin_dwarf_cfa();
    const uint64_t before = hash_of_stack(callers, stack_top_);
    const bool reaches_heap = has_allocated;
    body(argument);
    has_allocated = reaches_heap;
    if (!choice_ && (reaches_heap || hash_of_stack(callers, stack_top_) != before)) {
      refuse(reaches_heap ? "it allocates memory, as a local std::vector does, before a `when` or a `follow`"
                          : "a `when` or a `follow` may change a plain variable",
             site);
      if (suspects_.size() < most_suspects) suspects_.push_back(open_.back().body);
    }
    leave();
  }

  void note_use_of_clock() noexcept override { trace_.uses_clock = true; }

  const Cell* ask(Question question, uint32_t index) noexcept override {
    add(mixed(static_cast<uint64_t>(question), index));
    name_cells(answer_, 0);
    return answer_.data();
  }

  const Cell* count_neighbours(detail::Sought sought, std::optional<double> range) noexcept override {
    add(mixed(mixed(sought.kind, sought.subpopulation),
              std::bit_cast<uint64_t>(range.value_or(world_.radius))));
    name_cells(answer_, 0);
    return answer_.data();
  }

  void act(Action action, uint32_t index, const Cell* first, const Cell* second) noexcept override {
    note(mixed(static_cast<uint64_t>(action), index), &symbol_in(*first), &symbol_in(*second));
  }

  const Cell* follow(const Cell& link_words, uint32_t kind, uint32_t line) noexcept override {
    const Symbol& link = symbol_in(link_words);
    note(mixed(kind, line), &link, nullptr);
    if (std::ranges::count(links_, link.source - 1, &LinkField::cell) == 0)
      refuse("it follows a link that is not one of the agent's own fields");
    trace_.followed.insert(link.source - 1);
    const size_t index = follow_on(line, kind);
    if (linked_.size() < open_.size()) linked_.resize(open_.size());
    std::vector<Cell>& cells = linked_[open_.size() - 1];
    cells.resize(trace_.follows[index].uses.size());
    name_cells(cells, follow_sources_[index]);
    return cells.data();
  }

  bool knows_seed = true;

 private:
  static constexpr uint64_t assignment = ~uint64_t{0}, entry = assignment - 1;

  struct Body {
    Site site;
    uint64_t hash = 0;  ///< at its end, in the first run
  };
  struct OpenBody {
    size_t body = 0;
    uint64_t hash = 0;
  };

  void refuse(const char* obstacle, std::optional<Site> site = {}) noexcept {
    if (!trace_.fits_lanes()) return;
    trace_.obstacle = obstacle;
    trace_.site_of_obstacle = site;
  }

  bool enter(const Symbol& condition, Site site) noexcept {
    const uint64_t name = note(entry, &condition, nullptr).name;
    // A body may set the plain flag of a loop round it, which then never ends if the body is always entered,
    // or never. So after a disagreement, or too many bodies, coins decide.
    if (bodies() == most_bodies) {
      agrees_ = false;
      refuse("it enters over 1,024 bodies of `when` or `follow`");
    }
    if (!choice_ && agrees_) {
      numbers_[name] = bodies_.size();
      bodies_.push_back({site});
    }
    const auto known = numbers_.find(name);
    agrees_ &= known != numbers_.end();
    if (agrees_ ? choice_ && !choice_(known->second) : mixed(0, ++coins_) >> 63 == 0) return false;
    open_.push_back({agrees_ ? known->second : 0, ~name});
    trace_.deepest = std::max(trace_.deepest, static_cast<uint32_t>(open_.size() - 1));
    return true;
  }

  void leave() noexcept {
    const auto [body, hash] = open_.back();
    open_.pop_back();
    if (!choice_) bodies_[body].hash = hash;
    agrees_ &= bodies_[body].hash == hash;
  }

  uint64_t add(uint64_t value) {
    ++trace_.operations;
    return open_.back().hash = mixed(open_.back().hash, value);
  }

  /// `source` is 0 if it does not matter which of them are read.
  void name_cells(std::span<Cell> cells, uint32_t source) {
    const uint64_t name = add(source);
    for (uint32_t i = 0; i < cells.size(); ++i)
      new (&cells[i]) Symbol{name + i, source == 0 ? 0 : source + i};
  }

  size_t follow_on(uint32_t line, uint32_t kind) {
    for (size_t i = 0; i < trace_.follows.size(); ++i) {
      if (trace_.follows[i].line == line && trace_.follows[i].kind == kind) return i;
    }
    namespace linked = detail::lanes::linked;
    const uint32_t cells = CellMap::of_visible(world_.kinds[kind], linked::id, linked::fields).end;
    trace_.follows.push_back({line, kind, std::vector<Use>(cells)});
    follow_sources_.push_back(static_cast<uint32_t>(uses_.size()));
    uses_.resize(uses_.size() + cells);
    return trace_.follows.size() - 1;
  }

  const World& world_;
  FrameInUse in_use_;
  Frame& frame_ = in_use_.frame;
  size_t cells_;
  std::span<const LinkField> links_;
  std::function<void()> code_;

  Trace trace_;
  std::vector<Use> uses_;  ///< by Symbol::source
  std::vector<uint32_t> follow_sources_;
  std::vector<Body> bodies_;                      ///< the first is the whole rule
  std::unordered_map<uint64_t, size_t> numbers_;  ///< of the bodies, by the hash at which they are entered

  std::vector<size_t> suspects_;
  const void* stack_top_ = nullptr;  ///< above the frames of the traced code

  Choice choice_;
  bool agrees_ = true;
  uint32_t coins_ = 0;
  std::vector<OpenBody> open_;
  std::array<Cell, 8> answer_{};
  std::deque<std::vector<Cell>> linked_;  ///< by depth
};

[[noreturn]] void throw_unmasked_change(const std::string& kind, std::optional<Site> site) {
  throw BadInput(
      fmt::format("{}the rule of {} changes a plain variable inside `when` or `follow`, which on lanes would "
                  "change it for "
                  "all 16 agents: declare it with self.each(...), or change it in self.rarely",
                  site ? fmt::format("{}:{}: ", site->file, site->line) : "", kind));
}

}  // namespace

std::string Trace::reason() const {
  return site_of_obstacle
             ? fmt::format("{} ({}:{})", obstacle, site_of_obstacle->file, site_of_obstacle->line)
             : obstacle;
}

Trace trace_rule(const detail::lanes::Rule& rule, const CellMap& map, const World& world,
                 const detail::Batch& batch, bool knows_seed) {
  SymbolicRun symbolic(world, rule.cells, map.links, [&] { rule.traced(rule.subject); });
  symbolic.knows_seed = knows_seed;
  symbolic.run(&batch);
  const std::string& kind = world.kinds[batch.kind].name;
  Trace trace = symbolic.result();
  const std::vector<size_t> suspects = symbolic.suspects();
  if (suspects.empty() || symbolic.bodies() == most_bodies) return trace;
  // It would be stepped singly, and rightly so. But its author should hear of a plain mistake.
  for (const size_t skipped : suspects) {
    if (!symbolic.run(&batch, [&](size_t body) { return body != skipped; }))
      throw_unmasked_change(kind, symbolic.site(skipped));
  }
  if (!symbolic.run(&batch, [](size_t) { return false; })) throw_unmasked_change(kind, std::nullopt);
  return trace;
}

void note_allocation() { has_allocated = true; }

Trace trace_term(const detail::lanes::Term& term, const World& world) {
  bool has_bad_terms = false;
  SymbolicRun symbolic(world, term.cells, {},
                       [&] { term.traced(term.subject, {.count = 1}, 0, has_bad_terms); });
  symbolic.run(nullptr);
  return symbolic.result();
}

}  // namespace halo::on_lanes
