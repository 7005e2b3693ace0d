#include "keeper/known_cluster.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/stat.h>
#include <toml++/toml.h>
#include <unistd.h>

#include <charconv>
#include <random>
#include <tuple>

#include "base/error.hpp"
#include "keeper/cluster_file.hpp"
#include "platform/real/files.hpp"
#include "platform/real/keys.hpp"

namespace halo {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view file_name = "known.toml";

std::string to_toml(const std::string& identity, const KnownCluster& known) {
  return fmt::format(
      "# Nodes and clients keep this up to date. Copy it along with the keys.\n"
      "identity = {:?}\nfounded = \"{:016x}\"\nwitnesses = [{:?}]\n",
      identity, known.founded, fmt::join(known.witnesses, ", "));
}

/// The file gets the key's owner and mode, so that whoever can use the cluster can read it.
void write(const fs::path& keys, const std::string& text) {
  struct stat key {};
  if (stat(keys_in(keys).private_key.c_str(), &key) != 0)
    throw std::system_error(errno, std::generic_category());
  const fs::path own = keys / fmt::format(".{}-{:08x}", file_name, std::random_device()());
  replace_file(own, view_of(text), S_IRUSR | S_IWUSR);
  std::ignore = chown(own.c_str(), key.st_uid, key.st_gid);
  chmod(own.c_str(), key.st_mode & ACCESSPERMS);
  fs::rename(own, keys / file_name);
  sync_path(keys);
}

}  // namespace

void KnownCluster::update(const KnownCluster& news) {
  if (founded != 0 && founded != news.founded) return;
  founded = news.founded;
  if (!news.witnesses.empty()) witnesses = news.witnesses;
}

KnownCluster read_known_cluster(const fs::path& keys, const std::string& identity) {
  try {
    const toml::table table = toml::parse_file((keys / file_name).string());
    if (table["identity"].value<std::string>() != identity) return {};
    KnownCluster known;
    const std::string founded = table["founded"].value_or("");
    std::from_chars(founded.data(), founded.data() + founded.size(), known.founded, 16);
    if (const toml::array* witnesses = table["witnesses"].as_array()) {
      for (const toml::node& witness : *witnesses)
        host_of(known.witnesses.emplace_back(witness.value_or("")));
    }
    return known;
  } catch (const toml::parse_error&) {
    return {};
  } catch (const BadInput&) {
    return {};
  }
}

std::string update_known_cluster(const fs::path& keys, const std::string& identity,
                                 const KnownCluster& news) {
  const KnownCluster before = read_known_cluster(keys, identity);
  KnownCluster after = before;
  after.update(news);
  try {
    if (after != before) write(keys, to_toml(identity, after));
    return "";
  } catch (const std::system_error& error) {
    return fmt::format("cannot write {}: {}", (keys / file_name).string(), error.code().message());
  }
}

}  // namespace halo
