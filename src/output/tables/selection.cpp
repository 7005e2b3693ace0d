#include "output/tables/selection.hpp"

#include <set>

#include "agents/chosen_names.hpp"

namespace halo {
namespace {

constexpr size_t least_batch_bytes = size_t{32} << 20;
constexpr size_t batch_bytes_of_thread = size_t{2} << 20;

/// What the nodes are to send for these tables. Nothing if that has every field of every agent.
std::optional<Thinning> thinning_for(const World& world, const std::vector<Table>& tables,
                                     const Selection& selection) {
  Thinning thinning;
  const std::vector<Table> whole_kinds = tables_of(world, Table::Group::agents);
  bool has_blanks = false;
  for (const Table& table : tables) {
    thinning.has_all_messages |= table.group == Table::Group::messages;
    thinning.has_all_voxels |= table.group == Table::Group::grids;
    if (table.group != Table::Group::agents) continue;
    AgentSample& sample =
        thinning.agents.emplace_back(AgentSample{table.index, box_of_part(world, selection)});
    // A rank is the hash of `in_sample` with its low bits cleared, so this leaves out none of the sample.
    if (selection.sample < 1) sample.last_rank = static_cast<uint64_t>(selection.sample * 0x1p64);
    const Table& whole = whole_kinds[table.index];
    for (uint32_t field = 0; whole.head_fields + field < whole.fields.size(); ++field) {
      if (table.find(whole.fields[whole.head_fields + field].name) == nullptr)
        sample.blank_fields.push_back(field);
    }
    has_blanks |= !sample.blank_fields.empty();
  }
  const bool is_all = selection.sample >= 1 && !has_blanks && thinning.agents.size() == world.kinds.size();
  return is_all ? std::nullopt : std::optional(thinning);
}

}  // namespace

Box box_of_part(const World& world, const Selection& selection) {
  const Box within = intersection(selection.box, {{}, world.size});
  const Vec3 sides = within.size();
  const int axis = sides.x >= std::max(sides.y, sides.z) ? 0 : sides.y >= sides.z ? 1 : 2;
  const auto cut = [&](uint32_t part) {
    return within.low[axis] + std::max(sides[axis], 0.0) * part / selection.parts;
  };
  Box slab = everywhere;
  if (selection.part != 0) slab.low[axis] = cut(selection.part);
  if (selection.part + 1 != selection.parts) slab.high[axis] = cut(selection.part + 1);
  return intersection(selection.box, slab);
}

std::vector<Table> chosen_tables(const World& world, const Selection& selection) {
  std::vector<Table> tables;
  std::set<std::string> kinds, fields;
  for (Table& table : tables_of(world, Table::Group::agents)) {
    kinds.insert(table.name);
    if (!is_chosen(selection.kinds, table.name)) continue;
    std::erase_if(table.fields, [&](const Field& field) {
      return !is_chosen(selection.fields, field, fields) && field.offset >= sizeof(AgentHead);
    });
    tables.push_back(std::move(table));
  }
  check_chosen(selection.kinds, kinds, "kind");
  check_chosen(selection.fields, fields, "field");
  for (const Table::Group group : {Table::Group::messages, Table::Group::grids}) {
    if (group == Table::Group::messages && (!selection.kinds.empty() || selection.sample < 1)) continue;
    for (Table& table : tables_of(world, group)) tables.push_back(std::move(table));
  }
  std::erase_if(tables, [&](const Table& table) { return !selection.groups.contains(table.group); });
  return tables;
}

std::optional<Rows> rows_in(const World& world, const std::vector<Table>& tables, const Selection& selection,
                            Bytes& chunk) {
  const Box box = box_of(chunk), wanted = box_of_part(world, selection);
  if (intersection(box, wanted) != box) chunk = clip(world, unpack(world, chunk), wanted);
  if (chunk.empty()) return std::nullopt;
  Rows rows{.chunk = unpack(world, chunk)};
  if (!selection.groups.contains(Table::Group::grids)) rows.chunk.grids.clear();
  for (const Table& table : tables) {
    Bytes& chosen = rows.of_table.emplace_back();
    const bool is_of_agents = table.group == Table::Group::agents;
    if (is_of_agents && selection.sample >= 1)
      chosen.reserve(rows.chunk.kinds[table.index].count * table.row_bytes);
    for_each_row(world, rows.chunk, table, [&](const std::byte* row) {
      if (!is_of_agents || in_sample(load<AgentHead>(row).id, selection.sample))
        chosen.append({row, table.row_bytes});
    });
  }
  return rows;
}

void scan(SavedRun& run, const Manifest& state, const Selection& selection, Workers& workers,
          const std::function<std::function<void()>(const Rows&)>& convert) {
  const World& world = run.model()->world;
  const std::vector<Table> tables = chosen_tables(world, selection);
  std::function<Thinning()> thinning;
  if (const std::optional<Thinning> wanted = thinning_for(world, tables, selection);
      wanted && run.is_on_cluster())
    thinning = [wanted] { return *wanted; };
  if (tables.empty()) return;
  ChunkStream stream(run, state.shards, {box_of_part(world, selection)}, thinning);

  struct Work {
    Bytes chunk;
    std::optional<Rows> rows;
    std::function<void()> then;
  };
  for (Bytes next = stream.next(); !next.empty();) {
    std::vector<Work> batch;
    for (size_t bytes = 0;
         !next.empty() && bytes < std::max(least_batch_bytes, workers.threads() * batch_bytes_of_thread);
         next = stream.next()) {
      bytes += next.size();
      batch.push_back({std::move(next)});
    }
    workers.for_each(batch.size(), [&](size_t index, size_t) {
      Work& work = batch[index];
      work.rows = rows_in(world, tables, selection, work.chunk);
      if (work.rows) work.then = convert(*work.rows);
    });
    for (const Work& work : batch) {
      if (work.then) work.then();
    }
  }
}

}  // namespace halo
