#include "keeper/cluster_file.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <toml++/toml.h>

#include <algorithm>
#include <charconv>
#include <random>
#include <set>

#include "base/error.hpp"
#include "base/presence.hpp"
#include "base/utf8.hpp"
#include "keeper/toml_text.hpp"
#include "platform/real/files.hpp"
#include "platform/real/keys.hpp"

namespace halo {
namespace {

namespace fs = std::filesystem;

constexpr size_t max_keepers = 5;
constexpr int64_t max_port = 65535;

void validate(const ClusterFile& file) {
  if (file.identity.empty()) throw BadInput("`identity` is missing");
  if (file.keepers.empty() || file.keepers.size() > max_keepers) {
    throw BadInput("a cluster needs one to five keepers; three is usual");
  }
  if (file.etcd_members % 2 == 0 || file.etcd_members > max_keepers) {
    throw BadInput("the number of etcd members must be 1, 3 or 5");
  }
  std::set<Address> seen;
  for (const auto& keeper : file.keepers) {
    host_of(keeper.address);
    if (!seen.insert(keeper.address).second) throw BadInput(keeper.address + " is named twice");
  }
  std::ranges::for_each(file.other_nodes, host_of);
}

uint16_t port_after(uint16_t first, int64_t offset) {
  if (first == 0) return 0;
  if (first + offset > max_port) throw BadInput("etcd's ports would pass 65535: choose lower ones");
  return static_cast<uint16_t>(first + offset);
}

std::string to_toml(const ClusterFile& file) {
  std::string text = fmt::format(
      "# Give this file and its keys to every node and client. Whoever has the keys can run code on the "
      "nodes.\n"
      "identity = {:?}\nkeys = {:?}\netcd_members = {}\nencrypt_bulk = {}\n\n"
      "# The cluster calls on these nodes, in case they first start when all the keepers have been "
      "replaced.\n"
      "other_nodes = [{:?}]\n\n"
      "# The nodes that found the cluster. Others find it through them, and need not be listed.\n"
      "# A port of 0 means any free one.",
      file.identity, keys_folder, file.etcd_members, file.encrypt_bulk, fmt::join(file.other_nodes, ", "));
  for (const auto& keeper : file.keepers) {
    text += fmt::format("\n[[keeper]]\naddress = {:?}\netcd_client_port = {}\netcd_peer_port = {}\n",
                        keeper.address, keeper.etcd.client, keeper.etcd.peer);
  }
  return text;
}

void allow_only(const toml::table& table, const std::set<std::string_view>& keys) {
  for (const auto& [key, value] : table) {
    if (!keys.contains(key.str())) throw BadInput(fmt::format("`{}` is not a setting", key.str()));
  }
}

template <class T>
T setting(const toml::table& table, std::string_view key, T otherwise) {
  if (!table.contains(key)) return otherwise;
  if (const std::optional<T> value = table[key].value<T>()) return *value;
  throw BadInput(fmt::format("`{}` has the wrong type, or is out of range", key));
}

ClusterFile from_toml(const toml::table& table) {
  allow_only(table, {"identity", "keys", "etcd_members", "encrypt_bulk", "other_nodes", "keeper"});
  ClusterFile file;
  file.identity = setting<std::string>(table, "identity", "");
  file.keys = setting(table, "keys", std::string(keys_folder));
  file.etcd_members = setting<uint8_t>(table, "etcd_members", 3);
  file.encrypt_bulk = setting(table, "encrypt_bulk", true);
  if (table.contains("other_nodes")) {
    const toml::array* others = table["other_nodes"].as_array();
    if (others == nullptr) throw BadInput("`other_nodes` must be a list of addresses");
    for (const toml::node& other : *others) file.other_nodes.emplace_back(other.value_or(""));
  }
  const toml::array* keepers = table["keeper"].as_array();
  if (keepers == nullptr || !keepers->is_array_of_tables()) throw BadInput("there is no [[keeper]]");
  for (const toml::node& node : *keepers) {
    const toml::table& keeper = *node.as_table();
    allow_only(keeper, {"address", "etcd_client_port", "etcd_peer_port"});
    file.keepers.push_back(
        {setting<std::string>(keeper, "address", ""),
         {setting<uint16_t>(keeper, "etcd_client_port", 0), setting<uint16_t>(keeper, "etcd_peer_port", 0)}});
  }
  validate(file);
  return file;
}

}  // namespace

std::vector<Address> ClusterFile::contacts() const {
  std::vector<Address> addresses = via;
  addresses.insert(addresses.end(), known.voters.begin(), known.voters.end());
  for (const Keeper& keeper : keepers) {
    if (std::ranges::count(addresses, keeper.address) == 0) addresses.push_back(keeper.address);
  }
  return addresses;
}

std::string host_of(const Address& address) {
  if (!is_utf8(address)) throw BadInput(fmt::format("the address '{}' is not UTF-8", to_utf8(address)));
  const size_t colon = address.rfind(':');
  const char* end = address.data() + address.size();
  uint16_t port = 0;
  if (colon == 0 || colon == Address::npos ||
      std::from_chars(address.data() + colon + 1, end, port).ptr != end || port == 0) {
    throw BadInput(fmt::format("'{}' is not an address: write HOST:PORT", address));
  }
  return address.substr(0, colon);
}

ClusterFile init_cluster(const ClusterPlan& plan, const fs::path& path) {
  ClusterFile file;
  std::random_device random;
  file.identity = fmt::format("{:08x}{:08x}{:08x}{:08x}", random(), random(), random(), random());
  file.encrypt_bulk = plan.encrypt_bulk;
  file.keys = fs::absolute(path).parent_path() / keys_folder;
  for (const Address& address : plan.nodes) {
    const auto beside = [host = host_of(address)](const auto& other) {
      return host_of(other.address) == host;
    };
    if (file.keepers.size() == plan.keepers) {
      file.other_nodes.push_back(address);
      continue;
    }
    const int64_t offset = 2 * std::ranges::count_if(file.keepers, beside);
    file.keepers.push_back(
        {address, {port_after(plan.etcd.client, offset), port_after(plan.etcd.peer, offset)}});
  }
  file.etcd_members = plan.etcd_members != 0 ? plan.etcd_members : (file.keepers.size() - 1) / 2 * 2 + 1;
  validate(file);
  for (const fs::path& taken : {path, file.keys}) {
    if (!plan.replaces && fs::exists(fs::symlink_status(taken)))
      throw BadInput(taken.string() + " exists already: choose another folder, or remove it");
  }

  make_folders(file.keys);
  generate_keys(file.keys);
  try {
    replace_file(path, view_of(to_toml(file)));
  } catch (const std::system_error& error) {
    throw BadInput(fmt::format("cannot write {}: {}", path.string(), error.code().message()));
  }
  return file;
}

ClusterFile read_cluster_file(const fs::path& path) {
  if (!fs::is_regular_file(path)) {
    throw BadInput(
        fmt::format("there is no cluster file at {}: `halo cluster init` writes one", path.string()));
  }
  try {
    ClusterFile file = from_toml(parse_toml(text_of(read_if_there(path).value_or(Bytes()))));
    file.keys = fs::absolute(path).parent_path() / file.keys;
    file.known = read_known_cluster(file.keys, file.identity);
    return file;
  } catch (const toml::parse_error& error) {
    throw BadInput(
        fmt::format("{}, line {}: {}", path.string(), error.source().begin.line, error.description()));
  } catch (const BadInput& error) {
    throw BadInput(fmt::format("{}: {}", path.string(), error.what()));
  }
}

}  // namespace halo
