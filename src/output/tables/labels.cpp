#include "output/tables/labels.hpp"

#include <fmt/format.h>

#include <charconv>
#include <nlohmann/json.hpp>

#include "output/tables/table.hpp"

namespace halo {

TimeAxis::TimeAxis(const stored::Description& description)
    : units_(description.schema().units()),
      spans_(description.earlier_spans().begin(), description.earlier_spans().end()) {
  spans_.emplace_back().set_last_step(UINT64_MAX);
  spans_.back().set_time_step(units_.time_step());
}

double TimeAxis::at(uint64_t step) const {
  if (!has_unit()) return static_cast<double>(step);
  double time = 0;
  for (uint64_t reached = 0; const stored::TimeSpan& span : spans_) {
    const uint64_t end = std::clamp<uint64_t>(span.last_step(), reached, step);
    time += static_cast<double>(end - reached) * span.time_step();
    reached = end;
  }
  const std::string rounded = fmt::format("{:.15g}", time);
  std::from_chars(rounded.data(), rounded.data() + rounded.size(), time);
  return time;
}

void TimeAxis::continue_in(stored::Description& branch, uint64_t step) const {
  auto& kept = *branch.mutable_earlier_spans();
  kept.Clear();
  const stored::Units& units = branch.schema().units();
  if (!has_unit() || units.time() != units_.time()) return;
  for (const stored::TimeSpan& span : spans_) {
    (*kept.Add() = span).set_last_step(std::min<uint64_t>(span.last_step(), step));
    if (span.last_step() >= step) break;
  }
  if (kept.rbegin()->time_step() == units.time_step()) kept.RemoveLast();
}

nlohmann::ordered_json labels_of(const World& world) {
  auto labels = nlohmann::ordered_json::object();
  const Units& units = world.units;
  if (!units.length.empty()) labels["length_unit"] = units.length;
  if (!units.time.empty()) labels.update({{"time_unit", units.time}, {"time_step", units.time_step}});
  for (const auto& [name, unit] : units.of) labels["units"][name] = unit;
  for (const Table& kind : tables_of(world, Table::Group::agents)) {
    for (const Field& field : kind.fields) {
      for (size_t value = 0; value < field.value_names.size(); ++value) {
        const std::string& name = field.value_names[value];
        if (!name.empty()) labels["enums"][kind.name][field.name][name] = value;
      }
    }
  }
  for (const detail::ObservableSpec& observable : world.observables) {
    if (observable.type == detail::ObservableSpec::Type::histogram)
      labels["histograms"][observable.name] = {observable.low, observable.high};
  }
  return labels;
}

std::string json_line(const nlohmann::ordered_json& json) {
  return json.dump(-1, ' ', false, nlohmann::ordered_json::error_handler_t::replace) + '\n';
}

}  // namespace halo
