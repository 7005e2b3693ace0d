#include "output/tables/provenance.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <set>

#include "base/checksum.hpp"
#include "output/late_salt.hpp"
#include "output/tables/scalars.hpp"

namespace halo {
namespace {

using Json = nlohmann::ordered_json;

// Numbers are written as text, since JSON has no NaN, and many of its readers have no 64-bit integers.
template <class Number>
constexpr Scalar scalar_of = std::is_same_v<Number, double> ? Scalar::f64 : Scalar::u64;

template <class Number>
std::string as_text(Number number) {
  std::string text;
  append_scalar(text, scalar_of<Number>, reinterpret_cast<const std::byte*>(&number));
  return text;
}

template <class Number>
Number number_at(const nlohmann::json& object, const char* key) {
  Number number{};
  if (!parse_scalar(object.at(key).get<std::string>(), scalar_of<Number>,
                    reinterpret_cast<std::byte*>(&number))) {
    throw BadInput(fmt::format("'{}' must be {}", key, describe_scalar(scalar_of<Number>)));
  }
  return number;
}

std::string check_of(const Provenance& provenance) {
  const std::string facts = fmt::format("{} {} {} {}", provenance.seed, provenance.step,
                                        provenance.salt ? as_text(*provenance.salt) : "", provenance.digest);
  return fmt::format("{:016x}", checksum(view_of(facts)));
}

std::vector<Provenance::Condition> conditions_of(const World& world) {
  std::vector<Provenance::Condition> conditions;
  for (const Condition& condition : world.conditions) {
    Provenance::Condition& named = conditions.emplace_back();
    for (const Condition::Comparison& comparison : condition.comparisons) {
      const detail::ReadingSpec& reading = world.readings[comparison.reading.index];
      const bool first = named.test.empty();
      named.test += fmt::format("{}{} {}", first ? "" : " && ", world.observables[reading.observable].name,
                                std::array{"<", "<=", ">=", ">"}[static_cast<size_t>(comparison.is)]);
      named.numbers += fmt::format("{}{} at lag {}", first ? "" : ", ", comparison.number, reading.lag);
    }
  }
  return conditions;
}

/// Which of `now` is `before[index]`. Of those with its test, that is the one with its numbers. If they are
/// as many as before and the numbers have been changed, it is the one in its place, unless the numbers of one
/// have turned up in the place of another: the order may then have changed too.
std::optional<uint32_t> find_condition(const std::vector<Provenance::Condition>& before, uint32_t index,
                                       const std::vector<Provenance::Condition>& now) {
  const Provenance::Condition& wanted = before[index];
  const auto places_in = [&](const std::vector<Provenance::Condition>& list, bool with_numbers) {
    std::vector<uint32_t> places;
    for (uint32_t place = 0; place < list.size(); ++place) {
      if (list[place].test == wanted.test && (!with_numbers || list[place].numbers == wanted.numbers))
        places.push_back(place);
    }
    return places;
  };
  const auto numbers_in = [&](const std::vector<Provenance::Condition>& list) {
    std::multiset<std::string> numbers;
    for (const uint32_t place : places_in(list, false)) numbers.insert(list[place].numbers);
    return numbers;
  };
  const bool by_numbers =
      numbers_in(before).size() != numbers_in(now).size() || numbers_in(before) == numbers_in(now);
  const std::vector<uint32_t> from = places_in(before, by_numbers), to = places_in(now, by_numbers);
  for (size_t a = 0; !by_numbers && a < from.size(); ++a) {
    for (size_t b = 0; b < to.size(); ++b) {
      const auto same = [&](size_t old, size_t other) {
        return before[from[old]].numbers == now[to[other]].numbers;
      };
      const auto met_in = [&](size_t old) { return before[from[old]].met_in; };
      if (same(a, b) && !same(a, a) && !same(b, b) && met_in(a) != met_in(b)) return std::nullopt;
    }
  }
  const auto rank = static_cast<size_t>(std::ranges::find(from, index) - from.begin());
  return rank < to.size() ? std::optional(to[rank]) : std::nullopt;
}

}  // namespace

std::vector<GlobalValue> globals_of(SavedRun& run, const Manifest& state) {
  const World& world = run.model()->world;
  std::vector<GlobalValue> globals;
  if (world.readings.empty()) return globals;
  ChunkStream chunks(run, state.shards, {origin_box});
  for (Bytes chunk; !(chunk = chunks.next()).empty();)
    std::ranges::copy(unpack(world, chunk).globals, std::back_inserter(globals));
  return globals;
}

Provenance Provenance::of(SavedRun& run, const Manifest& state) {
  const World& world = run.model()->world;
  Provenance provenance{.seed = run.definition().seed(),
                        .step = state.id.step,
                        .salt = salt_after(run.definition(), state),
                        .digest = state.digest.hex(),
                        .messages = names_in(world, Table::Group::messages),
                        .conditions = conditions_of(world)};
  for (const auto& [key, value] : settings_of(run.definition())) provenance.settings[key] = value;
  for (const GridSettings& grid : world.grids)
    provenance.voxels[grid.name] = {grid.voxels[0], grid.voxels[1], grid.voxels[2]};
  for (const Table& table : tables_of(world, Table::Group::messages)) {
    for (const Field& field : table.fields) {
      for (size_t number = 0; const std::string& name : field.value_names) {
        if (!name.empty()) provenance.enums[provenance.messages[table.index]][field.name][name] = number;
        ++number;
      }
    }
  }
  Json labels = labels_of(world);
  if (run.time_axis().has_unit()) labels["time"] = run.time_axis().at(state.id.step);
  if (!labels.empty()) provenance.labels = json_line(labels);
  if (std::ranges::any_of(world.substances, [](const auto& one) { return one.settings.metered; })) {
    const bool is_imported = state.id.step == run.definition().first_step();
    provenance.meter_reach = is_imported ? run.definition().meter_reach() : 0;
    provenance.meter_reach = std::max(run.model()->domain.longest_move(), provenance.meter_reach);
  }
  for (const GlobalValue& global : globals_of(run, state)) {
    if (global.type == GlobalValue::Type::met) {
      provenance.conditions[global.index].met_in = global.step;
    } else {
      provenance.observed.push_back({world.observables[global.index].name, global.step, global.value});
    }
  }
  return provenance;
}

std::string Provenance::checksum_of(Table::Group group) const {
  return files.contains(group) ? files.at(group).checksum : "";
}

std::string Provenance::json() const {
  Json all{{"step", as_text(step)}, {"seed", as_text(seed)}};
  if (salt) all["salt"] = as_text(*salt);
  all["digest"] = digest;
  all["check"] = check_of(*this);
  if (!export_name.empty()) all["export"] = export_name;
  for (const auto& [group, file] : files)
    all["files"][name_of(group)] = {{"name", file.name}, {"checksum", file.checksum}};
  if (!labels.empty()) all["labels"] = Json::parse(labels);
  if (meter_reach > 0) all["meter_reach"] = as_text(meter_reach);
  if (!settings.empty()) all["settings"] = settings;
  if (!voxels.empty()) all["voxels"] = voxels;
  all["messages"] = messages;
  if (!enums.empty()) all["message_enums"] = enums;  // The labels have those of kinds.
  all["observed"] = all["conditions"] = Json::array();
  for (const Observed& one : observed)
    all["observed"].push_back(
        {{"name", one.name}, {"step", as_text(one.step)}, {"value", as_text(one.value)}});
  for (const Condition& one : conditions) {
    all["conditions"].push_back({{"test", one.test}, {"numbers", one.numbers}});
    if (one.met_in) all["conditions"].back()["met_in"] = as_text(*one.met_in);
  }
  return all.dump(1, ' ', false, Json::error_handler_t::replace) + '\n';
}

Provenance Provenance::parse(std::string_view json, const std::string& file) {
  const auto refusal = [&](const char* why) {
    return BadInput(fmt::format("{} is not as an export wrote it: {}", file, why));
  };
  try {
    // Not ordered_json, which copies nested values by recursion as an object grows.
    const auto all = nlohmann::json::parse(json);
    Provenance provenance{.seed = number_at<uint64_t>(all, "seed"), .step = number_at<uint64_t>(all, "step")};
    if (all.contains("salt")) provenance.salt = number_at<uint64_t>(all, "salt");
    all.at("digest").get_to(provenance.digest);
    if (all.at("check") != check_of(provenance)) provenance.digest.clear();
    provenance.export_name = all.value("export", "");
    for (const Table::Group group : all_groups) {
      if (!all.contains("files") || !all.at("files").contains(name_of(group))) continue;
      const auto& listed = all.at("files").at(name_of(group));
      const File file{listed.at("name").get<std::string>(), listed.at("checksum").get<std::string>()};
      if (file.name.find('/') != std::string::npos) throw BadInput("it lists a file of another folder");
      provenance.files.emplace(group, file);
    }
    if (all.contains("meter_reach")) provenance.meter_reach = number_at<double>(all, "meter_reach");
    if (all.contains("settings")) all.at("settings").get_to(provenance.settings);
    if (all.contains("voxels")) all.at("voxels").get_to(provenance.voxels);
    if (all.contains("labels") && all.at("labels").contains("enums"))
      all.at("labels").at("enums").get_to(provenance.enums);
    if (all.contains("message_enums")) provenance.enums.merge(all.at("message_enums").get<decltype(enums)>());
    all.at("messages").get_to(provenance.messages);
    for (const auto& one : all.at("observed")) {
      provenance.observed.push_back({one.at("name").get<std::string>(), number_at<uint64_t>(one, "step"),
                                     number_at<double>(one, "value")});
    }
    for (const auto& one : all.at("conditions")) {
      provenance.conditions.push_back(
          {one.at("test").get<std::string>(), one.at("numbers").get<std::string>()});
      if (one.contains("met_in")) provenance.conditions.back().met_in = number_at<uint64_t>(one, "met_in");
    }
    return provenance;
  } catch (const Json::exception& error) {
    throw refusal(error.what());
  } catch (const BadInput& error) {
    throw refusal(error.what());
  }
}

std::vector<GlobalValue> Provenance::globals_in(const World& world) const {
  const auto refusal = [](const std::string& why) {
    return BadInput("this model and these settings cannot go on from the saved ones: " + why);
  };
  std::vector<GlobalValue> globals;
  std::set<std::pair<uint32_t, uint64_t>> seen;
  for (const Observed& one : observed) {
    const auto found = std::ranges::find(world.observables, one.name, &detail::ObservableSpec::name);
    if (found == world.observables.end() || world.readings.empty())
      throw refusal(fmt::format("the saved step holds readings of '{}', which this model lacks", one.name));
    const auto index = static_cast<uint32_t>(found - world.observables.begin());
    if (!seen.emplace(index, one.step).second)
      throw refusal(fmt::format("'{}' has two values for step {}", one.name, one.step));
    // Later ones are there only if the step has been edited.
    if (one.step < step) globals.push_back({GlobalValue::Type::observed, index, one.step, one.value});
  }
  const std::vector<Condition> now = conditions_of(world);
  for (uint32_t index = 0; index < conditions.size(); ++index) {
    const Condition& one = conditions[index];
    if (one.met_in.value_or(step) >= step) continue;
    const std::optional<uint32_t> place = find_condition(conditions, index, now);
    if (!place) {
      throw refusal(fmt::format(
          "the condition '{}' ({}) has been met, and it cannot be told which of this model's that is. Keep "
          "the order of the conditions, and give none the threshold that another had",
          one.test, one.numbers));
    }
    globals.push_back({GlobalValue::Type::met, *place, *one.met_in});
  }
  return globals;
}

std::filesystem::path provenance_beside(const std::filesystem::path& csv) {
  if (csv.extension() != ".csv") return csv.string() + ".provenance";
  return csv.parent_path() / (csv.stem().string() + ".provenance.json");
}

}  // namespace halo
