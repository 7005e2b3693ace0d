#include "cluster/coordinator/epochs/deaths.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>

namespace halo {
namespace {

/// One crash may be the machine's fault. Two kills may be chance, or another program's lack of memory.
constexpr size_t crashes_to_fail = 2;
constexpr size_t kills_to_fail = 3;

// These keep the metadata small.
constexpr ptrdiff_t most_kills_in_an_epoch = 3;
constexpr int most_deaths = 12;
constexpr int most_places = 16;

bool is_kill(const Death& death) {
  return death.cause() == Death::KILLED || death.cause() == Death::OUT_OF_MEMORY;
}

size_t count_epochs(const RunMetadata& run, const auto& matches) {
  std::set<uint64_t> epochs;
  for (const Death& death : run.deaths()) {
    if (matches(death)) epochs.insert(death.epoch());
  }
  return epochs.size();
}

std::optional<std::string> judge(const RunMetadata& run, const Death& death) {
  const std::string account = fmt::format("{}, on node {}", death.text(), death.node());
  if (death.cause() == Death::RUNAWAY) return account;
  if (death.cause() == Death::CRASHED) {
    if (count_epochs(run, [](const Death& other) { return other.cause() == Death::CRASHED; }) <
        crashes_to_fail)
      return std::nullopt;
    return account + ", and that was not the first crash";
  }
  for (const std::string& place : death.places()) {
    const auto was_there = [&](const Death& other) { return std::ranges::count(other.places(), place) > 0; };
    if (count_epochs(run, was_there) < kills_to_fail) continue;
    return fmt::format(
        "{} was running on each of {} occasions when its node was killed, last node {}: look "
        "for what takes too much memory there",
        place, kills_to_fail, death.node());
  }
  const auto lacked_memory = [](const Death& other) { return other.cause() == Death::OUT_OF_MEMORY; };
  if (!lacked_memory(death) || count_epochs(run, lacked_memory) < kills_to_fail) return std::nullopt;
  return fmt::format(
      "{}, as has happened {} times since a step was saved: look for a leak in the model, or "
      "give the nodes a --memory-limit that their machines can honour",
      account, kills_to_fail);
}

}  // namespace

bool is_news(const RunMetadata& run, const Death& death) {
  if (death.run() != run.id() || death.epoch() <= run.excused_epoch()) return false;
  const auto& known = run.deaths();
  const auto is_same = [&](const Death& other) {
    return other.epoch() == death.epoch() && other.node() == death.node();
  };
  if (std::ranges::any_of(known, is_same)) return false;
  return !is_kill(death) || std::ranges::count(known, death.epoch(), &Death::epoch) < most_kills_in_an_epoch;
}

std::optional<std::string> add_death(RunMetadata& run, const Death& death,
                                     std::optional<uint64_t> furthest_step) {
  auto& deaths = *run.mutable_deaths();
  Death& added = *deaths.Add() = death;
  if (death.has_step() && death.step() <= furthest_step) added.clear_places();
  std::optional<std::string> verdict = judge(run, added);
  auto& places = *added.mutable_places();
  if (places.size() > most_places) places.erase(places.begin() + most_places, places.end());
  if (deaths.size() > most_deaths) {
    const auto oldest = std::ranges::min_element(deaths, {}, &Death::epoch);
    run.set_excused_epoch(std::max(run.excused_epoch(), oldest->epoch()));
    deaths.erase(oldest);
  }
  return verdict;
}

void excuse_deaths(RunMetadata& run, uint64_t epoch, uint64_t step) {
  auto& deaths = *run.mutable_deaths();
  const auto is_past = [&](const Death& death) { return death.step() <= step && death.epoch() <= epoch; };
  deaths.erase(std::remove_if(deaths.begin(), deaths.end(), is_past), deaths.end());
  run.set_excused_epoch(std::max(run.excused_epoch(), epoch));
}

}  // namespace halo
