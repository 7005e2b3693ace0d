// `halo cluster init` and `halo cluster recover`.
#include <fmt/format.h>

#include "access/cluster_connection.hpp"
#include "access/cluster_recovery.hpp"
#include "base/error.hpp"
#include "base/ownership.hpp"
#include "base/utf8.hpp"
#include "cli/commands/commands.hpp"
#include "cli/options/cluster_flags.hpp"
#include "host/private_files.hpp"

namespace halo::cli {
namespace {

constexpr uint16_t usual_node_port = 7400;

struct InitOptions {
  ClusterPlan plan{.etcd = {usual_node_port + 10, usual_node_port + 11}};
  std::string out = "cluster.toml";
  bool plain_bulk = false;
};

struct RecoverOptions {
  ClusterOptions cluster;
  std::vector<std::string> gone;
  bool seats_drained_nodes = false;
};

/// CLI11 takes a word in brackets for a list, and so strips those of an IPv6 host that has no port.
std::string with_brackets(const std::string& word) {
  return !word.starts_with('[') && std::ranges::count(word, ':') > 1 ? "[" + word + "]" : word;
}

void init(const InitOptions& options) {
  create_ordinary_files(S_IWGRP |
                        S_IWOTH);  // Others may read the cluster's file, but not swap it or the key.
  refuse_root_foreign_folders_above(options.out);
  ClusterPlan plan = options.plan;
  plan.encrypt_bulk = !options.plain_bulk;
  for (Address& node : plan.nodes) {
    node = with_brackets(node);
    if (node.find(':') == Address::npos || node.ends_with(']')) node += fmt::format(":{}", usual_node_port);
  }
  const ClusterFile file = init_cluster(plan, options.out);
  fmt::print("Wrote {} and the keys in {}. Copy both to every machine, then start these keepers:\n",
             options.out, file.keys.string());
  for (const ClusterFile::Keeper& keeper : file.keepers) {
    fmt::print("  halo node --cluster {} --address {} --data FOLDER\n", options.out, keeper.address);
  }
  fmt::print("Any other node starts the same way, with its own address, at any time.\n");
}

void recover(const RecoverOptions& options) {
  std::vector<std::string> gone = options.gone;  // a node's own address may be spelt without brackets
  for (const std::string& name : options.gone) {
    if (!is_utf8(name))
      throw BadInput(fmt::format("'{}' is not UTF-8, so no machine has that name", to_utf8(name)));
    if (with_brackets(name) != name) gone.push_back(with_brackets(name));
  }
  recover_cluster(options.cluster, gone, options.seats_drained_nodes);
  fmt::print("The cluster is working. A machine that was named may return as it is, and will catch up.\n");
}

void add_init_command(CLI::App& cluster) {
  auto [command, options] = add_command(cluster, "init", "Write a new cluster's file and keys",
                                        "halo cluster init host1 host2 host3", init);
  command
      .add_option("nodes", options.plan.nodes,
                  "The keepers, then any other nodes; the port is 7400 unless given")
      ->type_name("HOST[:PORT]")
      ->required();
  command.add_option("--out", options.out, "The cluster file; the keys go beside it")->type_name("PATH");
  add_number(command, "--keepers", options.plan.keepers, "How many of them run etcd: 3 (the default) or 5", 1,
             5);
  add_number(command, "--etcd-client-port", options.plan.etcd.client,
             "7410 unless given; 0 for any free port", 0, UINT16_MAX);
  add_number(command, "--etcd-peer-port", options.plan.etcd.peer, "7411 unless given; 0 for any free port", 0,
             UINT16_MAX);
  // Off, since anyone on the network could then read and alter the agents at the cuts. On 8 real machines
  // stepping gained nothing (72% of the lone rates against 75%). Turn it on only on a private network, if
  // encryption shows in a profile of the nodes. See journal/scaling.md.
  command.add_flag("--plain-bulk", options.plain_bulk,
                   "Send halos in the clear, once their connection has proved the key");
}

void add_recover_command(CLI::App& cluster) {
  auto [command, options] = add_command(
      cluster, "recover", "Go on without machines that are gone for good, or without the metadata",
      "halo cluster recover --cluster cluster.toml --gone host1 host2", recover);
  add_options(command, options.cluster);
  command.add_option("--gone", options.gone, "What only they hold is missing until they return")
      ->type_name("HOST[:PORT]");
  // Off, since a drained node may be wiped at any time. It brings back a cluster of which no other node is
  // left. See journal/bugs/drained-node-gets-a-seat.md.
  command.add_flag("--seat-drained", options.seats_drained_nodes,
                   "Let drained nodes keep the metadata, if no others are left");
}

}  // namespace

void add_cluster_commands(CLI::App& app) {
  CLI::App& cluster = *app.add_subcommand("cluster", "Set up a cluster of many machines, or rescue one");
  cluster.require_subcommand(1)->footer("Example:\n  halo cluster init host1 host2 host3");
  add_init_command(cluster);
  add_recover_command(cluster);
}

}  // namespace halo::cli
