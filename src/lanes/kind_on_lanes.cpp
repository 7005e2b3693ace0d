#include "lanes/kind_on_lanes.hpp"

#include <algorithm>
#include <atomic>

#include "base/bytes.hpp"
#include "lanes/frame.hpp"
#include "lanes/kernels.hpp"

namespace halo::on_lanes {
namespace {

/// A field is hot if the lanes touch it in one of so many first steps. Any other still works, more slowly.
constexpr uint64_t steps_to_judge_by = 64;
/// A long rule is judged by fewer.
constexpr uint64_t operations_to_judge_by = 10'000'000;

std::atomic<uint64_t> next_serial = 1;

/// All that a rule can read of the clock, and whose rule it is.
std::vector<uint64_t>& describe_moment(uint64_t serial, const World& world, const detail::Batch& batch,
                                       std::vector<uint64_t>& moment) {
  moment = {serial, batch.step, batch.seed};
  moment.insert(moment.end(), batch.met_in, batch.met_in + world.conditions.size());
  for (size_t i = 0; i < world.readings.size(); ++i)
    moment.push_back(std::bit_cast<uint64_t>(batch.readings[i]));
  return moment;
}

std::vector<LinkField> links_with_words(const CellMap& map, const Trace& usual) {
  std::vector<LinkField> links = map.links;
  std::erase_if(
      links, [&](const LinkField& link) { return link.kinds == 0 && !usual.followed.contains(link.cell); });
  return links;
}

/// Traces the first steps of a run, for as long as all that the rule reads is known. The seed is not.
Trace trace_first_steps(const detail::lanes::Rule& rule, const CellMap& map, const World& world,
                        uint32_t kind) {
  std::vector<double> readings;
  uint64_t known_steps = steps_to_judge_by;
  for (const detail::ReadingSpec& reading : world.readings) {
    readings.push_back(reading.at_first);
    known_steps = std::min<uint64_t>(known_steps, reading.lag);
  }
  const std::vector<uint64_t> met_in(world.conditions.size(), Trigger::never);
  detail::Batch batch{.kind = kind, .readings = readings.data(), .met_in = met_in.data()};
  Trace usual = trace_rule(rule, map, world, batch, /*knows_seed=*/false);
  if (!usual.uses_clock || !usual.fits_lanes()) return usual;
  while (!usual.awaits_seed && ++batch.step < known_steps && usual.operations < operations_to_judge_by) {
    Trace later = trace_rule(rule, map, world, batch, /*knows_seed=*/false);
    usual.awaits_seed = later.awaits_seed;
    std::ranges::transform(usual.uses, later.uses, usual.uses.begin(), std::ranges::max);
    usual.followed.merge(later.followed);
    usual.operations += later.operations;
  }
  if (batch.step < steps_to_judge_by) {  // too few to tell what is seldom used
    std::ranges::replace(usual.uses, Use::none, Use::read);
    for (const LinkField& link : map.links) usual.followed.insert(link.cell);
  }
  return usual;
}

}  // namespace

std::unique_ptr<const KindOnLanes> KindOnLanes::make(const detail::Plugin& rules, const World& world,
                                                     uint32_t kind, const WhileFrozen& while_frozen,
                                                     std::string& obstacle) {
  const detail::lanes::Rule* const rule = rules.rule_on_lanes(kind);
  if (rule == nullptr || rule->traced == nullptr) return nullptr;
  *rule->frame_source = current_frame;
  std::vector<detail::Field> fields;
  rule->list_fields(fields);
  auto shown = world.kinds[kind].fields.begin();  // the visible ones come first there, in the same order
  for (detail::Field& field : fields) {
    if (field.visible) field.visible_offset = (shown++)->visible_offset;
  }
  CellMap map(fields, detail::lanes::own::id, detail::lanes::own::fields);
  if (map.end != rule->cells || !map.is_aligned) {
    obstacle = "its kind has a field that is not aligned";
    return nullptr;
  }

  Trace usual;
  while_frozen([&] { usual = trace_first_steps(*rule, map, world, kind); });
  if (!usual.fits_lanes()) obstacle = usual.reason();
  if (rule->in(detail::widest_simd()) == nullptr || !usual.fits_lanes()) return nullptr;
  return std::unique_ptr<const KindOnLanes>(new KindOnLanes(rules, world, kind, std::move(map), usual));
}

KindOnLanes::KindOnLanes(const detail::Plugin& rules, const World& world, uint32_t kind, CellMap cells,
                         const Trace& usual)
    : singly(rules),
      rule(*rules.rule_on_lanes(kind)),
      map(std::move(cells)),
      record(world.kinds[kind], map, usual.uses),
      links(links_with_words(map, usual)),
      guesses(world.slot_layouts[kind].links),
      serial(next_serial++) {
  if (!usual.uses_clock) lasting_plan_ = plan(world, usual);
}

detail::SlotLayout KindOnLanes::layout() const {
  return {record.cold_bytes(), record.hot_words(),
          std::vector(links.size(), guesses.empty() ? detail::LinkWord() : guesses[0])};
}

void KindOnLanes::to_slot(const std::byte* fields, const detail::Columns& columns, size_t slot) const {
  record.split(fields, columns, slot);
  for (size_t link = 0; link < links.size(); ++link)
    link_word(columns, slot, link) =
        load<Id>(fields + links[link].offset) ? detail::unknown_link : detail::no_link;
}

Plan KindOnLanes::plan(const World& world, const Trace& trace) const {
  namespace linked = detail::lanes::linked;
  Plan plan{.own_cells = map.end, .fits_lanes = trace.fits_lanes()};
  plan.own = plan_transfer(map, trace.uses, record.visible_bytes(), record.places(), plan.own_cells);
  for (uint32_t cell = detail::lanes::own::position; cell < detail::lanes::own::target; ++cell)
    plan.reads_position |= trace.uses[cell] != Use::none;
  for (const LinkField& field : map.links) {
    const Use use = trace.uses[field.cell];
    const auto link = std::ranges::find(links, field.cell, &LinkField::cell);
    const bool has_word = link != links.end();
    if (has_word && use != Use::none)
      plan.own.in.links.push_back({static_cast<uint32_t>(link - links.begin()), field.cell, 1});
    plan.fits_lanes &= has_word ? use != Use::written : !trace.followed.contains(field.cell);
  }
  for (const Trace::Follow& follow : trace.follows) {
    const Schema& kind = world.kinds[follow.kind];
    const CellMap seen = CellMap::of_visible(kind, linked::id, linked::fields);
    uint32_t cells = seen.end;
    plan.follows.push_back(
        {follow.line, follow.kind, plan_transfer(seen, follow.uses, kind.visible_bytes, {}, cells).in});
    plan.linked_cells = std::max(plan.linked_cells, LinkTarget::scratch_cells + cells);
    plan.fits_lanes &= seen.is_aligned;
  }
  plan.all_cells = plan.own_cells + trace.deepest * plan.linked_cells;
  return plan;
}

const Plan& KindOnLanes::plan_for(const World& world, const detail::Batch& batch) const {
  if (lasting_plan_) return *lasting_plan_;
  struct Remembered {
    std::vector<uint64_t> moment;
    Plan plan;
  };
  // A thread goes to and fro between kinds, and between blocks that are a few steps apart.
  thread_local std::array<std::array<Remembered, 4>, 8> plans;
  thread_local std::vector<uint64_t> moment;
  Remembered& remembered = plans[serial % plans.size()][batch.step % plans[0].size()];
  if (remembered.moment != describe_moment(serial, world, batch, moment))
    remembered = {moment, plan(world, trace_rule(rule, map, world, batch))};
  return remembered.plan;
}

}  // namespace halo::on_lanes
