// Reads the files that `--set NAME=@FILE` names.
#pragma once

#include "model/dataset.hpp"
#include "output/import/csv_reader.hpp"

namespace halo {

/// An array if the name ends in .npy, and otherwise a CSV table. Throws BadInput.
///
/// Equal values give equal contents, however the file holds them. So a table loses its row numbers, and has
/// each number in its shortest spelling; an array has the narrowest type that holds all its values exactly.
DatasetContents read_dataset(const std::filesystem::path& path, const CsvDialect& dialect);

/// The same for the bytes of NumPy's file format.
NumberArray parse_npy(ByteView file);

/// An array of floats or doubles, as `parse_npy` would give it if a file held it.
NumberArray as_if_read(const NumberArray& array);

}  // namespace halo
