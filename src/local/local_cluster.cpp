#include "local/local_cluster.hpp"
#include "base/presence.hpp"

#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <fstream>
#include <random>

#include "cluster/metadata_file.hpp"
#include "cluster/node/folder_id.hpp"
#include "host/machine.hpp"
#include "keeper/keepers.hpp"
#include "model/installation.hpp"
#include "platform/real/files.hpp"
#include "watchdog/call_trace.hpp"

namespace halo {
namespace {

using namespace std::chrono_literals;

constexpr Duration check_interval = 100ms;
constexpr Duration restart_delay = 1s;
/// Usually the others go on without a paused node. They cannot if too few of them are left.
constexpr Duration patience_with_paused_nodes = 45s;
constexpr int most_failures = 5;

std::string last_line(const std::filesystem::path& file) {
  std::ifstream in(file);
  std::string last;
  for (std::string line; std::getline(in, line);) last = line;
  return last;
}

}  // namespace

LocalCluster::LocalCluster(RunFolder folder, const FolderLock& lock, LocalResources resources,
                           EventPrinter& printer)
    : folder_(std::move(folder)),
      lock_(lock),
      resources_(resources),
      printer_(printer),
      seats_(resources.nodes) {
  if (resources.threads_per_node == 0) {
    resources_.threads_per_node = std::max<size_t>(1, usable_cores() / seats_.size());
  }
  if (resources.memory_bytes_per_node == 0)
    resources_.memory_bytes_per_node = usable_memory_bytes() / seats_.size();
  // Only there was it measured to gain. A node's threads share their work, and fewer nodes need not share
  // cores.
  if (resources_.threads_per_node == 1 && seats_.size() > std::max<size_t>(usable_cores() / 2, 1) &&
      seats_.size() <= usable_cores())
    rotation_.emplace("halo-compute");
  prctl(PR_SET_CHILD_SUBREAPER, 1);  // etcd dies with its node, and this process can then wait for it
  folder_.change(lock_, [this](const RunFolder& locked) { found(locked); });
  for (size_t node = 0; node < seats_.size(); ++node) {
    // An earlier command has killed its nodes itself, and that says nothing of the model's setup.
    CallTrace(folder_.data_folder(node), /*threads=*/0).end_setup();
    start(node);
  }
}

LocalCluster::~LocalCluster() {
  rotation_.reset();
  for (const Seat& seat : seats_) {
    if (seat.process) seat.process->kill();
  }
  seats_.clear();
  while (wait(nullptr) > 0 || errno == EINTR) {
  }
  for (size_t node = 0; node < resources_.nodes; ++node) remove_etcd_files(pinned(folder_.data_folder(node)));
}

std::filesystem::path LocalCluster::pinned(const std::filesystem::path& path) const {
  return lock_.pinned() / path.lexically_relative(folder_.path());
}

void LocalCluster::found(const RunFolder& locked) {
  const std::vector<std::filesystem::path> data_folders = locked.data_folders(seats_.size());
  std::random_device device;
  for (const std::filesystem::path& data_folder : data_folders) {
    const FolderLock no_node_is_left(data_folder);
    // This command chooses the nodes anew.
    const Bytes id = new_folder_id_file(std::uniform_int_distribution<uint64_t>()(device));
    if (is_there(data_folder / metadata_files_folder))
      replace_file(data_folder / folder_id_path, id, only_owner);
    std::filesystem::remove(data_folder / drain_mark_path);
  }
  std::vector<Address> addresses;
  for (const Seat& seat : seats_) addresses.push_back(seat.port.address());
  file_ = found_local_cluster(locked.cluster_file(), addresses, data_folders,
                              /*has_metadata_files=*/locked.metadata().has_value());
  locked.shrink_to(seats_.size());
  locked.restore_model();
  locked.complete_copies(seats_.size());
}

void LocalCluster::start(size_t node) {
  lock_.expect_in_place();
  std::vector<std::string> command = {installation().program,
                                      "node",
                                      "--cluster=" + folder_.cluster_file().string(),
                                      "--data=" + folder_.data_folder(node).string(),
                                      "--end-with-folder",
                                      "--address=" + seats_[node].port.address(),
                                      fmt::format("--name=node{}", node),
                                      fmt::format("--threads={}", resources_.threads_per_node),
                                      fmt::format("--memory-limit={}", resources_.memory_bytes_per_node),
                                      fmt::format("--expect-nodes={}", seats_.size())};
  if (seats_.size() == 1) command.emplace_back("--solo");
  const std::filesystem::path log = pinned(folder_.log_file(node));
  std::filesystem::create_directories(log.parent_path());
  const ChildProcess& process =
      seats_[node].process.emplace(command, log, ChildProcess::Environment::inherited);
  if (rotation_) rotation_->set_process(node, process.pid());
  printer_.node(node, process.pid(), folder_.data_folder(node));
}

void LocalCluster::supervise(Loop& loop) {
  lock_.expect_in_place();
  stalled_for_ += check_interval;
  for (size_t node = 0; node < seats_.size(); ++node) check(loop, node);
  if (stalled_for_ > patience_with_paused_nodes) stalled_for_ = {};
  loop.after(check_interval, [this, &loop] { supervise(loop); });
}

void LocalCluster::check(Loop& loop, size_t node) {
  Seat& seat = seats_[node];
  if (!seat.process) return;
  if (stalled_for_ > patience_with_paused_nodes && seat.process->paused()) seat.process->kill();
  const std::optional<std::string> ending = seat.process->ending();
  if (!ending) return;
  if (seat.process->failed() && ++seat.failures == most_failures) {
    const std::filesystem::path log = folder_.log_file(node);
    throw std::runtime_error(
        fmt::format("node {} keeps failing, soon after step {}: it {}. {} ends with:\n{}", node, step_,
                    *ending, log.string(), last_line(log)));
  }
  printer_.note(fmt::format("Node {} {}, and will be started again.", node, *ending));
  seat.process.reset();
  if (rotation_) rotation_->set_process(node, 0);
  loop.after(restart_delay, [this, node] { start(node); });
}

void LocalCluster::note_progress(uint64_t step) {
  if (step == step_) return;
  const auto now = std::chrono::steady_clock::now();
  if (rotation_ && step > step_)
    rotation_->set_step_time((now - stepped_at_) / static_cast<int64_t>(step - step_));
  stalled_for_ = {};
  step_ = step;
  stepped_at_ = now;
}

void LocalCluster::note_saved() {
  for (Seat& seat : seats_) seat.failures = 0;
}

}  // namespace halo
