#include "access/cluster_connection.hpp"

#include <fmt/format.h>

#include <thread>

#include "access/run_folder.hpp"
#include "base/release.hpp"
#include "cluster/latest_runs.hpp"
#include "host/machine.hpp"

namespace halo {
namespace {

constexpr auto hold_up_worth_telling = std::chrono::seconds(3);

constexpr auto folder_check_interval = std::chrono::milliseconds(250);

void require_going_on(const RunFolder& folder) {
  if (folder.in_use()) return;
  throw RunAtRest(fmt::format("the run in {} is not going on. {}", folder.path().string(), folder.advice()));
}

/// Nothing while its cluster file is being replaced.
std::optional<std::string> cluster_of(const RunFolder& folder) {
  try {
    return read_cluster_file(folder.cluster_file()).identity;
  } catch (const BadInput&) {
    return std::nullopt;
  }
}

void keep_requiring_going_on(Loop& loop, const RunFolder& folder, const std::string& cluster) {
  require_going_on(folder);
  if (cluster_of(folder) != cluster)
    throw std::runtime_error(
        fmt::format("the run in {} has been started again meanwhile", folder.path().string()));
  loop.after(folder_check_interval,
             [&loop, folder, cluster] { keep_requiring_going_on(loop, folder, cluster); });
}

ClusterFile cluster_named(const std::string& path) {
  if (!std::filesystem::is_directory(path)) return read_cluster_file(path);
  const RunFolder folder = RunFolder::existing(path);
  require_going_on(folder);
  return read_cluster_file(folder.cluster_file());
}

ClientOptions completed(ClientOptions options, const ClusterFile& cluster,
                        std::function<void(const std::string&)> waiting) {
  for (const Address& address : options.nodes) host_of(address);
  for (const Address& contact : cluster.contacts()) {
    if (std::ranges::count(options.nodes, contact) == 0) options.nodes.push_back(contact);
  }
  options.recall = [cluster] { return read_known_cluster(cluster.keys, cluster.identity); };
  options.waiting = std::move(waiting);
  return options;
}

}  // namespace

ClusterConnection::ClusterConnection(const ClusterOptions& options, EventPrinter& printer)
    : ClusterConnection(options, printer, cluster_named(options.cluster)) {}

ClusterConnection::ClusterConnection(const ClusterOptions& options, EventPrinter& printer,
                                     const ClusterFile& cluster)
    : ClusterConnection(cluster,
                        ClientOptions{.nodes = options.via,
                                      .patience = options.patience(),
                                      .watches_give_up = options.timeout_s.has_value(),
                                      // A client may well have keys that it can only read.
                                      .learned =
                                          [cluster](const KnownCluster& known) {
                                            update_known_cluster(cluster.keys, cluster.identity, known);
                                          }},
                        printer) {
  if (options.only_looks)
    client_.amend_requests([](wire::Request& request) { request.set_only_looks(true); });
  if (options.any_owner) act_for_any_owner();
  if (std::filesystem::is_directory(options.cluster)) {
    keep_requiring_going_on(loop_, RunFolder::existing(options.cluster), cluster.identity);
  }
}

ClusterConnection::ClusterConnection(const ClusterFile& cluster, ClientOptions options, EventPrinter& printer)
    : printer_(printer),
      network_(loop_,
               {.keys = keys_in(cluster.keys),
                .encrypt_bulk = cluster.encrypt_bulk,
                .called_other_release = std::bind_front(&ClusterConnection::note_other_release, this)}),
      client_(loop_, network_, completed(std::move(options), cluster, [this](const std::string& why) {
                tell_if_it_lasts(why);
              })) {
  loop_.widen_background(usable_cores());
  for (const Address& contact : cluster.contacts()) unrefused_contacts_.insert(contact);
}

void ClusterConnection::act_for_any_owner() {
  client_.amend_requests([](wire::Request& request) { request.set_any_owner(true); });
}

void ClusterConnection::note_other_release(const Address& node, uint32_t release) {
  other_release_ = fmt::format(
      "node {} runs {}, and this is version {}. Use the nodes' release, or stop them all and start them with "
      "this one: see docs/upgrading.md",
      node, release_with_number(release), halo_version);
  unrefused_contacts_.erase(node);
  if (unrefused_contacts_.empty()) loop_.post([this] { throw BadInput(other_release_); });
}

RunStatus ClusterConnection::status_of_run(uint64_t number) {
  const auto cluster = ask<ClusterStatus>(&Client::status);
  if (number == 0 && cluster.latest_runs_size() > 1)
    throw BadInput(ask_which_run(std::vector(cluster.latest_runs().begin(), cluster.latest_runs().end())));
  for (auto run = cluster.runs().rbegin(); run != cluster.runs().rend(); ++run) {
    if (number == 0 || run->run() == number) return *run;
  }
  RunStatus unknown;
  unknown.set_run(number);
  return unknown;
}

void require_asked_end(const RunStatus& run, const RunDefinition& asked) {
  const RunDefinition& now = run.definition();
  if (run.phase() != RUN_DONE) return;
  if (asked_steps_of(now) == asked_steps_of(asked) && now.passed_ending() == asked.passed_ending()) return;
  throw std::runtime_error(fmt::format("run {} was given another last step meanwhile, and is done at step {}",
                                       run.run(), run.saved_step()));
}

void ClusterConnection::follow(WatchOrder order, const RunDefinition* asked,
                               std::function<bool(bool, uint64_t)> is_news) {
  order.saved = [this, &is_news, also = order.saved](const SavedStep& saved) {
    if (is_news && !is_news(true, saved.step())) return;
    printer_.saved(saved);
    if (also) also(saved);
  };
  order.progress = [this, also = order.progress](uint64_t step) {
    printer_.progress(step);
    if (also) also(step);
  };
  order.recovery = [this, &is_news, also = order.recovery](const Rollback& recovery) {
    if (is_news && !is_news(false, recovery.from_step())) return;
    printer_.recovery(recovery);
    if (also) also(recovery);
  };
  const auto run = ask<RunStatus>([&](Client& client, auto done) {
    order.ended = done;
    client.watch(order);
  });
  if (asked != nullptr) require_asked_end(run, *asked);
  printer_.ended(run);
}

void ClusterConnection::raise(const Refusal& refusal) const {
  if (refusal.question) throw NeedsConsent(refusal.text, *refusal.question);
  if (refusal.bad_input) throw BadInput(refusal.text);
  throw std::runtime_error(refusal.text + (other_release_.empty() ? "" : ". Also, " + other_release_));
}

void ClusterConnection::tell_if_it_lasts(const std::string& reason) {
  obstacle_ = reason;
  if (reason.empty()) {
    told_obstacles_.clear();
    return hold_up_.cancel();
  }
  // Nodes may take turns to give different reasons, as the two sides of a partition do.
  loop_.after(hold_up_worth_telling, hold_up_.guard([this] {
    if (told_obstacles_.insert(obstacle_).second) printer_.note("Waiting: " + obstacle_);
  }));
}

void ask_whichever_cluster(const ClusterOptions& options, EventPrinter& printer,
                           const std::function<void(ClusterConnection&)>& ask) {
  const auto attempt = [&] {
    ClusterConnection connection(options, printer);
    ask(connection);
  };
  if (!std::filesystem::is_directory(options.cluster)) return attempt();
  const RunFolder folder = RunFolder::existing(options.cluster);
  for (Duration without_cluster{};; std::this_thread::sleep_for(folder_check_interval)) {
    const std::optional<std::string> cluster = cluster_of(folder);
    without_cluster = cluster ? Duration{} : without_cluster + folder_check_interval;
    try {
      return attempt();
    } catch (const RunAtRest&) {
      throw;
    } catch (const std::runtime_error&) {
      if (cluster ? cluster_of(folder) == cluster : without_cluster > options.patience()) throw;
    }
  }
}

}  // namespace halo
