// Where an import's rows come from: messages first, then agents, then voxels.
#pragma once

#include <filesystem>
#include <istream>
#include <memory>

#include "output/import/columns.hpp"
#include "output/import/import_options.hpp"
#include "output/tables/provenance.hpp"

namespace halo {

inline constexpr std::array reading_order = {Table::Group::messages, Table::Group::agents,
                                             Table::Group::grids};

class RowSource {
 public:
  struct Row {
    const Table* table = nullptr;
    ByteView bytes;       ///< valid during the call
    uint64_t number = 0;  ///< for `where`
    Spelling spelling;
  };
  using Take = std::function<void(const Row&)>;

  virtual ~RowSource() = default;
  /// Reads a few more rows. False once there are none. Throws BadInput.
  virtual bool read(const Take& take) = 0;
  /// Such as "cells.csv, line 7".
  virtual std::string where(const Table& table, uint64_t number) const = 0;
};

/// All of a model's tables, in the order in which they are read.
struct ImportTables {
  explicit ImportTables(ModelPtr model);

  /// Names the messages' tables as an export did whose model had these types, in this order.
  void number_messages_as(const std::vector<std::string>& types);

  /// That of its struct, which a file may give a table of messages in place of its number.
  std::string declared_name(const Table& table) const;

  /// A row with every field at its default.
  Bytes default_row(const Table& table) const;

  ModelPtr model;
  std::vector<Table> tables;
};

struct CsvInput {
  Table::Group group = Table::Group::agents;
  std::string name;
  std::shared_ptr<std::istream> text;
  std::string export_name;  ///< unless it is empty, a row whose export_column has another is refused
  ImportOptions options;
};

/// What the first rows of a file of agents tell of its origin.
struct CsvHead {
  bool is_empty_export = false;  ///< it has the export_column, and no row
  std::string export_name;
  std::optional<IdSpelling> first_id;
};
CsvHead peek_at_csv(const CsvInput& input);

/// `tables` must outlive these. The inputs are read in the order given.
std::unique_ptr<RowSource> csv_rows(const ImportTables& tables, std::vector<CsvInput> inputs);
/// Reads the whole file now, into a temporary one. Each call of the result gives the rows from the start, and
/// ends the use of the source before. Throws BadInput.
std::function<std::unique_ptr<RowSource>()> hdf5_rows(const ImportTables& tables,
                                                      const std::filesystem::path& path);

/// Nothing if the file is no export. Throws BadInput.
std::optional<Provenance> hdf5_provenance(const std::filesystem::path& path, const Model& model);

}  // namespace halo
