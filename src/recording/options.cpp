#include "recording/options.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <charconv>
#include <sstream>

#include "agents/chosen_names.hpp"
#include "base/bytes.hpp"
#include "base/error.hpp"
#include "base/utf8.hpp"

namespace halo {
namespace {

using detail::Field;
using detail::Scalar;
using Names = std::vector<std::string>;

/// 0 if it is none.
template <class Number>
Number only_number_in(const Names& values) {
  Number number = 0;
  const char* const end = values[0].data() + values[0].size();
  return values.size() == 1 && std::from_chars(values[0].data(), end, number).ptr == end ? number : 0;
}

class RecordPlanner {
 public:
  explicit RecordPlanner(const World& world) : world_(world) { plan_.kinds = world.kinds.size(); }

  /// Its records have only their step so far.
  uint32_t add_series(const std::string& name, const Names& kinds) {
    if (std::ranges::count(plan_.series, name, &RecordPlan::Series::name) != 0) {
      throw BadInput(
          fmt::format("two recorded tables are called '{}': rename the model's table, or give "
                      "--frames another name=NAME",
                      name));
    }
    RecordPlan::Series& series = plan_.series.emplace_back(RecordPlan::Series{.name = name});
    series.copies.resize(plan_.kinds);
    std::set<std::string> known;
    for (const Schema& kind : world_.kinds) {
      series.has_kind.push_back(is_chosen(kinds, *known.insert(kind.name).first));
      tables_.push_back({kind.name, 8, 0, {{.name = "step", .scalar = Scalar::u64, .bytes = 8}}});
    }
    check_chosen(kinds, known, "kind");
    return plan_.series.size() - 1;
  }

  /// To the records of all kinds.
  void add_field(uint32_t series, const Field& field, uint32_t record_bytes) {
    for (Schema& table : std::span(tables_).subspan(plan_.table_of(series, 0), plan_.kinds)) {
      table.fields.push_back(field);
      table.bytes = record_bytes;
    }
  }

  void add_events(const Schema& row) {
    const uint32_t series = add_series(row.name, {});
    const uint32_t bytes = RecordPlan::event_at + round_up(row.bytes, 8);
    add_field(series, {"sequence", Scalar::u32, RecordPlan::sequence_at, 4}, bytes);
    for (const Field& field : row.fields)
      add_field(series, moved(field, RecordPlan::event_at + field.offset), bytes);
  }

  void add_lineage(const Names& kinds) {
    plan_.births = add_series("births", kinds);
    add_field(*plan_.births, {"parent", Scalar::id, RecordPlan::parent_at, sizeof(Id)},
              RecordPlan::parent_at + sizeof(Id));
    add_series("deaths", kinds);
  }

  void add_frames(const RecordOptions::Frames& frames) {
    if (frames.every() == 0) throw BadInput("--frames needs every=N, with a whole number of steps from 1 up");
    if (!(frames.sample() > 0 && frames.sample() <= 1))
      throw BadInput("the sample of --frames must be a number above 0 and at most 1");
    const uint32_t number = add_series(frames.name(), {frames.kinds().begin(), frames.kinds().end()});
    RecordPlan::Series& series = plan_.series[number];
    series.every = frames.every();
    series.sample = frames.sample();
    const Names fields(frames.fields().begin(), frames.fields().end());
    std::set<std::string> known{"id", "position"};
    for (uint32_t kind = 0; kind < plan_.kinds; ++kind) {
      Schema& table = tables_[plan_.table_of(number, kind)];
      for (const Field& field : world_.kinds[kind].fields) {
        if (!series.has_kind[kind] || !is_chosen(fields, field, known)) continue;
        const uint32_t offset = round_up(table.bytes, std::min(8U, field.bytes / field.count));
        series.copies[kind].push_back({field.offset, offset, field.bytes});
        table.fields.push_back(moved(field, offset));
        table.bytes = offset + field.bytes;
      }
      table.bytes = round_up(table.bytes, 8);
    }
    check_chosen(fields, known, "field");
  }

  RecordPlanPtr finish() && {
    World world;
    world.size = world_.size;
    world.walls = world_.walls;
    world.radius = world_.radius;
    world.fixed_point_bits = world_.fixed_point_bits;
    world.plot_side = world_.plot_side;
    world.kinds = std::move(tables_);
    const Domain domain(world);
    plan_.model = std::make_shared<const Model>(Model{.world = std::move(world), .domain = domain});
    return std::make_shared<const RecordPlan>(std::move(plan_));
  }

 private:
  static Field moved(const Field& field, uint32_t offset) {
    Field copy{field.name, field.scalar, offset, field.bytes, field.count, field.vector};
    copy.value_names = field.value_names;
    return copy;
  }

  const World& world_;
  RecordPlan plan_;
  std::vector<Schema> tables_;
};

}  // namespace

RecordOptions::Frames parse_frames(const std::string& text) {
  const auto refuse = [&] {
    throw BadInput(
        fmt::format("--frames takes every=N and, if you like, kinds=A,B, fields=a,b, sample=SHARE and "
                    "name=NAME, each once and with commas between; not '{}'",
                    to_utf8(text)));
  };
  if (!is_utf8(text)) refuse();
  std::map<std::string, Names> given;
  std::istringstream items(text);
  for (std::string item, key; std::getline(items, item, ',');) {
    const size_t equals = item.find('=');
    if (equals != std::string::npos) key = item.substr(0, equals);
    if (equals != std::string::npos && given.contains(key)) refuse();
    if (given[key].emplace_back(item.substr(equals + 1)).empty()) refuse();
  }
  RecordOptions::Frames frames;
  frames.set_name("frames");
  frames.set_sample(1);
  for (auto& [key, values] : given) {
    std::ranges::sort(values);  // so that the same choice is the same run
    if (key == "every") {
      frames.set_every(only_number_in<uint64_t>(values));
    } else if (key == "sample") {
      frames.set_sample(only_number_in<double>(values));
    } else if (key == "kinds" || key == "fields") {
      (key == "kinds" ? frames.mutable_kinds() : frames.mutable_fields())->Add(values.begin(), values.end());
    } else if (key == "name" && values.size() == 1) {
      frames.set_name(values[0]);
    } else {
      refuse();
    }
  }
  return frames;
}

std::string record_flags_of(const RecordOptions& options) {
  std::vector<std::string> flags;
  for (const RecordOptions::Frames& frames : options.frames()) {
    std::string& flag = flags.emplace_back(
        fmt::format("--frames name={},every={},sample={}", frames.name(), frames.every(), frames.sample()));
    if (!frames.kinds().empty()) flag += fmt::format(",kinds={}", fmt::join(frames.kinds(), ","));
    if (!frames.fields().empty()) flag += fmt::format(",fields={}", fmt::join(frames.fields(), ","));
  }
  if (const auto& kinds = options.lineage().kinds(); options.has_lineage())
    flags.push_back(kinds.empty() ? "--lineage" : fmt::format("--lineage-of {}", fmt::join(kinds, ",")));
  return fmt::to_string(fmt::join(flags, " "));
}

RecordPlanPtr plan_recording(const World& world, const RecordOptions& options) {
  RecordPlanner planner(world);
  for (const Schema& row : world.event_tables) planner.add_events(row);
  if (options.has_lineage())
    planner.add_lineage({options.lineage().kinds().begin(), options.lineage().kinds().end()});
  for (const RecordOptions::Frames& frames : options.frames()) planner.add_frames(frames);
  return std::move(planner).finish();
}

}  // namespace halo
