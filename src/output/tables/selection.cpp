#include "output/tables/selection.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <set>

#include "base/checksum.hpp"

namespace halo {
namespace {

constexpr size_t batch_bytes = size_t{32} << 20;

bool named(const std::vector<std::string>& names, const std::string& name) {
  return names.empty() || std::ranges::count(names, name) != 0;
}

/// The names by which a field can be chosen: for "a.b.c", also those of the parts "a.b" and "a".
std::vector<std::string> names_of(const Field& field) {
  std::vector<std::string> names{field.name};
  for (size_t dot = field.name.find('.'); dot != std::string::npos; dot = field.name.find('.', dot + 1))
    names.push_back(field.name.substr(0, dot));
  return names;
}

void check_names(const std::vector<std::string>& names, const std::set<std::string>& known,
                 const char* what) {
  for (const std::string& name : names) {
    if (!known.contains(name))
      throw BadInput(fmt::format("there is no {} '{}'; choose from {}", what, name, fmt::join(known, ", ")));
  }
}

/// A slab of the selection's box, across its longest side within the world. It must not depend on the shards:
/// a step that is computed again has other ones.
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

/// Clips `bytes` to the `wanted` box, and leaves `rows` pointing into them.
bool read_rows(const World& world, const std::vector<Table>& tables, const Box& wanted, double sample,
               Bytes& bytes, Rows& rows) {
  const Box box = box_of(bytes);
  if (intersection(box, wanted) != box) bytes = clip(world, unpack(world, bytes), wanted);
  if (bytes.empty()) return false;
  rows.chunk = unpack(world, bytes);
  for (const Table& table : tables) {
    Bytes& chosen = rows.of_table.emplace_back();
    for_each_row(world, rows.chunk, table, [&](const std::byte* row) {
      if (table.group != Table::Group::agents || in_sample(row, sample))
        chosen.append({row, table.row_bytes});
    });
  }
  return true;
}

}  // namespace

bool in_sample(const std::byte* row, double share) {
  return share >= 1 ||
         static_cast<double>(checksum({row + offsetof(AgentHead, id), sizeof(Id)})) * 0x1p-64 < share;
}

std::vector<Table> chosen_tables(const World& world, const Selection& selection) {
  std::vector<Table> tables;
  std::set<std::string> kinds, fields;
  for (Table& table : tables_of(world, Table::Group::agents)) {
    kinds.insert(table.name);
    if (!named(selection.kinds, table.name)) continue;
    for (const Field& field : table.fields)
      std::ranges::copy(names_of(field), std::inserter(fields, fields.end()));
    std::erase_if(table.fields, [&](const Field& field) {
      const auto chosen = [&](const std::string& name) { return named(selection.fields, name); };
      return field.offset >= sizeof(AgentHead) && std::ranges::none_of(names_of(field), chosen);
    });
    tables.push_back(std::move(table));
  }
  check_names(selection.kinds, kinds, "kind");
  check_names(selection.fields, fields, "field");
  for (const Table::Group group : {Table::Group::messages, Table::Group::grids}) {
    if (group == Table::Group::messages && (!selection.kinds.empty() || selection.sample < 1)) continue;
    for (Table& table : tables_of(world, group)) tables.push_back(std::move(table));
  }
  return tables;
}

void scan(SavedRun& run, const Manifest& state, const Selection& selection, Workers& workers,
          const std::function<std::function<void()>(const Rows&)>& convert) {
  const World& world = run.model()->world;
  const std::vector<Table> tables = chosen_tables(world, selection);
  const Box box = box_of_part(world, selection);
  ChunkStream stream(run, state.shards, {box});

  struct Work {
    Bytes chunk;
    Rows rows;
    std::function<void()> then;
  };
  for (Bytes next = stream.next(); !next.empty();) {
    std::vector<Work> batch;
    for (size_t bytes = 0; !next.empty() && bytes < batch_bytes; next = stream.next()) {
      bytes += next.size();
      batch.push_back({std::move(next)});
    }
    workers.for_each(batch.size(), [&](size_t index, size_t) {
      Work& work = batch[index];
      if (read_rows(world, tables, box, selection.sample, work.chunk, work.rows))
        work.then = convert(work.rows);
    });
    for (const Work& work : batch) {
      if (work.then) work.then();
    }
  }
}

}  // namespace halo
