// halo node: joins the real clock, network, disk and keeper to a Node, and runs it until it is told to end.
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <random>
#include <tuple>

#include "base/allocator.hpp"
#include "cli/commands/commands.hpp"
#include "cli/local/folder_lock.hpp"
#include "cli/local/machine.hpp"
#include "cli/local/private_files.hpp"
#include "cluster/node/node.hpp"
#include "keeper/keepers.hpp"
#include "platform/real/real_disk.hpp"
#include "platform/real/tcp_network.hpp"

namespace halo::cli {
namespace {

constexpr unsigned seconds_to_report_a_crash = 2;

struct Options {
  std::string cluster_file, data_folder;
  Address address;
  std::string listen_host;
  EtcdPorts etcd;
  NodeOptions node{.machine = machine_name(), .threads = 0};
  bool solo = false;
};

std::atomic<Node*> running_node;

/// The loop's thread lives on while this one sleeps, and tells the coordinator in which step it happened.
void report_crash(int signal, siginfo_t* cause, void*) {
  const bool own_fault = cause->si_code > 0 || cause->si_pid == getpid();
  constexpr std::string_view last_words = "halo: this node has crashed\n";
  std::ignore = write(STDERR_FILENO, last_words.data(), last_words.size());
  if (Node* node = running_node; node != nullptr && own_fault && gettid() != getpid()) {
    node->note_crash();
    for (unsigned left = seconds_to_report_a_crash; left != 0;) left = sleep(left);
  }
  std::signal(signal, SIG_DFL);
  std::raise(signal);
}

void report_crashes_to(Node& node) {
  running_node = &node;
  struct sigaction action {};
  action.sa_sigaction = report_crash;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK;
  for (const int signal : {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGTRAP, SIGABRT})
    sigaction(signal, &action, nullptr);
}

NodeOptions with_defaults(NodeOptions options) {
  if (options.threads == 0) options.threads = usable_cores();
  if (options.memory_limit_bytes == 0) options.memory_limit_bytes = usable_memory_bytes();
  std::random_device device;
  options.incarnation = uint64_t{device()} << 32 | device();
  return options;
}

/// A machine often knows its own name as a loopback address, so a name is not bound as it resolves.
std::string host_to_bind(const Options& options, const Address& address) {
  if (!options.listen_host.empty()) return options.listen_host;
  const std::string host = host_of(address);
  if (host == "localhost") return "127.0.0.1";
  return is_ip_address(host) ? host : "0.0.0.0";
}

[[noreturn]] void run_node(const Options& options) {
  const ClusterFile cluster = read_cluster_file(options.cluster_file);
  const Address address = options.address.empty() ? own_address(cluster) : options.address;
  const std::string host = host_to_bind(options, address);
  const std::string port = address.substr(address.rfind(':'));
  create_only_private_files();
  const FolderLock lock(options.data_folder);
  for (const char* part : {"vault", "keeper"})
    close_to_others(std::filesystem::path(options.data_folder) / part);
  std::signal(SIGPIPE, SIG_IGN);

  use_huge_pages();
  RealLoop loop;
  TcpNetwork network(loop, {.keys = keys_in(cluster.keys),
                            .listen = host + port,
                            .advertise = port == ":0" ? "" : address,
                            .encrypt_bulk = cluster.encrypt_bulk});
  RealDisk disk(loop, options.data_folder);
  const std::unique_ptr<Keeper> keeper =
      options.solo ? make_solo_keeper(loop, disk)
                   : make_cluster_keeper(loop, network, cluster, {options.data_folder, options.etcd, host});
  Node node(loop, network, disk, *keeper, with_defaults(options.node));
  report_crashes_to(node);
  spdlog::info("listening on {}, with data in {}", network.address(), options.data_folder);

  // A node must survive being killed at any moment, so it needs no other way to end.
  for (const int signal : {SIGINT, SIGTERM}) loop.on_signal(signal, [] { _exit(0); });
  while (true) loop.run();
}

}  // namespace

void add_node_command(CLI::App& app) {
  auto [command, options] = add_command(app, "node", "Be one node of a cluster; run it on each machine",
                                        "halo node --cluster cluster.toml --data /scratch/halo", run_node);
  command.add_option("--cluster", options.cluster_file, "The file that `halo cluster init` wrote")
      ->envname("HALO_CLUSTER")
      ->type_name("FILE")
      ->required();
  command.add_option("--data", options.data_folder, "A folder on this machine's own disk")
      ->type_name("DIR")
      ->required();
  command
      .add_option("--address", options.address, "How others reach this node (default: from the cluster file)")
      ->type_name("HOST:PORT");
  command.add_option("--listen", options.listen_host, "The IP address to bind, if not that of --address");
  add_number(command, "--etcd-client-port", options.etcd.client, "If this node comes to run etcd", 0, 65535);
  add_number(command, "--etcd-peer-port", options.etcd.peer, "Likewise", 0, 65535);

  NodeOptions& node = options.node;
  command.add_option("--name", node.name, "Unique in the cluster (default: the address)");
  command.add_option("--machine", node.machine, "Copies go to different machines (default: the host's name)");
  command.add_option("--rack", node.rack, "Copies go to different racks, where nodes name one");
  add_number(command, "--threads", node.threads, "Default: one for each core", 1, most_threads);
  add_bytes(command, "--memory-limit", node.memory_limit_bytes,
            "Such as 3GiB (default: 90% of the machine's)");
  add_number(command, "--expect-nodes", node.expected_nodes,
             "How many nodes the cluster starts with, if known");
  command.add_flag("--solo", options.solo,
                   "Be a whole cluster, with no etcd, as `halo run` does with one node");
}

}  // namespace halo::cli
