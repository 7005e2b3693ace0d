#include "output/observables.hpp"

#include <fmt/format.h>

#include <cmath>
#include <nlohmann/json.hpp>
#include <set>

#include "agents/observations.hpp"
#include "model/description.hpp"
#include "output/tables/csv_text.hpp"
#include "output/tables/scalars.hpp"

namespace halo {
namespace {

std::set<std::string> reserved_names(bool has_time) {
  std::set<std::string> reserved{"step", "agents", "births", "deaths", "seed"};
  if (has_time) reserved.insert("time");
  return reserved;
}

/// An observable whose name is taken, or could be taken for a histogram's bin, gets underscores after it.
std::vector<std::string> final_names(const SavedStep& saved, bool has_time) {
  const std::set<std::string> reserved = reserved_names(has_time);
  std::set<std::string> taken = reserved;
  for (const SavedStep::Observable& observable : saved.observables()) taken.insert(observable.name());
  std::vector<std::string> names;
  for (const SavedStep::Observable& observable : saved.observables()) {
    std::string& name = names.emplace_back(observable.name());
    const size_t stem = name.find_last_not_of("0123456789");
    if (reserved.contains(name) ||
        (stem < name.size() - 1 && name[stem] == '.' && taken.contains(name.substr(0, stem)))) {
      while (!taken.insert(name).second) name += '_';
    }
  }
  return names;
}

std::string observables_header(const SavedStep& saved, bool has_time) {
  std::string text = "step,agents,births,deaths";
  for (int index = 0; const std::string& name : final_names(saved, has_time)) {
    const uint32_t numbers = saved.observables(index++).numbers();
    for (uint32_t bin = 0; bin < numbers; ++bin)
      (text += ',') += csv_cell(numbers == 1 ? name : fmt::format("{}.{}", name, bin));
  }
  return text + (has_time ? ",time\n" : "\n");
}

/// Lists the observables of `world` in `rows`. Returns the place of each one's first number in a row.
std::vector<int> name_observables(const World& world, SavedStep& rows) {
  std::vector<int> places{0};
  for (const Observations::Value& value : Observations(world).values()) {
    SavedStep::Observable& observable = *rows.add_observables();
    observable.set_name(value.name);
    observable.set_numbers(value.numbers.size());
    places.push_back(places.back() + static_cast<int>(value.numbers.size()));
  }
  return places;
}

/// For each number in a row of `world`, its place in a row of `origin`, or -1.
std::vector<int> match_observables(const World& world, const World& origin) {
  SavedStep unused;
  const std::vector<int> own = name_observables(world, unused), theirs = name_observables(origin, unused);
  std::vector<int> sources(own.back(), -1);
  const auto key = [](const detail::ObservableSpec& one) {
    return std::tie(one.name, one.type, one.low, one.high, one.bins);
  };
  for (size_t index = 0; index < world.observables.size(); ++index) {
    const auto same = std::ranges::find(origin.observables, key(world.observables[index]), key);
    if (same == origin.observables.end()) continue;
    for (int place = own[index]; place < own[index + 1]; ++place)
      sources[place] = theirs[same - origin.observables.begin()] + place - own[index];
  }
  return sources;
}

}  // namespace

SavedStep past_in(ByteView model) {
  SavedStep past;
  if (!past.ParseFromString(description_of_run(model).past()))
    throw Corrupt("the observables from before the run's first step are damaged");
  return past;
}

SavedStep past_for(const World& world, SavedRun& origin, uint64_t step, size_t most_bytes) {
  SavedStep past;
  name_observables(world, past);
  const std::vector<int> sources = match_observables(world, origin.model()->world);
  size_t bytes = past.ByteSizeLong();
  const auto add = [&](const SavedStep& rows) {
    for (const LedgerRow& row : rows.ledger()) {
      if (row.step() > step) return;
      LedgerRow& added = *past.add_ledger() = row;
      added.clear_observed();
      for (const int source : sources)
        added.add_observed(source >= 0 && source < row.observed_size() ? row.observed(source) : NAN);
      bytes += added.ByteSizeLong() + sizeof(uint32_t);
      if (bytes > most_bytes) throw std::length_error("there are too many to store with the run");
    }
  };
  add(past_in(origin.stored_model()));
  origin.for_each_saved_step(add, step);
  return past;
}

void ObservablesCsv::add_labels(const World& world) {
  SavedStep observables;
  name_observables(world, observables);
  nlohmann::ordered_json labels = labels_of(world);
  for (const char* part : {"units", "histograms"}) {
    if (!labels.contains(part)) continue;
    nlohmann::ordered_json& by_name = labels[part];
    for (int index = 0; const std::string& name : final_names(observables, time_.has_unit())) {
      const std::string& declared = observables.observables(index++).name();
      if (name == declared || !by_name.contains(declared)) continue;
      nlohmann::ordered_json label = by_name[declared];
      by_name.erase(declared);
      by_name[name] = std::move(label);
    }
    for (const std::string& name : reserved_names(time_.has_unit())) by_name.erase(name);  // a field's
  }
  write_("# " + json_line(labels));
}

void ObservablesCsv::add(const SavedStep& rows, uint64_t last_step) {
  std::string text;
  for (const LedgerRow& row : rows.ledger()) {
    if (row.step() > last_step) break;
    if (!std::exchange(has_header_, true)) text = observables_header(rows, time_.has_unit());
    text += fmt::format("{},{},{},{}", row.step(), row.agents(), row.births(), row.deaths());
    for (const double& number : row.observed())
      append_scalar(text += ',', detail::Scalar::f64, reinterpret_cast<const std::byte*>(&number));
    if (time_.has_unit()) text += fmt::format(",{}", time_.at(row.step()));
    text += '\n';
  }
  write_(text);
}

void ObservablesCsv::finish(const World& world) {
  SavedStep observables;
  name_observables(world, observables);
  if (!has_header_) write_(observables_header(observables, time_.has_unit()));
}

}  // namespace halo
