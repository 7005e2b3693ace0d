// A state seen as tables, one for each kind of agent, type of message and grid. Every file format is
// written from these and read into them, so none needs to know more of a model.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "agents/chunk.hpp"

namespace halo {

using detail::Field;
using detail::Scalar;

/// What a row starts with. An agent's record follows its head, and a message's fields follow an AgentMessage.
struct AgentHead {
  Id id;
  Vec3 position;
};
struct VoxelRow {
  std::array<int32_t, 3> voxel{};
  int32_t unused = 0;
  double value = 0;
};

struct Table {
  enum class Group : uint8_t { agents, messages, grids };
  Group group = Group::agents;
  uint32_t index = 0;  ///< in the world's list for its group
  std::string name;
  /// With their offsets in a row. The head's come first; a model's field that has the name of one of
  /// those is called "field.<name>".
  std::vector<Field> fields;
  size_t head_fields = 0;
  size_t row_bytes = 0;

  /// Null if there is none.
  const Field* find(std::string_view field) const;
  /// The field of this name, or else the first of this name in a part.
  const Field* find_in_parts(const std::string& field) const;
};

inline constexpr std::array<Table::Group, 3> all_groups = {Table::Group::agents, Table::Group::messages,
                                                           Table::Group::grids};
const char* name_of(Table::Group group);

std::vector<Table> tables_of(const World& world, Table::Group group);

/// Calls visit(row) for each row that the chunk has for the table.
void for_each_row(const World& world, const ChunkView& chunk, const Table& table,
                  const std::function<void(const std::byte* row)>& visit);

/// For each group, the index that each table of one world has in another.
using Renumbering = std::array<std::vector<uint32_t>, all_groups.size()>;

/// Which of `names` is `others[index]`: the one that is spelt so, and as often before. The messages of
/// earlier plug-ins have numbers for names, and are taken to be in the same order.
std::optional<uint32_t> find_namesake(const std::vector<std::string>& names,
                                      const std::vector<std::string>& others, uint32_t index);
/// The names of the kinds, of the messages' types or of the grids.
std::vector<std::string> names_in(const World& world, Table::Group group);

/// Finds each table of `a` in `b` by its name. Returns the first difference in anything but their order, in
/// words, or else nothing.
std::string match_tables(const World& a, const World& b, Renumbering& numbers);
/// Empty if states of one world are states of the other. Otherwise the first difference, in words.
std::string difference_in_shape(const World& a, const World& b);

/// One number of a field, as a CSV file has it: "heading.x", "genes.3", or "x" for a position.
struct Column {
  std::string name;
  Scalar scalar = Scalar::u8;
  size_t offset = 0;
  std::vector<std::string> value_names;

  /// Its value in `row`: by name if that has one.
  void append(std::string& out, const std::byte* row) const;
};
std::vector<Column> columns_of(const Table& table);

}  // namespace halo
