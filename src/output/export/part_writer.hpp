// Writes one part of a split export, in a process of its own.
//
// The HDF5 library serves one thread at a time, and a process in which it has failed to close a file, as on a
// full disk, crashes later. So the converter starts this program again, and sends it the chunks through a
// socket.
#pragma once

#include "output/tables/selection.hpp"

namespace halo {

enum class PartFormat : uint8_t { hdf5, vtkhdf };

/// Writes the rows of agents and messages to one file.
class RowWriter {
 public:
  virtual ~RowWriter() = default;
  /// As for `scan`.
  virtual std::function<void()> convert(const Rows& rows) = 0;
  virtual void close() = 0;
};
std::unique_ptr<RowWriter> hdf5_part_writer(const std::filesystem::path& file, const World& world,
                                            std::vector<Table> tables);
std::unique_ptr<RowWriter> vtkhdf_part_writer(const std::filesystem::path& file, std::vector<Table> tables,
                                              double time);

/// For CheckpointSettings::make_converter.
std::shared_ptr<ChunkConverter> make_part_converter(ModelPtr model, std::string conversion);
Conversion conversion_for(const World& world, Selection selection, PartFormat format, double time);

/// A program that uses that converter must call `be_part_writer` if this is its first argument.
inline constexpr std::string_view part_writer_option = "--write-part";
[[noreturn]] void be_part_writer();

}  // namespace halo
