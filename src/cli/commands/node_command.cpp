// halo node: joins the real clock, network, disk and keeper to a Node, and runs it until it is told to end.
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <csignal>
#include <random>
#include <thread>

#include "agents/model_output.hpp"
#include "base/allocator.hpp"
#include "base/presence.hpp"
#include "base/signal_stack.hpp"
#include "base/utf8.hpp"
#include "cli/commands/commands.hpp"
#include "cli/memory_limit.hpp"
#include "cluster/memory.hpp"
#include "cluster/metadata_file.hpp"
#include "cluster/node/node.hpp"
#include "host/data_folder.hpp"
#include "host/exit.hpp"
#include "host/folder_lock.hpp"
#include "host/machine.hpp"
#include "host/private_files.hpp"
#include "keeper/keepers.hpp"
#include "migrate/folders.hpp"
#include "output/export/part_files.hpp"
#include "output/stamp.hpp"
#include "platform/real/files.hpp"
#include "platform/real/real_disk.hpp"
#include "platform/real/real_shared_files.hpp"
#include "platform/real/tcp_network.hpp"
#include "platform/real/thread_loop.hpp"
#include "platform/real/work_thread.hpp"
#include "watchdog/rule_watchdog.hpp"

namespace halo::cli {
namespace {

/// Of a node that ends because its folder has gone. halo-node.service does not start it again.
constexpr int exit_without_folder = 3;
/// They decompress the chunks of a restore. More would only wait for the disk.
constexpr size_t most_background_threads = 32;

struct NodeCommandOptions {
  std::string cluster_file, data_folder;
  Address address;
  std::vector<Address> via;
  std::string listen_host;
  EtcdPorts etcd;
  NodeOptions node{.machine = machine_name(), .threads = 0};
  uint32_t grace_seconds = 25;  ///< within the 30 s that Kubernetes and the clouds' spot machines give
  bool solo = false;
  bool has_shared_data = false;
  bool ends_with_folder = false;
};

/// They read and decrypt frames, which is a few percent of a step's work, and all comes at once. On one core
/// the compute thread does that.
size_t halo_threads(size_t threads) { return threads == 1 ? 1 : std::clamp<size_t>(threads / 4, 2, 32); }

/// A node sends a save to four others, and takes one from four.
size_t bulk_threads(size_t threads) { return threads == 1 ? 0 : std::min<size_t>(threads, 8); }

NodeOptions with_defaults(NodeOptions options) {
  if (options.threads == 0) options.threads = usable_cores();
  if (options.memory_limit_bytes == 0) options.memory_limit_bytes = usable_memory_bytes();
  std::random_device device;
  options.incarnation = uint64_t{device()} << 32 | device();
  return options;
}

void warn_of_memory_folder(const std::string& folder, const NodeOptions& options) {
  spdlog::warn("{} is in memory, so a power cut empties it; beside its files this node has {}", folder,
               bytes_text(static_cast<double>(options.memory_limit_bytes)));
}

/// A machine often knows its own name as a loopback address, so a name is not bound as it resolves.
std::string host_to_bind(const NodeCommandOptions& options, const Address& address) {
  if (!options.listen_host.empty()) return options.listen_host;
  const std::string host = host_of(address);
  if (host == "localhost") return "127.0.0.1";
  return is_ip_address(host) ? host : "0.0.0.0";
}

/// Whatever the node stored from then on would be out of its successor's reach. This looks on a thread of its
/// own, since a disk may hang.
[[nodiscard]] std::jthread leave_when_displaced(const FolderLock& lock, RuleWatchdog& watchdog,
                                                const std::atomic<bool>& ends) {
  return std::jthread([&](const std::stop_token& stop) {
    try {
      for (; !stop.stop_requested(); std::this_thread::sleep_for(std::chrono::milliseconds(250)))
        lock.expect_in_place();
    } catch (const std::runtime_error& displaced) {
      spdlog::error("{}; this node will {}", displaced.what(), ends ? "end" : "start again");
      watchdog.note_end();
      if (ends) _exit(exit_without_folder);
      watchdog.restart();
    }
  });
}

/// A disk that fails to read or write these files does not keep the node from starting.
FolderFiles open_folder_files(const std::filesystem::path& data_folder, uint64_t random_bits) {
  const auto read = [&](const std::string& name) -> std::optional<Bytes> {
    if (!is_there(data_folder / name)) return std::nullopt;
    try {
      return read_if_there(data_folder / name);
    } catch (const std::runtime_error& error) {
      spdlog::warn("{}", error.what());
      return Bytes();
    }
  };
  const auto write = [&](const std::string& name, const Bytes& bytes) {
    try {
      replace_file(data_folder / name, bytes, only_owner);
      return true;
    } catch (const std::runtime_error& error) {
      spdlog::warn("{}", error.what());
      return false;
    }
  };
  std::error_code error;
  const bool has_metadata_files =
      !std::filesystem::is_empty(data_folder / metadata_files_folder, error) && !error;
  return FolderFiles::open(read, write, has_metadata_files, random_bits);
}

/// These go into the metadata on the disks, which could not be read back otherwise.
void require_utf8(const std::string& name, const char* option) {
  if (!is_utf8(name))
    throw BadInput(fmt::format("'{}' is not UTF-8: give another {}", to_utf8(name), option));
}

void require_utf8_names(const NodeCommandOptions& options) {
  require_utf8(options.node.name, "--name");
  require_utf8(options.node.machine, "--machine");
  require_utf8(options.node.rack, "--rack");
  require_utf8(options.address, "--address");
}

[[noreturn]] void run_node(const NodeCommandOptions& options) {
  require_utf8_names(options);
  ClusterFile cluster = read_cluster_file(options.cluster_file);
  for (const Address& node : options.via) host_of(node);
  cluster.via = options.via;
  const Address address = options.address.empty() ? own_address(cluster) : options.address;
  const std::string host = host_to_bind(options, address);
  const std::string port = address.substr(address.rfind(':'));
  create_only_private_files();
  // A local run has given each of its nodes a folder already.
  const std::string folder =
      options.ends_with_folder
          ? options.data_folder
          : folder_of_node(options.data_folder, options.node.name.empty() ? address : options.node.name,
                           options.has_shared_data)
                .string();
  refuse_later_format(folder);
  const FolderLock lock(folder);
  for (const char* part : {"vault", "keeper", "entries"}) close_to_others(lock.pinned() / part);
  std::signal(SIGPIPE, SIG_IGN);
  migrate::migrate_data_folder_if_needed(lock.pinned());

  NodeOptions node_options = with_defaults(options.node);
  // Whoever gives a local run a folder in memory has chosen that, and is warned.
  node_options.allows_memory |= options.ends_with_folder;
  const RealDisk::Storage storage =
      divide_storage(lock.pinned(), node_options.memory_limit_bytes, options.has_shared_data);
  if (storage.medium == Medium::memory) warn_of_memory_folder(folder, node_options);
  keep_within_memory_limit(node_options);
  RuleWatchdog watchdog(folder, node_options);
  node_options.last_death = watchdog.last_death();
  node_options.folder = open_folder_files(lock.pinned(), node_options.incarnation);
  // A drained node that is wiped is about to be switched off, and must not be given copies again.
  std::atomic<bool> ends_with_folder = options.ends_with_folder;
  node_options.on_leaving = [&] { ends_with_folder = true; };
  node_options.model_work = [&watchdog, latest_run = uint64_t{0}](const ModelWork& work) mutable {
    watchdog.note(work);
    if (work.run != 0 && std::exchange(latest_run, work.run) != work.run)
      show_model_output();  // a fresh limit
  };
  node_options.load_model = std::bind_front(&RuleWatchdog::load, &watchdog);
  node_options.watch_load = [&watchdog](const ModelLoad& load) { watchdog.note_load(load); };
  node_options.unwanted_load = [&watchdog](uint64_t run) { watchdog.note_unwanted_load(run); };

  use_huge_pages();
  RealLoop loop;
  loop.widen_background(std::min(node_options.threads, most_background_threads));
  RealSharedFiles shared_files(loop);
  node_options.checkpoint_store.shared_files = &shared_files;
  node_options.checkpoint_store.make_converter = make_part_converter;
  // The coordinator of one node takes only short turns, and waking a thread for each takes as long as several
  // steps of a tiny model.
  node_options.make_coordinator_loop = [&loop, is_alone = node_options.expected_nodes == 1] {
    return is_alone ? std::unique_ptr<SideLoop>(std::make_unique<SharedSideLoop>(loop))
                    : std::make_unique<ThreadLoop>(loop, "halo-coordinate");
  };
  // Not the compute thread, where a rule of an earlier run may be stuck, nor the background thread, for which
  // other nodes' restores wait.
  WorkThread loader("halo-loader");
  node_options.run_load = [&](Loop::Task work, Loop::Task done) {
    loader.push([&loop, work = std::move(work), done = std::move(done)]() mutable {
      ensure_signal_stack();  // endless recursion must be reported like any other crash
      work();
      loop.post(std::move(done));
    });
  };
  TcpNetwork network(loop, {.keys = keys_in(cluster.keys),
                            .listen = host + port,
                            .advertise = port == ":0" ? "" : address,
                            .encrypt_bulk = cluster.encrypt_bulk,
                            .bulk_threads = bulk_threads(node_options.threads),
                            .halo_threads = halo_threads(node_options.threads)});
  RealDisk disk(loop, lock.pinned(), storage);
  const std::unique_ptr<Keeper> keeper =
      options.solo ? make_solo_keeper(loop, disk)
                   : make_cluster_keeper(loop, network, cluster,
                                         {folder, options.etcd, host, node_options.machine, lock.pinned(),
                                          node_options.rack});
  Node node(loop, network, disk, *keeper, std::move(node_options));
  watchdog.start([&](const Death& death) { loop.post([&node, death] { node.note_crash(death); }); });
  const std::jthread lookout = leave_when_displaced(lock, watchdog, ends_with_folder);
  spdlog::info("listening on {}, with data in {}", network.address(), folder);

  // A node must survive being killed at any moment, so it has nothing of its own to put in order as it ends.
  const auto end = [&] {
    watchdog.note_end();
    exit_at_once(0);
  };
  // The nodes of a local run end together, so none could take another's work.
  bool ends_at_once = options.ends_with_folder || options.grace_seconds == 0;
  loop.on_signal(SIGINT, end);
  loop.on_signal(SIGTERM, [&] {
    std::exchange(ends_at_once, true) ? end()
                                      : node.give_notice(std::chrono::seconds(options.grace_seconds), end);
  });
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
  command
      .add_option("--data", options.data_folder,
                  "A folder on this machine's disk, or one on a shared file system for all nodes")
      ->type_name("DIR")
      ->required();
  command
      .add_option("--address", options.address, "How others reach this node (default: from the cluster file)")
      ->type_name("HOST:PORT");
  command.add_option("--via", options.via, "Also look for the cluster at this running node")
      ->type_name("HOST:PORT")
      ->allow_extra_args(false);
  command.add_option("--listen", options.listen_host, "The IP address to bind, if not that of --address");
  add_number(command, "--etcd-client-port", options.etcd.client, "If this node comes to run etcd", 0, 65535);
  add_number(command, "--etcd-peer-port", options.etcd.peer, "Likewise", 0, 65535);

  NodeOptions& node = options.node;
  command.add_option("--name", node.name, "Unique in the cluster (default: the address)");
  command.add_option("--machine", node.machine, "Copies go to different machines (default: the host's name)");
  command.add_option("--rack", node.rack, "Copies and voters go to different racks, where nodes name one");
  add_number(command, "--threads", node.threads, "Default: one for each core", 1, most_threads);
  add_bytes(command, "--memory-limit", node.memory_limit_bytes,
            "Such as 3GiB (default: 90% of the machine's)");
  add_number(command, "--expect-nodes", node.expected_nodes,
             "How many nodes the cluster starts with, if known");
  add_number(command, "--grace-period", options.grace_seconds,
             "Seconds for handing over after SIGTERM (default: 25)", 0, 86'400);
  // Off, since whoever starts a node mostly wants it used. With it, a machine that is reclaimed or lost has
  // its replacement at once, and the others keep their regions. Turn it on for a few extra nodes where
  // machines often go, as spot machines do. See journal/heirs.md.
  command.add_flag("--spare", node.is_spare, "Wait idle until another node leaves or is lost");
  // Off, since a node sees a network file system for itself. Only the machine that serves one cannot, and its
  // disk would count twice. `halo job` turns it on for its own folder. See journal/what-fails-together.md.
  command.add_flag("--shared-data", options.has_shared_data,
                   "--data is on a disk of this machine that other nodes mount for theirs");
  // Off, since a power cut takes what is confirmed in memory. It lets a site that has no disks work, and one
  // whose disks are full or away go on. See journal/what-fails-together.md.
  command.add_flag("--allow-memory", node.allows_memory, "Confirm steps whose copies are in memory (tmpfs)")
      ->envname("HALO_ALLOW_MEMORY");
  // Off, since such a node keeps the only copy of everything. It spares etcd: a short run took 0.35 s
  // on one such node, and 1.07 s on four with etcd; etcd's own share was not measured. `halo run` turns it on
  // for one node, and nobody else need. See journal/local-runs.md.
  command.add_flag("--solo", options.solo,
                   "Be a whole cluster, with no etcd, as `halo run` does with one node");
  // What comes to have the name of a local run's folder is another run's.
  // So `halo run` turns this on, and its nodes end when their folder goes. It is off for a cluster's node,
  // which must start again in a disk that was mounted late. The gain is safety; no time was measured. See
  // journal/bugs/l5-folder-locked-and-written.md.
  command.add_flag("--end-with-folder", options.ends_with_folder)->group("");
}

}  // namespace halo::cli
