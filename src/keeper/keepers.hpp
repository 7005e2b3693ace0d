// The Keepers that real nodes run, and what the commands do to their folders from outside.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <span>

#include "keeper/cluster_file.hpp"
#include "keeper/keeper.hpp"
#include "platform/disk.hpp"

namespace halo {

class RealLoop;

struct KeeperOptions {
  std::filesystem::path data_folder;  ///< the node's; the keeper uses the folder `keeper` in it
  EtcdPorts etcd;                     ///< unless zero, these override the cluster file's
  std::string listen_host;            ///< the IP address that etcd binds, if not the advertised one
  std::string machine;                ///< as in NodeOptions
  /// The name by which this process writes there, which leads to the same folder for as long as it lives.
  std::filesystem::path pinned_folder = data_folder;
  std::string rack;  ///< as in NodeOptions
};

/// For every node of a cluster. The node's address is `network`'s. etcd is found by $HALO_ETCD, then
/// beside this program, then on $PATH; it dies with the thread that runs `loop`.
std::unique_ptr<Keeper> make_cluster_keeper(RealLoop& loop, Network& network, const ClusterFile& file,
                                            const KeeperOptions& options);

/// For a run on one node: a store in memory, and the committed value on the node's own disk.
/// Every start is a new generation.
std::unique_ptr<Keeper> make_solo_keeper(Loop& loop, Disk& disk);

/// The committed value that a cluster would carry on from, read from the data folders of its nodes, which may
/// be running. Nothing if no committed value was ever synced there. Throws BadInput if a folder cannot be
/// read. Every copy being damaged is an error too, unless the run `has_metadata_files` from which to make it
/// anew.
std::optional<CommittedValue> newest_committed_value(std::span<const std::filesystem::path> data_folders,
                                                     bool has_metadata_files = false);

/// Founds a cluster on this machine only, with one etcd member, which starts in a fraction of a second.
/// Replaces the file at `path` and its keys. The cluster carries on from the newest committed value in
/// `data_folders`, which must name the folder of every node, old or new; none may be running. Node `i` of
/// `nodes` must then be started on `data_folders[i]`. A lone node may have a solo keeper.
ClusterFile found_local_cluster(const std::filesystem::path& path, const std::vector<Address>& nodes,
                                std::span<const std::filesystem::path> data_folders,
                                bool has_metadata_files = false);

/// Throws BadInput if there is a cluster file at `path` that found_local_cluster has not written.
void expect_local_cluster(const std::filesystem::path& path);
/// Does so, and then deletes the file and its keys.
void remove_local_cluster(const std::filesystem::path& path);

/// Deletes what etcd has left in a node's data folder, which nothing reads again. The node must have ended.
void remove_etcd_files(const std::filesystem::path& data_folder);

}  // namespace halo
