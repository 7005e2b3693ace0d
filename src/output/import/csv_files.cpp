#include "output/import/csv_files.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <fstream>

#include "output/output_file.hpp"
#include "output/tables/file_checksum.hpp"

namespace halo {
namespace {

namespace fs = std::filesystem;
using Group = Table::Group;
using File = CsvFiles::File;

bool is_there(const fs::path& path) {
  std::error_code absent;
  return fs::exists(path, absent);
}

/// `path`, and the file that it leads to if it is a link.
std::vector<fs::path> names_of(const fs::path& path) {
  if (!fs::is_symlink(path)) return {path};
  return {path, fs::canonical(path)};
}

/// `path` itself first. A table's text may be called .csv, .tsv or .txt, in any case, and then .gz.
std::vector<fs::path> with_any_suffix(const fs::path& path) {
  const std::string own = boost::to_lower_copy(path.extension().string());
  if (own == ".gz") {
    std::vector<fs::path> spellings = with_any_suffix(fs::path(path).replace_extension());
    spellings.insert(spellings.begin(), path);
    return spellings;
  }
  if (own != ".csv" && own != ".tsv" && own != ".txt") return {path};
  const auto with = [&](const std::string& suffix) { return fs::path(path).replace_extension(suffix); };
  return {path, with(own), with(boost::to_upper_copy(own)), with(".csv"), with(".CSV")};
}

/// The file that is `named_after` the agents' file, or after the one that it leads to.
std::optional<File> find_beside(const fs::path& agents,
                                const std::function<fs::path(const fs::path&)>& named_after) {
  std::optional<File> found;
  for (const fs::path& name : names_of(agents)) {
    std::vector<fs::path> spellings;
    for (const fs::path& spelt : with_any_suffix(name))
      spellings.insert(spellings.end(), {named_after(spelt), named_after(spelt) += ".gz"});
    const auto spelling = std::ranges::find_if(spellings, is_there);
    if (spelling == spellings.end()) continue;
    const File file{*spelling, checksum_of_file(*spelling)};
    if (found && found->checksum != file.checksum) {
      throw BadInput(fmt::format("{} and {} differ; remove the one that does not belong to {}",
                                 found->path.string(), file.path.string(), agents.string()));
    }
    found = file;
  }
  return found;
}

class Finder {
 public:
  Finder(const World& world, CsvFiles& files)
      : world_(world),
        files_(files),
        agents_(files.tables.at(Group::agents)),
        head_(peek_at_csv({Group::agents, agents_.path, open_text(agents_.path), "", files.options})) {}

  void find_all() {
    const std::optional<File> own = find_beside(agents_.path, provenance_beside);
    for (const Group group : {Group::messages, Group::grids}) {
      if (tables_of(world_, group).empty()) continue;
      const std::optional<File> file =
          find_beside(agents_.path, [group](const fs::path& name) { return beside(name, name_of(group)); });
      if (file) files_.tables.emplace(group, *file);
      // Every export has a provenance, so a file that is named after agents without one is the user's own.
      if (!file || own) groups_.push_back(group);
    }
    find_provenance(own);
    if (files_.provenance && !files_.provenance->files.empty()) {
      for (const Group group : groups_) take_listed(group);
    } else {
      check_export_without_list();
    }
    check_voxels();
    files_.export_name = head_.export_name;
    const std::string exported = files_.provenance ? files_.provenance->checksum_of(Group::agents) : "";
    files_.are_agents_edited = !exported.empty() && exported != agents_.checksum;
  }

 private:
  template <class... Values>
  void doubt(fmt::format_string<Values...> reason, Values&&... values) {
    if (files_.doubt.empty()) files_.doubt = fmt::format(reason, std::forward<Values>(values)...);
  }

  void take_provenance(const std::optional<File>& file) {
    files_.provenance_file = file;
    files_.provenance = file ? std::optional(read_provenance(file->path)) : std::nullopt;
  }

  void find_provenance(const std::optional<File>& own) {
    take_provenance(own);
    if (own && (head_.export_name.empty() || files_.provenance->export_name == head_.export_name)) return;
    if (head_.export_name.empty() && !head_.is_empty_export) return;
    take_provenance(std::nullopt);
    if (!head_.export_name.empty()) find_export();
    if (files_.provenance) return;
    if (own) {
      doubt("{} is of another export than {}. Copy all the files of one export", own->path.string(),
            agents_.path.string());
    } else if (!world_.grids.empty() || !world_.messages.empty()) {
      doubt(
          "{} is a part of an export whose provenance, NAME.provenance.json, is not in its folder. Copy all "
          "the export's files there, or drop the column 'export' to make these agents a file of your own",
          agents_.path.string());
    }
  }

  /// For agents that were saved under another name than their export's.
  void find_export() {
    const std::map<fs::path, Provenance> found = exports_beside(agents_.path, head_.export_name);
    if (found.empty()) return;
    const auto same = std::ranges::find_if(
        found, [&](const auto& one) { return one.second.checksum_of(Group::agents) == agents_.checksum; });
    const auto& [path, chosen] = same == found.end() ? *found.begin() : *same;
    take_provenance(File{path, checksum_of_file(path)});
    if (same != found.end()) return;
    for (const auto& [other_path, other] : found) {
      for (const Group group : groups_) {
        if (chosen.checksum_of(group) == other.checksum_of(group)) continue;
        doubt(
            "the agents of {} may belong to {} or to {}, whose {} differ. Move them to a folder with only "
            "their own export, or put theirs in {}",
            agents_.path.string(), path.string(), other_path.string(), name_of(group),
            beside(agents_.path, name_of(group)).string());
        files_.provenance->files.erase(group);
      }
    }
  }

  void take_listed(Group group) {
    const fs::path& list = files_.provenance_file->path;
    const auto listed = files_.provenance->files.find(group);
    auto file = files_.tables.find(group);
    if (listed == files_.provenance->files.end()) {
      const bool is_left_out = group == Group::messages && !files_.provenance->messages.empty();
      if (file != files_.tables.end() && (is_left_out || !head_.export_name.empty()))
        doubt("{} is not among the files that {} lists. Remove it", file->second.path.string(),
              list.string());
      return;
    }
    const fs::path path = list.parent_path() / listed->second.name;
    if (file == files_.tables.end() && is_there(path))
      file = files_.tables.emplace(group, File{path, checksum_of_file(path)}).first;
    if (file == files_.tables.end()) {
      doubt("{} is missing, which {} lists as the {} of this export. Copy it there", path.string(),
            list.string(), name_of(group));
    } else if (file->second.checksum != listed->second.checksum) {
      doubt("{} is not the file that {} lists: it is of another export, cut short or edited. Copy it again",
            file->second.path.string(), list.string());
    }
  }

  /// CSV has only the indices of voxels, which are other places in another grid.
  void check_voxels() {
    if (!files_.provenance || !files_.tables.contains(Group::grids)) return;
    const File& file = files_.tables.at(Group::grids);
    if (file.checksum != files_.provenance->checksum_of(Group::grids)) return;  // It is the user's own.
    for (const GridSettings& grid : world_.grids) {
      const auto exported = files_.provenance->voxels.find(grid.name);
      if (exported == files_.provenance->voxels.end() || std::ranges::equal(exported->second, grid.voxels))
        continue;
      throw BadInput(fmt::format("{}: '{}' has ({}) voxels along x, y and z, and needs ({})",
                                 file.path.string(), grid.name, fmt::join(exported->second, ", "),
                                 fmt::join(grid.voxels, ", ")));
    }
  }

  /// Earlier releases listed no files. They wrote ids as bare digits, always the grids, and the messages
  /// unless kinds or a sample were chosen.
  void check_export_without_list() {
    if (files_.provenance && head_.first_id == IdSpelling::number) {
      doubt("{} has plain numbers for ids, but the export that {} is of had 32 hexadecimal digits. {}",
            agents_.path.string(), files_.provenance_file->path.string(), advice_on_bare_ids);
    }
    if (head_.first_id != IdSpelling::bare) return;
    const bool is_alone = files_.tables.size() == 1 && !files_.provenance;
    const bool lacks_grids = !world_.grids.empty() && !files_.tables.contains(Group::grids);
    files_.has_unlisted_grids = files_.tables.contains(Group::grids);
    if (!lacks_grids && (!is_alone || world_.messages.empty())) return;
    const char* const lacking = name_of(lacks_grids ? Group::grids : Group::messages);
    doubt("{} has the ids of an export, and this model has {}, but there is no {}. Copy that file there",
          agents_.path.string(), lacking, beside(agents_.path, lacking).string());
  }

  const World& world_;
  CsvFiles& files_;
  File agents_;
  CsvHead head_;
  std::vector<Group>
      groups_;  ///< those of the model, besides agents, for which the user has no file of their own
};

}  // namespace

std::map<fs::path, Provenance> exports_beside(const fs::path& agents, const std::string& export_name) {
  std::map<fs::path, Provenance> found;
  for (const fs::path& name : names_of(agents)) {
    std::error_code unlisted;
    for (const fs::path& entry : fs::directory_iterator(fs::absolute(name).parent_path(), unlisted)) {
      if (!entry.native().ends_with(".provenance.json") && entry.extension() != ".provenance") continue;
      try {
        Provenance provenance = read_provenance(entry);
        if (export_name.empty() || provenance.export_name == export_name)
          found.emplace(name.parent_path() / entry.filename(), std::move(provenance));
      } catch (const BadInput&) {
        continue;  // Another program's file, or another user's.
      }
    }
  }
  return found;
}

CsvFiles::CsvFiles(const World& world, const fs::path& agents, ImportOptions given)
    : options(std::move(given)), tables{{Group::agents, {agents, checksum_of_file(agents)}}} {
  Finder(world, *this).find_all();
}

std::vector<CsvInput> CsvFiles::open() const {
  std::vector<CsvInput> inputs;
  for (const Group group : reading_order) {
    if (!tables.contains(group)) continue;
    const File& file = tables.at(group);
    CsvInput& input = inputs.emplace_back(CsvInput{group, file.path, open_text(file.path), export_name});
    input.options.dialect = {options.dialect.separator, options.dialect.decimal_comma,
                             options.dialect.skipped_lines};
    if (group == Group::agents) input.options = options;
    // An export does not quote a name for a semicolon in it.
    if (provenance && provenance->checksum_of(group) == file.checksum)
      input.options.dialect = {.separator = ','};
  }
  return inputs;
}

std::shared_ptr<std::istream> open_input(const fs::path& path) {
  std::error_code error;
  auto file = std::make_shared<std::ifstream>();
  if (fs::is_regular_file(path, error)) file->open(path, std::ios::binary);
  if (!file->is_open()) throw BadInput(fmt::format("cannot read the file {}", path.string()));
  return file;
}

Provenance read_provenance(const fs::path& path) {
  return Provenance::parse(std::string(std::istreambuf_iterator<char>(*open_input(path)), {}), path);
}

std::string checksum_of_file(const fs::path& path, uint64_t most_bytes) {
  const std::shared_ptr<std::istream> file = open_input(path);
  std::string block(size_t{1} << 20, '\0');
  FileChecksum sum;
  while (file->read(block.data(), std::ssize(block)).gcount() != 0) {
    const auto count = std::min<uint64_t>(file->gcount(), most_bytes);
    sum.add(std::string_view(block).substr(0, count));
    most_bytes -= count;
  }
  return sum.hex();
}

}  // namespace halo
