#include "cli/local/missing_entries.hpp"

#include "base/presence.hpp"
#include "cluster/entry.hpp"
#include "keeper/protocol/record.hpp"
#include "model/files.hpp"
#include "platform/real/files.hpp"

namespace halo::cli {
namespace {

namespace fs = std::filesystem;

/// What is wrong with a file that cannot be used is for the keeper to say.
std::vector<Entry> entries_from_witness(const fs::path& data_folder) {
  try {
    const keeping::Record kept = keeping::decode_saved(read_file(data_folder / keeping::saved_path)).record();
    return entries_never_written(decode_record(kept.anchor().value()), kept.lineage());
  } catch (const std::runtime_error&) {
    return {};
  }
}

bool has(const fs::path& file, const Entry& entry) {
  try {
    const Entry found = decode_entry(read_file(file));
    return is_of_cluster(found, entry.lineage()) && covers(found.head(), entry.head());
  } catch (const std::runtime_error&) {
    return false;
  }
}

}  // namespace

void write_missing_entries(const fs::path& data_folder) {
  for (const Entry& entry : entries_from_witness(data_folder)) {
    // No file is overwritten. The node keeps the later of two, or offers both.
    fs::path file = data_folder / entry_path(entry.head().run());
    while (is_there(file) && !has(file, entry)) file += beside_suffix;
    if (is_there(file)) continue;
    if (fs::create_directory(file.parent_path())) sync_path(data_folder / ".");
    replace_file(file, encode_entry(entry), only_owner);
  }
}

}  // namespace halo::cli
