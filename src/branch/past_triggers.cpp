#include "branch/past_triggers.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "agents/feedback.hpp"
#include "output/observables.hpp"

namespace halo {
namespace {

bool have_same_conditions(const World& one, const World& other) {
  const auto terms_of = [](const World& world) {
    std::vector<std::tuple<size_t, std::string, int64_t, Condition::Comparison::Is, double>> terms;
    for (size_t index = 0; index < world.conditions.size(); ++index) {
      for (const Condition::Comparison& term : world.conditions[index].comparisons) {
        const detail::ReadingSpec& reading = world.readings[term.reading.index];
        terms.emplace_back(index, world.observables[reading.observable].name, reading.lag, term.is,
                           term.number);
      }
    }
    return terms;
  };
  return terms_of(one) == terms_of(other);
}

/// The steps before `step` in which the conditions are met, according to the global values of that state.
std::vector<uint64_t> met_before(const World& world, uint64_t step, std::span<const GlobalValue> globals) {
  std::vector<uint64_t> met_in(world.conditions.size(), Trigger::never);
  for (const GlobalValue& value : globals) {
    if (value.type == GlobalValue::Type::met && value.step < step) met_in[value.index] = value.step;
  }
  return met_in;
}

/// The global values that `world` has at `step`, by what the origin has observed. Nothing if some of that is
/// not at hand.
std::optional<std::vector<GlobalValue>> globals_by_ledger(const World& world, SavedRun& origin,
                                                          uint64_t step) try {
  constexpr size_t most_bytes = size_t{256} << 20;
  const auto& observed = origin.model()->world.observables;
  for (const detail::ReadingSpec& reading : world.readings) {
    const auto has_name = [&](const auto& one) {
      return one.name == world.observables[reading.observable].name;
    };
    if (std::ranges::none_of(observed, has_name)) return std::nullopt;
  }
  const SavedStep past = past_for(world, origin, step, most_bytes);
  Feedback feedback(world, 0, {});
  uint64_t state = 0;
  for (const LedgerRow& row : past.ledger()) {
    if (row.step() != state + 1) continue;
    feedback.next_moment();
    feedback.observe(std::span(row.observed().data(), row.observed().size()));
    ++state;
  }
  if (state != step) return std::nullopt;
  return feedback.values();
} catch (const std::runtime_error&) {
  return std::nullopt;
} catch (const std::length_error&) {
  return std::nullopt;
}

std::string words_for_meeting(uint64_t step) {
  return step == Trigger::never ? "not yet met" : fmt::format("met when self.step() is {}", step);
}

/// A longer lag reads values that the origin's state has not kept. `whole` has them.
void refuse_lost_readings(const Arm& own, const std::vector<GlobalValue>& whole, uint64_t step) {
  const World& world = own.model->world;
  const std::vector<uint64_t> met_in = met_before(world, step, whole);
  for (const GlobalValue& value : whole) {
    const auto is_same = [&](const GlobalValue& kept) {
      return kept.type == value.type && kept.index == value.index && kept.step == value.step;
    };
    const auto would_hold = [&](const Condition::Comparison& term) {
      const detail::ReadingSpec& reading = world.readings[term.reading.index];
      return reading.observable == value.index && value.step + reading.lag >= step &&
             term.holds_for(value.value);
    };
    if (std::ranges::any_of(own.globals, is_same)) continue;
    for (size_t index = 0; index < met_in.size(); ++index) {
      if (met_in[index] != Trigger::never ||
          std::ranges::none_of(world.conditions[index].comparisons, would_hold))
        continue;
      ask_about_past(fmt::format("a condition of world.when has changed, and may be met by {}, which the "
                                 "origin's state has not kept",
                                 name_of(world, value)),
                     step);
    }
  }
}

void refuse_other_meetings(const Arm& own, SavedRun& origin, uint64_t step) {
  const World& world = own.model->world;
  const std::optional<std::vector<GlobalValue>> whole = globals_by_ledger(world, origin, step);
  if (!whole) {
    ask_about_past(
        "a condition of world.when has changed, and halo cannot rule out that it would have been met in "
        "another step: the origin lacks some of the earlier observables",
        step);
  }
  const std::vector<uint64_t> ours = met_before(world, step, *whole),
                              theirs = met_before(world, step, own.globals);
  const auto [our, their] = std::ranges::mismatch(ours, theirs);
  if (our == ours.end()) return refuse_lost_readings(own, *whole, step);
  ask_about_past(
      fmt::format("a condition of world.when has changed. By what the origin has observed, it is {}, "
                  "but this branch would keep its origin's past, in which it is {}",
                  words_for_meeting(*our), words_for_meeting(*their)),
      step);
}

/// An ending that makes the branch's very first state has a warning of its own.
void refuse_earlier_ending(const Arm& own, const Arm& control, uint64_t step) {
  const World &ours = own.model->world, &theirs = control.model->world;
  const std::vector<uint64_t> met_in = met_before(ours, step, own.globals);
  for (const Trigger& ending : ours.endings) {
    const Trigger first{ending.condition, ending.delay, 1, std::min<uint64_t>(ending.times, 1)};
    const uint64_t since = first.steps_since(step - 1, met_in.data()).value_or(0);
    if (since == 0) continue;
    const Moment passed{.step = step - 1 - since, .met_in = met_before(theirs, step, control.globals)};
    if (passed.ends_run(theirs)) continue;  // The origin has gone past it too.
    ask_about_past(
        fmt::format("with this change the model ends the run at step {}, which this branch has passed",
                    passed.step + 1),
        step);
  }
}

}  // namespace

void refuse_past_triggers(const Arm& own, const Arm& control, SavedRun& origin, uint64_t step) {
  if (step == 0) return;
  const World& world = own.model->world;
  if (!world.conditions.empty() && !have_same_conditions(world, control.model->world))
    refuse_other_meetings(own, origin, step);
  refuse_earlier_ending(own, control, step);
}

}  // namespace halo
