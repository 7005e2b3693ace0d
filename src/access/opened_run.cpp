#include "access/opened_run.hpp"

#include <fmt/format.h>

#include <map>
#include <mutex>
#include <set>
#include <thread>

#include "access/run_folder.hpp"
#include "checkpoint/hold.hpp"
#include "cluster/upgrades.hpp"
#include "host/machine.hpp"
#include "keeper/cluster_file.hpp"
#include "migrate/folders.hpp"
#include "output/archive.hpp"
#include "output/stamp.hpp"

namespace halo {
namespace {

constexpr std::chrono::seconds time_for_news_of_a_loss{1};
constexpr std::chrono::seconds look_for_nodes_period{2};

bool has_all_copies(SavedRun& run, const std::optional<SaveId>& state) try {
  if (!state) return true;
  const uint32_t copies = redundancy_of(run.definition(), run.replicas().size()).copies;
  const SavedRun::State& last = run.listing(*state);
  return least_of(count_copies(last.manifest.shards, run.replicas()),
                  count_copies(last.blobs, run.replicas()))
             .copies >= copies;
} catch (const LostManifest&) {
  return false;
}

/// A run that goes on may delete its last save between the reading of its metadata and that of its files.
SavedRun open_folder(const RunFolder& folder) {
  for (int attempts_left = 100;; --attempts_left) {
    const std::optional<RunMetadata> metadata = folder.metadata();
    if (!metadata) throw BadInput(fmt::format("the run in {} has saved nothing", folder.path().string()));
    SavedRun run = SavedRun::in_folders(folder.data_folders(), *metadata);
    run.set_spare_model(folder.plugin());
    if (run.state_ids().empty() || attempts_left == 0 ||
        (has_all_copies(run, run.state_id()) && has_all_copies(run, last_segment_of(*metadata))))
      return run;
    const RunMetadata later = folder.metadata().value_or(*metadata);
    if (last_saved_step(later) == last_saved_step(*metadata) &&
        last_segment_of(later) == last_segment_of(*metadata))
      return run;
  }
}

/// How many nodes the run last had. Failing its cluster file, it had as many as its last save had copies.
size_t nodes_of(const RunFolder& folder, const SavedRun& run) {
  try {
    const ClusterFile file = read_cluster_file(folder.cluster_file());
    return file.keepers.size() + file.other_nodes.size();
  } catch (const std::runtime_error&) {
    return run.metadata().last_saved().copies();
  }
}

/// A Hold with a thread of its own, which mends its connections while the command computes or waits for a
/// disk, and finds the nodes that join meanwhile.
class HoldingThread {
 public:
  HoldingThread(const ClusterFile& cluster, const ReplicasPtr& nodes, const SaveId& save)
      : connection_(cluster, {.nodes = addresses_in(*nodes)}, printer_),
        network_(loop_, {.keys = keys_in(cluster.keys), .encrypt_bulk = cluster.encrypt_bulk}),
        hold_(loop_, network_, nodes, save, [this] { loop_.stop(); }) {
    loop_.run();
    look_for_nodes();
    thread_ = std::jthread([this] { loop_.run(); });
  }
  ~HoldingThread() { loop_.stop(); }

 private:
  static std::vector<Address> addresses_in(const Replicas& nodes) {
    std::vector<Address> addresses;
    for (const Replica& node : nodes) addresses.push_back(node.address);
    return addresses;
  }

  /// A catalogue would list them too, but each one holds the latest save.
  void look_for_nodes() {
    loop_.after(look_for_nodes_period, [this] {
      connection_.client().status([this](const Answer<ClusterStatus>& answer) {
        Replicas nodes;
        for (const NodeStatus& node : answer.value.nodes()) nodes.push_back({node.name(), node.address()});
        hold_.add(nodes);
        look_for_nodes();
      });
    });
  }

  EventPrinter printer_{/*json=*/false};
  ClusterConnection connection_;
  RealLoop& loop_ = connection_.loop();
  TcpNetwork network_;
  Hold hold_;
  std::jthread thread_;
};

struct Link {
  explicit Link(const ClusterOptions& options) : connection(options, printer) {}
  EventPrinter printer{/*json=*/false};
  ClusterConnection connection;
  std::map<SaveId, std::optional<HoldingThread>> holds;
};

std::optional<StoredManifest> ask_for_manifest(Link& link, const std::string& cluster_file, SavedRun& run,
                                               const SaveId& state) {
  const auto catalogue = link.connection.ask<RunCatalogue>(
      [&](Client& client, auto done) { client.catalogue(state.run, done, /*with_history=*/false, state); });
  run.add_nodes(*catalogue.replicas);
  if (catalogue.run.manifests().empty()) return std::nullopt;
  if (state.epoch != 0 && !state.is_recording && !std::ranges::binary_search(run.state_ids(), state))
    link.holds[state].emplace(read_cluster_file(cluster_file), catalogue.replicas, state);
  return catalogue.run.manifests(0);
}

/// Reads the log segments that are not known to be `sound`, and adds those that are. Reading all of them each
/// time could take so long that the run has always merged some meanwhile.
bool can_read_history(SavedRun& run, std::set<std::string>& sound) {
  std::vector<Shard> log_segments = run.files().log_segments;
  std::erase_if(log_segments,
                [&](const Shard& log_segment) { return !sound.insert(log_segment.name).second; });
  if (log_segments.empty()) return true;
  const CheckResult check = run.verify(log_segments);
  for (const std::string& name : check.unreadable) sound.erase(name);
  return check.unreadable.empty();
}

/// Nodes learn that a copy is lost only by reading it. So all of the history is read first, and if a part is
/// lost, the next catalogue waits until it has been recomputed.
std::shared_ptr<SavedRun> open_on_cluster(const SourceOptions& options, bool with_history) {
  const auto link = std::make_shared<Link>(options.place);
  ClusterConnection& connection = link->connection;
  std::set<std::string> sound;
  uint64_t id = options.run;
  if (id == 0 && options.despite_doubt) {
    const auto cluster = connection.ask<ClusterStatus>(&Client::status);
    if (!cluster.runs().empty()) id = cluster.runs().rbegin()->run();
  }
  for (;; std::this_thread::sleep_for(time_for_news_of_a_loss)) {
    const auto catalogue = connection.ask<RunCatalogue>([&](Client& client, auto done) {
      client.catalogue(id, done, with_history, {}, options.with_copies);
    });
    id = catalogue.run.id();
    const auto open = [&] {
      return std::make_shared<SavedRun>(
          SavedRun::Access{link, &connection.loop(), &connection.client().checkpoint_store(),
                           catalogue.replicas,
                           /*is_on_cluster=*/true,
                           std::bind_front(ask_for_manifest, std::ref(*link), options.place.cluster)},
          catalogue.run);
    };
    link->holds.clear();
    std::set<SaveId> held = transient_files_of(catalogue.run);
    // Any hold keeps the run from being forgotten.
    if (held.empty() && catalogue.run.has_imported()) held.insert(*import_of(catalogue.run));
    for (const SaveId& state : held)
      link->holds[state].emplace(read_cluster_file(options.place.cluster), catalogue.replicas, state);
    if (!with_history || can_read_history(*open(), sound)) return open();
  }
}

/// A command may open a run many times.
void warn_once(const std::string& caution) {
  static std::mutex mutex;
  static std::set<std::string> given;
  const std::scoped_lock lock(mutex);
  if (!caution.empty() && given.insert(caution).second) EventPrinter(/*json=*/false).warning(caution + ".");
}

}  // namespace

OpenedRun::OpenedRun(const SourceOptions& options, bool with_history) {
  const std::string& path = options.place.cluster;
  SourceOptions same = options;
  migrate::Clues clues = options.clues;
  std::error_code unreadable;
  if (is_archive(path)) {
    if (RunFolder::holds_run(path)) {
      throw BadInput(fmt::format(
          "{} holds both an archive and a run: move archive.record and vault/ to a folder of their own",
          path));
    }
    // A link to it, such as a job's `latest`, may be moved while it is read.
    const std::string& archive = same.place.cluster = std::filesystem::canonical(path);
    saved_ = std::make_shared<SavedRun>(has_present_stamp(archive) ? open_archive(archive)
                                                                   : migrate::open_released_archive(archive));
  } else if (!std::filesystem::is_regular_file(path, unreadable)) {
    const RunFolder folder = RunFolder::existing(path);
    saved_ = std::make_shared<SavedRun>(open_folder(folder));
    nodes_ = nodes_of(folder, *saved_);
    clues.folder = folder.path();
  } else {
    saved_ = open_on_cluster(options, with_history);
    saved_->set_remedy(
        awaits_upgrade(saved_->definition())
            ? fmt::format(
                  ". Try again. If a kept step has lost its copies, the cluster cannot recompute it: {}",
                  words_for_awaited_upgrade(saved_->metadata()))
            : ". Try again. If a kept step has lost its copies, the cluster now recomputes it, after 30 s in "
              "which "
              "machines may return: `halo status` then shows copies of its run again, or says why it cannot");
  }
  if (options.run != 0 && saved_->metadata().id() != options.run)
    throw BadInput(
        fmt::format("{} holds run {}, and not run {}", path, saved_->metadata().id(), options.run));
  saved_->use_threads(usable_cores());
  warn_once(migrate::describe(*saved_, clues));
  same.run = saved_->metadata().id();
  saved_->set_reopen([same] { return OpenedRun(same).saved(); });
}

uint32_t OpenedRun::copies() const {
  const size_t replicas = std::max(nodes_, saved_->replicas().size());
  return on_cluster() || replicas > 1 ? redundancy_of(saved_->definition(), replicas).copies : 1;
}

void OpenedRun::report_faults() const {
  for (const CopyFault& fault : saved_->faults())
    fmt::print(stderr, "halo: {}; another copy was read\n", fault.text());
}

}  // namespace halo
