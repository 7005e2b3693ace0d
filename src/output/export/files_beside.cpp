#include "output/export/files_beside.hpp"

#include <boost/algorithm/string/replace.hpp>

#include "output/export/vtk_series.hpp"
#include "output/import/apart.hpp"
#include "output/import/csv_files.hpp"
#include "output/tables/file_checksum.hpp"
#include "output/tables/hdf5.hpp"

namespace halo {
namespace {

namespace fs = std::filesystem;

struct FileBeside {
  fs::path path;
  FileFamily family;
  std::function<bool()> is_exported;  ///< may throw BadInput if it is not
};

bool is_exported_table(const fs::path& agents, Table::Group group) {
  const fs::path table = beside(agents, name_of(group)), list = provenance_beside(agents);
  // Releases before 0.2.0 listed no files. The first ones wrote no provenance, and are known by their ids.
  if (fs::exists(list)) {
    const Provenance provenance = read_provenance(list);
    if (!provenance.files.empty()) return provenance.checksum_of(group) == checksum_of_file(table);
  } else if (peek_at_csv({Table::Group::agents, agents, open_text(agents)}).first_id != IdSpelling::bare) {
    return false;
  }
  const std::string_view header = group == Table::Group::grids ? "kind,voxel.0," : "kind,to,from,";
  std::string start(header.size(), '\0');
  return open_input(table)->read(start.data(), std::ssize(start)) && start == header;
}

bool has_sound_seal(const fs::path& path) {
  std::string seal = FileChecksum().hex();
  const uint64_t sealed_bytes = fs::file_size(path) - seal.size();
  return open_input(path)
             ->seekg(static_cast<std::streamoff>(sealed_bytes))
             .read(seal.data(), std::ssize(seal)) &&
         seal == checksum_of_file(path, sealed_bytes);
}

/// Whether it has exactly the groups and arrays of an export's lines, or of the grid whose name is escaped in
/// `grid`. VTK's own writer makes others. Only a file of 0.2.0 or earlier has no seal.
bool is_exported_series(const fs::path& path, std::string grid) {
  for (const char* mark : {"%2F", "%2E", "."}) boost::replace_all(grid, mark, "_");
  boost::replace_all(grid, "%252", "%2");
  const auto look = [&](ApartOutput& answer) {
    using Names = std::vector<std::string>;
    const hdf5::Group file = hdf5::Group::open_file(path), root = file.open_group("VTKHDF");
    if (file.names().size() != 1 || (!file.attribute(seal_attribute).empty() && !has_sound_seal(path)))
      return;
    const Names arrays = root.open_group("PointData").names();
    const bool is_grid = arrays == Names{grid} && root.names() == Names{"PointData", "Steps"};
    if ((is_grid || arrays == Names{"diameter", "id", "type"}) &&
        root.open_group("Steps/PointDataOffsets").names() == arrays)
      answer.write("y", 1);
  };
  return !text_in(read_confined(path, look).get()).empty();
}

/// Some of them may not exist.
std::vector<FileBeside> files_named_after(const fs::path& out) {
  const fs::path agents = end_of_links(out), list = provenance_beside(agents);
  std::vector<FileBeside> files;
  files.push_back({list, FileFamily::csv, [=] {
                     read_provenance(list);
                     return true;
                   }});
  for (const Table::Group group : {Table::Group::messages, Table::Group::grids}) {
    const fs::path table = beside(agents, name_of(group));
    files.push_back({table, FileFamily::csv, [=] { return is_exported_table(agents, group); }});
  }
  const auto add_series = [&](const fs::path& path, const std::string& grid) {
    files.push_back({path, FileFamily::vtkhdf, [=] { return is_exported_series(path, grid); }});
  };
  add_series(beside(out, "lines"), "");
  const std::string start = out.stem().string() + ".grid.", end = out.extension();
  std::error_code unlisted;
  for (const fs::path& file : fs::directory_iterator(fs::absolute(out).parent_path(), unlisted)) {
    const std::string name = file.filename();
    if (name.starts_with(start) &&
        (out.has_extension() ? file.extension() == out.extension() : file.extension() != ".vtkhdf"))
      add_series(out.parent_path() / name,
                 name.substr(start.size(), name.size() - start.size() - end.size()));
  }
  return files;
}

bool is_of_an_export(const FileBeside& file) {
  try {
    return fs::is_regular_file(file.path) && file.is_exported();
  } catch (const BadInput&) {
    return false;
  }
}

}  // namespace

std::vector<fs::path> check_files_beside(const fs::path& out, FileFamily family,
                                         const std::set<fs::path>& written) {
  std::vector<fs::path> superseded;
  for (const FileBeside& file : files_named_after(out)) {
    if (std::error_code absent; !fs::exists(file.path, absent)) continue;
    if (!written.contains(file.path)) {
      if (file.family != family && !is_of_an_export(file)) continue;
      // If `out` has been renamed, it may still need them.
      if (file.family == family || !fs::is_regular_file(out)) refuse_leftover(file.path);
      superseded.insert(superseded.begin(), file.path);  // The provenance goes last.
    } else if (fs::is_regular_file(end_of_links(file.path)) && !fs::is_empty(file.path) &&
               !is_of_an_export(file)) {
      refuse_to_replace(file.path);
    }
  }
  return superseded;
}

void refuse_leftover(const fs::path& path) {
  throw BadInput(
      path.string() +
      " is not of this export, and would be taken for a part of it; remove it, or choose another --out");
}

void refuse_to_replace(const fs::path& path) {
  throw BadInput(path.string() +
                 " would be replaced, and is not as an export wrote it; remove it, or choose another --out");
}

}  // namespace halo
