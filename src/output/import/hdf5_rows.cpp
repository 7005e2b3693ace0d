// The HDF5 library trusts what it reads, so it runs only in a child process, which leaves plain rows.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <cmath>
#include <deque>
#include <numeric>
#include <set>
#include <sstream>

#include "output/import/apart.hpp"
#include "output/import/row_source.hpp"
#include "output/tables/hdf5.hpp"
#include "output/tables/scalars.hpp"

namespace halo {
namespace {

constexpr uint64_t row_batch_bytes = uint64_t{4} << 20;
constexpr size_t most_text_bytes = 256;
constexpr uint64_t most_provenance_bytes = uint64_t{256} << 20;

/// What each row follows in the child's output.
struct RowHead {
  uint64_t table = 0;  ///< in ImportTables::tables
  uint64_t number = 0;
  Spelling spelling;
};

std::string path_of(const Table& table) { return fmt::format("/{}/{}", name_of(table.group), table.name); }

bool has_named_values(const Field& field) {
  return !field.value_names.empty() || field.scalar == Scalar::boolean;
}

class Hdf5Reader {
 public:
  using Take = RowSource::Take;

  Hdf5Reader(const ImportTables& tables, const std::filesystem::path& path)
      : tables_(tables), file_name_(path) {
    explaining([&] {
      const hdf5::Group root = hdf5::Group::open_file(path);
      const std::vector<std::string> present = root.names();
      if (std::ranges::count(present, "agents") == 0) {
        fail(std::ranges::count(present, "parts") == 0
                 ? "it has no group 'agents'"
                 : "a split export cannot be imported; go on from an archive");
      }
      for (const Table::Group group : reading_order) {
        if (std::ranges::count(present, name_of(group)) != 0) open(group, root.open_group(name_of(group)));
      }
    });
    are_kinds_ordered_ |=
        std::ranges::count_if(inputs_, [](const Input& one) { return one.numbered && one.rows != 0; }) < 2;
  }

  bool read(const Take& take) {
    while (!inputs_.empty() && inputs_.front().next == inputs_.front().rows) inputs_.pop_front();
    if (inputs_.empty()) return false;
    Input& input = inputs_.front();
    explaining([&] {
      input.table->group == Table::Group::grids ? read_plane(input, take) : read_rows(input, take);
    });
    return true;
  }

  /// Of all rows, with their heads.
  double bytes() const {
    double bytes = 0;
    for (const Input& input : inputs_) {
      auto rows = static_cast<double>(input.rows);
      if (input.table->group == Table::Group::grids) {
        const auto& voxels = tables_.model->world.grids[input.table->index].voxels;
        rows *= static_cast<double>(voxels[0]) * voxels[1];
      }
      bytes += rows * static_cast<double>(sizeof(RowHead) + input.table->row_bytes);
    }
    return bytes;
  }

 private:
  struct Source {
    Target target;
    hdf5::Dataset dataset;
    bool plain_ids = false;  ///< one number or text for each id
  };
  struct Input {
    const Table* table;
    std::vector<Source> sources;
    uint64_t rows = 0, next = 0;  ///< of a grid: planes
    bool numbered = false;        ///< there are no ids, so agents get 1, 2, 3 and so on
    bool has_index = false;       ///< a dataset holds the row numbers of pandas or R
  };

  [[noreturn]] void fail(const std::string& what) const {
    throw BadInput(fmt::format("{}, {}: {}", file_name_, place_, what));
  }

  void explaining(const std::function<void()>& work) const {
    try {
      work();
    } catch (const hdf5::Elsewhere& error) {
      fail(fmt::format("{}, and an import reads no other file; copy the data into this one", error.what()));
    } catch (const hdf5::Error& error) {
      fail(fmt::format("it cannot be read, or has a value that does not fit ({})", error.what()));
    }
  }

  /// HDF5 lists groups by name. An attribute `place` on each gives the order in which agents are numbered.
  void sort_kinds(std::vector<std::string>& names, const hdf5::Group& parent) {
    std::map<std::string, uint64_t> places;
    for (const std::string& name : names) {
      place_ = "/agents/" + name;
      are_kinds_ordered_ &= parse_scalar(parent.open_group(name).attribute("place"), Scalar::u64,
                                         reinterpret_cast<std::byte*>(&places[name]));
    }
    if (are_kinds_ordered_)
      std::ranges::sort(names, {}, [&](const std::string& name) { return std::pair(places[name], name); });
  }

  void open(Table::Group group, const hdf5::Group& parent) {
    std::vector<std::string> names = parent.names();
    if (group == Table::Group::agents) sort_kinds(names, parent);
    for (const std::string& name : names) {
      place_ = fmt::format("/{}/{}", name_of(group), name);
      std::vector<std::string> known;
      const size_t before = inputs_.size();
      for (const Table& table : tables_.tables) {
        if (table.group == group) known.push_back(table.name);
        if (table.group != group ||
            (hdf5::escaped(table.name) != name && hdf5::escaped(tables_.declared_name(table)) != name))
          continue;
        inputs_.push_back(group == Table::Group::grids ? open_grid(table, parent)
                                                       : open_table(table, parent.open_group(name)));
      }
      if (inputs_.size() == before) fail(fmt::format("the model has only: {}", fmt::join(known, ", ")));
    }
  }

  Input open_grid(const Table& table, const hdf5::Group& parent) const {
    const auto& voxels = tables_.model->world.grids[table.index].voxels;
    const hdf5::Shape shape(voxels.rbegin(), voxels.rend());
    Input input{.table = &table, .rows = shape[0]};
    hdf5::Dataset dataset = parent.open_dataset(hdf5::escaped(table.name), Scalar::f64);
    input.sources.push_back({Target{*table.find("value")}, std::move(dataset)});
    const hdf5::Shape given = input.sources[0].dataset.shape();
    if (given != shape) {
      fail(fmt::format(
          "it has ({}) voxels along x, y and z, and needs ({}). A file has its axes in the order z, y, x",
          fmt::join(given.rbegin(), given.rend(), ", "), fmt::join(voxels, ", ")));
    }
    return input;
  }

  /// A dataset is a whole field, or one of the columns that a CSV file could have.
  Input open_table(const Table& table, const hdf5::Group& group) {
    const Columns columns(tables_.model->world, table);
    Input input{&table};
    std::vector<Target> given;
    // The Python package marks the levels of an index. They need not be fields, and a column comes first.
    const auto is_label = [&](const std::string& name) {
      return !group.attribute("is_label " + name).empty();
    };
    std::vector<std::string> names = group.names();
    std::stable_partition(names.begin(), names.end(), std::not_fn(is_label));
    for (const std::string& name : names) {
      const bool is_export_field = name == export_column &&
                                   table.find(std::string(export_field)) != nullptr &&
                                   std::ranges::count(names, export_field) == 0;
      if (name == export_column && !is_export_field) continue;
      place_ = fmt::format("{}/{}", path_of(table), name);
      std::optional<Target> target = columns.whole_field(is_export_field ? std::string(export_field) : name);
      if (!target) target = columns.column(name);
      const auto overlaps = [&](const Target& other) {
        return other.field.offset < target->field.offset + target->field.bytes &&
               target->field.offset < other.field.offset + other.field.bytes;
      };
      if (is_label(name) && (!target || std::ranges::any_of(given, overlaps))) continue;
      if (!target && may_be_index_column(name)) {
        input.has_index = true;
        continue;
      }
      if (!target) {
        std::set<std::string> known;
        for (const Target& column : columns.all()) known.insert(column.field.name);
        fail(fmt::format("the model has no such field or column as '{}'; it has {}", printable(name),
                         fmt::join(known, ", ")));
      }
      given.push_back(*target);
      check_shape(
          input, input.sources.emplace_back(Source{*target, group.open_dataset(name, target->field.scalar)}));
    }
    place_ = path_of(table);
    const auto gives_position = [](const Target& target) {
      return target.field.offset - offsetof(AgentHead, position) < sizeof(Vec3);
    };
    const bool is_of_agents = table.group == Table::Group::agents;
    if (is_of_agents && std::ranges::none_of(given, gives_position))
      fail("'position' is missing, and so are x, y and z");
    try {
      columns.check(given);
    } catch (const BadInput& error) {
      fail(error.what());
    }
    input.numbered = is_of_agents && std::ranges::none_of(given, &Target::is_own_id);
    return input;
  }

  void check_shape(Input& input, Source& source) const {
    const Field& field = source.target.field;
    const hdf5::Shape shape = source.dataset.shape();
    if (shape.empty()) fail("it must have a row for each agent");
    if (input.sources.size() == 1) input.rows = shape[0];
    if (shape[0] != input.rows) {
      fail(fmt::format("it has {} rows, and '{}' has {}", shape[0], input.sources[0].target.field.name,
                       input.rows));
    }
    const uint64_t width =
        std::accumulate(shape.begin() + 1, shape.end(), uint64_t{1}, [](uint64_t a, uint64_t b) {
          return std::min<uint64_t>(a, 1 << 30) * std::min<uint64_t>(b, 1 << 30);
        });
    source.plain_ids = field.scalar == Scalar::id && width == field.count;
    if (width != hdf5::width_of(field) && !source.plain_ids)
      fail(fmt::format("it has {} numbers in a row, and needs {}", width, hdf5::width_of(field)));
    const uint64_t innermost = field.vector ? 3 : field.scalar == Scalar::id && !source.plain_ids ? 2 : 1;
    if (const auto side =
            std::find_if(shape.rbegin(), shape.rend() - 1, [](uint64_t one) { return one != 1; });
        width != 1 && *side % innermost != 0)
      fail(fmt::format("its shape is ({}), but the {} numbers of each item must be its last axis",
                       fmt::join(shape, ", "), innermost));
    if (source.dataset.text_bytes() > most_text_bytes) fail("its texts are too long to be numbers or ids");
    if (field.scalar == Scalar::id && !source.plain_ids &&
        (source.dataset.holds_floats() || source.dataset.text_bytes() != 0))
      fail("the halves of an id must be 64-bit whole numbers, with none left out");
  }

  /// Some rows of one table, as they are filled.
  struct Batch {
    const Table& table;
    uint64_t first = 0;
    Bytes rows;
    std::vector<Spelling> spellings;  ///< one for each row
  };

  /// False if a number needs a closer look.
  static bool copy_numbers(Source& source, Batch& batch) {
    const Field& field = source.target.field;
    const size_t count = batch.spellings.size();
    if (source.dataset.holds_floats() && field.scalar != Scalar::f32 && field.scalar != Scalar::f64)
      return false;
    Bytes values(count * field.bytes);
    try {
      source.dataset.read(batch.first, count, values.data());
    } catch (const hdf5::Error&) {
      if (field.scalar == Scalar::id && !source.plain_ids) throw;
      return false;
    }
    if (field.scalar == Scalar::boolean && *std::ranges::max_element(values) > std::byte{1}) return false;
    for (size_t index = 0; index < count; ++index) {
      std::byte* const to = &batch.rows[index * batch.table.row_bytes + field.offset];
      if (!field.value_names.empty()) batch.spellings[index].numbered_enums |= enum_bit(field.offset);
      if (!source.plain_ids) std::copy_n(&values[index * field.bytes], field.bytes, to);
      for (size_t item = 0; source.plain_ids && item < field.count; ++item) {
        const Id id{0, load<uint64_t>(&values[(index * field.count + item) * sizeof(uint64_t)])};
        store(to + item * sizeof(Id), id);
        source.target.note_numbered(id, batch.spellings[index]);
      }
    }
    return true;
  }

  /// Reads each value as a CSV file's cell with `text_of(index)`.
  void read_cells(const Target& target, Batch& batch,
                  const std::function<std::string_view(size_t)>& text_of) {
    const size_t width = target.field.count;
    for (size_t row = 0; row < batch.spellings.size(); ++row) {
      try {
        for (size_t item = 0; item < width; ++item) {
          target.read(text_of(row * width + item), item, &batch.rows[row * batch.table.row_bytes],
                      batch.spellings[row]);
        }
      } catch (const BadInput& error) {
        place_ = fmt::format("{}, row {}", path_of(batch.table), batch.first + row);
        fail(error.what());
      }
    }
  }

  void read_source(Source& source, Batch& batch) {
    place_ = fmt::format("{}/{}", path_of(batch.table), source.target.field.name);
    const size_t rows = batch.spellings.size(), values = rows * source.target.field.count;
    if (const size_t bytes = source.dataset.text_bytes(); bytes != 0) {
      std::string texts(values * bytes, '\0');
      source.dataset.read_text(batch.first, rows, texts.data());
      read_cells(source.target, batch, [&](size_t index) {
        const std::string_view text = std::string_view(texts).substr(index * bytes, bytes);
        return text.substr(0, text.find_last_not_of(std::string_view("\0 ", 2)) + 1);
      });
    } else if (const auto names = source.dataset.enum_names();
               !names.empty() && has_named_values(source.target.field)) {
      std::vector<int64_t> codes(values);
      source.dataset.read_as(Scalar::i64, batch.first, rows, codes.data());
      read_cells(source.target, batch, [&](size_t index) -> std::string_view {
        if (const auto name = names.find(codes[index]); name != names.end()) return name->second;
        throw BadInput(fmt::format("column '{}' has {}, for which its enum type has no name",
                                   source.target.field.name, codes[index]));
      });
    } else if (!copy_numbers(source, batch)) {
      std::vector<double> numbers(values);
      source.dataset.read_as(Scalar::f64, batch.first, rows, numbers.data());
      std::string text;
      // With its point, a number that may have been rounded is refused as a whole number.
      const char* const form = source.dataset.holds_floats() ? "{:#}" : "{}";
      const Field& field = source.target.field;
      const bool is_whole = field.scalar != Scalar::f32 && field.scalar != Scalar::f64;
      const double least_rounded = std::ldexp(1.0, source.dataset.exact_bits());
      read_cells(source.target, batch, [&](size_t index) -> std::string_view {
        if (is_whole && least_rounded < 0x1p53 && std::abs(numbers[index]) >= least_rounded) {
          throw BadInput(
              fmt::format("column '{}' has {}, which has lost digits in so short a floating-point type; give "
                          "whole numbers",
                          field.name, numbers[index]));
        }
        return text = fmt::format(fmt::runtime(form), numbers[index]);
      });
    }
  }

  void read_rows(Input& input, const Take& take) {
    const Table& table = *input.table;
    const uint64_t count = std::min(input.rows - input.next, row_batch_bytes / table.row_bytes + 1);
    const Spelling spelling{.has_numbered_id = input.numbered,
                            .has_row_number = input.numbered && input.has_index};
    Batch batch{table, input.next, {}, std::vector(count, spelling)};
    Bytes row = tables_.default_row(table);
    for (uint64_t index = 0; index < count; ++index) {
      if (input.numbered) store(row.data(), Id{0, ++numbered_agents_});
      batch.rows.append(row);
    }
    for (Source& source : input.sources) read_source(source, batch);
    if (!are_kinds_ordered_ && std::ranges::any_of(batch.spellings, &Spelling::has_numbered_link)) {
      place_ = path_of(table);
      fail(
          "its links are numbers, but several kinds have no ids, and HDF5 gives them no order; add a dataset "
          "'id' to each");
    }
    for (uint64_t index = 0; index < count; ++index) {
      const ByteView bytes(&batch.rows[index * table.row_bytes], table.row_bytes);
      take({&table, bytes, input.next++, batch.spellings[index]});
    }
  }

  void read_plane(Input& input, const Take& take) {
    place_ = path_of(*input.table);
    const auto& voxels = tables_.model->world.grids[input.table->index].voxels;
    std::vector<double> plane(static_cast<size_t>(voxels[0]) * voxels[1]);
    input.sources[0].dataset.read(input.next, 1, plane.data());
    const auto z = static_cast<int32_t>(input.next++);
    auto value = plane.begin();
    for (int32_t y = 0; y < voxels[1]; ++y) {
      for (int32_t x = 0; x < voxels[0]; ++x) {
        const VoxelRow row{.voxel = {x, y, z}, .value = *value++};
        take({input.table, std::as_bytes(std::span(&row, 1)), static_cast<uint64_t>(z)});
      }
    }
  }

  const ImportTables& tables_;
  std::string file_name_;
  std::string place_ = "/";  ///< what is being read, for a message
  std::deque<Input> inputs_;
  uint64_t numbered_agents_ = 0;
  bool are_kinds_ordered_ = true;  ///< so that the user can know which number an agent without an id gets
};

/// The rows that a child process has left in a file.
class SpilledRows final : public RowSource {
 public:
  SpilledRows(const ImportTables& tables, std::string file_name, std::shared_ptr<std::FILE> rows)
      : tables_(tables), file_name_(std::move(file_name)), rows_(std::move(rows)) {
    if (std::fseek(rows_.get(), 0, SEEK_SET) != 0) fail();
  }

  bool read(const Take& take) override {
    RowHead head;
    if (std::fread(&head, sizeof head, 1, rows_.get()) != 1) {
      if (std::ferror(rows_.get()) != 0) fail();
      return false;
    }
    const Table& table = tables_.tables.at(head.table);
    if (const uint32_t gap = head.spelling.float_gap;
        gap != 0 && checked_gaps_.emplace(head.table, gap).second &&
        std::ranges::count(columns_of(table), gap, &Column::offset) == 0)
      throw BadInput(file_name_ + " is damaged: the process that read it has named no column");
    row_.resize(table.row_bytes);
    if (std::fread(row_.data(), row_.size(), 1, rows_.get()) != 1) fail();
    take({&table, row_, head.number, head.spelling});
    return true;
  }

  std::string where(const Table& table, uint64_t number) const override {
    return fmt::format("{}, {}, row {}", file_name_, path_of(table), number);
  }

 private:
  [[noreturn]] static void fail() {
    throw std::system_error(errno, std::generic_category(), "cannot read the imported rows' temporary file");
  }

  const ImportTables& tables_;
  std::string file_name_;
  std::shared_ptr<std::FILE> rows_;
  Bytes row_;
  std::set<std::pair<uint64_t, uint32_t>> checked_gaps_;
};

/// Exports of 0.2.0 and earlier have them only as the attributes of /settings.
std::map<std::string, std::string> settings_in(const std::filesystem::path& path, const Model& model) {
  const auto copy = [&](ApartOutput& out) {
    const hdf5::Group root = hdf5::Group::open_file(path);
    if (std::ranges::count(root.names(), "settings") == 0) return;
    for (const detail::Parameter& parameter : model.parameters) {
      const std::string value = root.open_group("settings").attribute(parameter.name);
      out.write(value.c_str(), std::min(value.find('\0'), value.size()) + 1);
    }
  };
  std::istringstream values(text_in(read_confined(path, copy).get()));
  std::map<std::string, std::string> settings;
  for (const detail::Parameter& parameter : model.parameters) {
    if (std::string value; std::getline(values, value, '\0') && !value.empty())
      settings[parameter.name] = value;
  }
  return settings;
}

/// Empty if the file has none.
std::string provenance_text(const hdf5::Group& root) {
  if (std::ranges::count(root.names(), "provenance") != 0) {
    hdf5::Dataset dataset = root.open_dataset("provenance", Scalar::u8);
    const hdf5::Shape shape = dataset.shape();
    if (shape.size() != 1 || shape[0] > most_provenance_bytes) throw hdf5::Error("/provenance is no text");
    std::string text(shape[0], '\0');
    dataset.read(0, shape[0], text.data());
    return text;
  }
  // Exports of earlier versions have only attributes, and no salt among them.
  if (!root.attribute("salt").empty()) return "";
  Provenance provenance{.digest = root.attribute("digest")};
  const auto take = [&](const char* name, uint64_t& number) {
    return parse_scalar(root.attribute(name), Scalar::u64, reinterpret_cast<std::byte*>(&number));
  };
  return take("seed", provenance.seed) && take("step", provenance.step) ? provenance.json() : "";
}

}  // namespace

std::optional<Provenance> hdf5_provenance(const std::filesystem::path& path, const Model& model) {
  const auto copy = [&](ApartOutput& out) {
    try {
      const std::string text = provenance_text(hdf5::Group::open_file(path));
      out.write(text.data(), text.size());
    } catch (const hdf5::Error& error) {
      throw BadInput(fmt::format("{}, /: it cannot be read ({})", path.string(), error.what()));
    }
  };
  const std::string text = text_in(read_confined(path, copy).get());
  if (text.empty()) return std::nullopt;
  Provenance provenance = Provenance::parse(text, path.string() + ", /provenance");
  if (provenance.settings.empty()) provenance.settings = settings_in(path, model);
  return provenance;
}

std::function<std::unique_ptr<RowSource>()> hdf5_rows(const ImportTables& tables,
                                                      const std::filesystem::path& path) {
  const std::shared_ptr<std::FILE> rows = read_confined(path, [&](ApartOutput& out) {
    Hdf5Reader reader(tables, path);
    out.expect_room_for(reader.bytes());
    const RowSource::Take take = [&](const RowSource::Row& row) {
      const RowHead head{static_cast<uint64_t>(row.table - tables.tables.data()), row.number, row.spelling};
      out.write(&head, sizeof head);
      out.write(row.bytes.data(), row.bytes.size());
    };
    while (reader.read(take)) ApartOutput::show_progress();
  });
  return [&tables, path, rows] { return std::make_unique<SpilledRows>(tables, path, rows); };
}

}  // namespace halo
