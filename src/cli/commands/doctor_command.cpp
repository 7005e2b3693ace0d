// halo doctor: whether this machine is fit to be a node, and can reach its cluster.
#include <fmt/format.h>
#include <netdb.h>
#include <sys/resource.h>
#include <unistd.h>

#include <random>

#include "access/cluster_connection.hpp"
#include "cli/commands/commands.hpp"
#include "host/data_folder.hpp"
#include "host/folder_lock.hpp"
#include "host/machine.hpp"
#include "keeper/real_etcd.hpp"
#include "model/compile.hpp"
#include "platform/real/file_systems.hpp"

namespace halo::cli {
namespace {

namespace fs = std::filesystem;

constexpr rlim_t files_for_a_thousand_nodes = 8192;
constexpr double slow_sync_seconds = 0.25;
constexpr auto cluster_patience = std::chrono::seconds(10);
constexpr timeval connect_patience{.tv_sec = 3};

struct DoctorOptions {
  std::string cluster_file, data_folder, name;
  Address address;
};

/// A check returns one of these, or throws for a problem that would stop a node.
struct Finding {
  std::string text;
  bool warning = false;
};

class Examination {
 public:
  /// Prints one line. False for a problem.
  bool check(const std::string& subject, const std::function<Finding()>& look) {
    constexpr auto line = "{:<8} {:<10} {}\n";
    try {
      const Finding finding = look();
      fmt::print(line, finding.warning ? "warning" : "ok", subject, finding.text);
      return true;
    } catch (const std::exception& error) {
      fmt::print(line, "PROBLEM", subject, error.what());
      ++problems;
      return false;
    }
  }

  int problems = 0;
};

/// Empty if the command fails.
std::string first_line_from(const std::string& command) {
  FILE* pipe = popen((command + " 2>/dev/null").c_str(), "re");
  if (pipe == nullptr) return "";
  std::array<char, 4096> buffer{};
  const std::string output(buffer.data(), std::fread(buffer.data(), 1, buffer.size(), pipe));
  return pclose(pipe) == 0 ? output.substr(0, output.find('\n')) : "";
}

Finding check_machine() {
  return {fmt::format("halo {} on {}, with {} cores and {} for a node", HALO_VERSION, machine_name(),
                      usable_cores(), bytes_text(static_cast<double>(usable_memory_bytes())))};
}

Finding check_open_files() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const bool few = limit.rlim_cur < files_for_a_thousand_nodes;
  return {
      fmt::format("{} may be open{}", limit.rlim_cur, few ? "; raise `ulimit -Hn` for a large cluster" : ""),
      few};
}

Finding check_etcd() {
  const fs::path program = keeping::find_etcd();
  setenv("HALO_ETCD", program.c_str(), /*replace=*/1);  // spares quoting the path
  const std::string version = first_line_from("\"$HALO_ETCD\" --version");
  if (version.empty()) throw BadInput(program.string() + " does not run here");
  const bool untried = version.find(" 3.4.") == std::string::npos;
  return {fmt::format("{}, in {}{}", version, program.string(), untried ? "; only 3.4 is tested" : ""),
          untried};
}

Finding check_compiler() {
  const std::string version = first_line_from(usual_compiler() + " --version");
  if (!version.empty()) return {fmt::format("{}, as {}", version, usual_compiler())};
  return {"none; only a client that submits a .cpp model needs one", true};
}

double seconds_to_sync(const fs::path& folder) {
  std::string path = folder / "doctor-XXXXXX";
  const int file = mkstemp(path.data());
  if (file < 0) throw std::system_error(errno, std::generic_category(), "cannot write in " + folder.string());
  unlink(path.c_str());
  const auto start = std::chrono::steady_clock::now();
  const int error = write(file, path.data(), path.size()) < 0 || fsync(file) != 0 ? errno : 0;
  close(file);
  if (error != 0)
    throw std::system_error(error, std::generic_category(), "cannot sync in " + folder.string());
  return seconds_of(std::chrono::steady_clock::now() - start);
}

Finding check_disk(fs::path folder) {
  while (!fs::exists(folder)) folder = folder.parent_path();
  const double sync_seconds = seconds_to_sync(folder);
  std::string facts =
      fmt::format("{} has {} free, and a sync takes {:.1f} ms", folder.string(),
                  bytes_text(static_cast<double>(fs::space(folder).available)), 1e3 * sync_seconds);
  const FileSystem system = file_system_of(folder);
  if (system.medium == Medium::memory) {
    return {fmt::format("{}; it is in memory ({}), so a power cut empties it, and saves take up to half of a "
                        "node's memory",
                        facts, system.name),
            true};
  }
  try {
    FileLock::take(folder / fmt::format(".halo-doctor-{}", std::random_device()()));
  } catch (const NoLocks& error) {
    throw BadInput(fmt::format("{} cannot be locked: {}", folder.string(), error.what()));
  }
  if (system.medium == Medium::shared)
    facts += fmt::format(
        "; it is shared ({}), so each node takes a folder in it, and all copies are in that one place",
        system.name);
  if (sync_seconds > slow_sync_seconds) return {facts + "; that is slow for etcd", true};
  return {facts};
}

Finding check_keys(const ClusterFile& cluster) {
  const Keys keys = keys_in(cluster.keys);
  RealLoop loop;
  const TcpNetwork loads_the_keys(loop, {.keys = keys});
  if ((fs::status(keys.private_key).permissions() & fs::perms::others_read) == fs::perms::none)
    return {cluster.keys.string()};
  return {fmt::format("anyone here can read the key, and so run programs on the nodes: chmod 600 {}",
                      keys.private_key.string()),
          true};
}

/// Calls bind or connect on a new socket, and returns the error, or 0. Throws if the host is unknown.
int try_socket(const Address& address, int (*action)(int, const sockaddr*, socklen_t)) {
  std::string host = host_of(address);
  std::erase_if(host, [](char letter) { return letter == '[' || letter == ']'; });
  // Nodes look names up as IPv4 only.
  const addrinfo hints{.ai_family = is_ip_address(host) ? AF_UNSPEC : AF_INET, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (getaddrinfo(host.c_str(), address.substr(address.rfind(':') + 1).c_str(), &hints, &found) != 0)
    throw BadInput(
        fmt::format("the host of {} is not known here, or has no IPv4 address: in place of such a name, "
                    "write its IPv6 address in brackets",
                    address));
  const int probe = socket(found->ai_family, SOCK_STREAM | SOCK_CLOEXEC, 0), on = 1;
  setsockopt(probe, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  setsockopt(probe, SOL_SOCKET, SO_SNDTIMEO, &connect_patience, sizeof connect_patience);
  const int error = action(probe, found->ai_addr, found->ai_addrlen) == 0 ? 0 : errno;
  close(probe);
  freeaddrinfo(found);
  return error == EINPROGRESS ? ETIMEDOUT : error;
}

Finding check_own_ports(const ClusterFile& cluster, const DoctorOptions& options) {
  if (FolderLock::is_held(options.data_folder)) return {"a node is running in " + options.data_folder};
  const Address own = options.address.empty() ? own_address(cluster) : options.address;
  if (const fs::path folder = folder_of_node(options.data_folder, options.name.empty() ? own : options.name);
      FolderLock::is_held(folder))
    return {"a node is running in " + folder.string()};
  std::vector<Address> wanted = {own};
  for (const ClusterFile::Keeper& keeper : cluster.keepers) {
    for (const uint16_t port : {keeper.etcd.client, keeper.etcd.peer}) {
      if (keeper.address == own && port != 0) wanted.push_back(fmt::format("{}:{}", host_of(own), port));
    }
  }
  for (const Address& address : wanted) {
    if (const int error = try_socket(address, bind))
      throw std::system_error(error, std::generic_category(), "a node cannot listen on " + address);
  }
  return {fmt::format("free: {}", fmt::join(wanted, ", "))};
}

Finding check_keeper(const Address& address) {
  const int error = try_socket(address, connect);
  if (error == 0) return {address + " is listening"};
  if (error == ECONNREFUSED) return {address + " can be reached, but no node listens there", true};
  throw std::system_error(error, std::generic_category(),
                          "cannot reach " + address + "; is a firewall in the way?");
}

/// A node that has other keys, or speaks another version of the protocol, refuses this, and logs why.
Finding check_cluster(const ClusterFile& file) {
  EventPrinter printer(/*json=*/false);
  const auto cluster =
      ClusterConnection(file, {.patience = cluster_patience, .watches_give_up = true}, printer)
          .ask<ClusterStatus>(&Client::status);
  const std::string facts =
      fmt::format("takes these keys and this version, and has {} nodes", cluster.nodes_size());
  for (const RunStatus& run : cluster.runs()) {
    const std::string& version = run.definition().engine_version();
    if (version != HALO_VERSION)
      return {fmt::format("{}; run {} is from halo {}", facts, run.run(), version), true};
  }
  return {facts};
}

void examine_cluster(const DoctorOptions& options, Examination& examination) {
  ClusterFile cluster;
  const auto read = [&] {
    cluster = read_cluster_file(options.cluster_file);
    const bool few = cluster.keepers.size() < 3;
    return Finding{
        fmt::format("{} keepers{}", cluster.keepers.size(), few ? "; it takes 3 to outlive one" : ""), few};
  };
  if (!examination.check("file", read)) return;
  const bool has_keys = examination.check("keys", [&] { return check_keys(cluster); });
  if (!options.data_folder.empty())
    examination.check("ports", [&] { return check_own_ports(cluster, options); });
  bool is_up = false;
  // Once the voters are known, a keeper that is none of them may have been replaced.
  for (const Address& contact : cluster.known.voters.empty() ? cluster.contacts() : cluster.known.voters) {
    examination.check("keeper", [&] {
      Finding finding = check_keeper(contact);
      is_up |= !finding.warning;
      return finding;
    });
  }
  if (has_keys && is_up) examination.check("cluster", [&] { return check_cluster(cluster); });
}

void examine(const DoctorOptions& options) {
  Examination examination;
  examination.check("machine", check_machine);
  examination.check("files", check_open_files);
  examination.check("etcd", check_etcd);
  examination.check("compiler", check_compiler);
  if (!options.data_folder.empty())
    examination.check("disk", [&] { return check_disk(fs::absolute(options.data_folder)); });
  if (!options.cluster_file.empty()) examine_cluster(options, examination);
  std::fflush(stdout);
  if (examination.problems != 0)
    throw std::runtime_error(fmt::format("problems found: {}", examination.problems));
}

}  // namespace

void add_doctor_command(CLI::App& app) {
  auto [command, options] = add_command(app, "doctor", "Check this machine's programs, disk, ports and keys",
                                        "halo doctor --cluster cluster.toml --data /scratch/halo", examine);
  command.add_option("--cluster", options.cluster_file, "Also check this cluster's keys and keepers")
      ->envname("HALO_CLUSTER")
      ->type_name("FILE");
  command.add_option("--data", options.data_folder, "Also check what a node with this folder needs")
      ->type_name("DIR");
  command.add_option("--address", options.address, "As for `halo node`")->type_name("HOST:PORT");
  command.add_option("--name", options.name, "Likewise");
}

}  // namespace halo::cli
