// `halo reclaim`: waits for a cloud's notice that this machine will go, and drains its node by that deadline.
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <csignal>
#include <thread>

#include "access/cluster_connection.hpp"
#include "cli/commands/commands.hpp"
#include "cli/options/cluster_flags.hpp"
#include "cli/reclaim_notices.hpp"
#include "host/machine.hpp"

namespace halo::cli {
namespace {

struct ReclaimOptions {
  ClusterOptions cluster;
  std::vector<std::string> nodes;
  std::optional<std::string> cloud, url;
};

constexpr std::chrono::seconds time_between_asks(1);

/// A service that fails may give notice later, so this never gives up. It says when the trouble changes.
double await_seconds_left(ReclaimNotices& notices) {
  for (std::string trouble;; std::this_thread::sleep_for(time_between_asks)) {
    try {
      // The notice may have come just after the last question.
      if (const auto left = notices.ask()) return std::max((*left - time_between_asks).count(), 1.0);
      if (!std::exchange(trouble, "").empty()) spdlog::info("{} answers again", notices.url());
    } catch (const std::exception& error) {
      if (std::exchange(trouble, error.what()) != error.what())
        spdlog::warn("no notice can be read from {}: {}", notices.url(), trouble);
    }
  }
}

void reclaim(const ReclaimOptions& options) {
  ReclaimNotices notices(options.cloud, options.url);
  const ClusterFile cluster = read_cluster_file(options.cluster.cluster);
  const std::vector<std::string> nodes =
      options.nodes.empty() ? std::vector{own_address(cluster)} : options.nodes;
  std::signal(SIGPIPE, SIG_IGN);
  spdlog::info("asking {} for a notice, to drain {}", notices.url(), fmt::join(nodes, ", "));
  const double seconds = await_seconds_left(notices);
  spdlog::info("this machine goes in {:.0f} s", seconds);

  // The nodes of a machine have one deadline, so they are drained side by side.
  EventPrinter printer(false);
  ClusterConnection connection(options.cluster, printer);
  size_t unanswered = nodes.size();
  std::vector<std::string> refusals;
  for (const std::string& node : nodes) {
    const auto done = [&, node](const Answer<ClusterStatus>& answer) {
      answer.refusal ? refusals.push_back(answer.refusal->text) : spdlog::info("{} is drained", node);
      if (--unanswered == 0) connection.loop().stop();
    };
    connection.client().drain(node, done, seconds);
  }
  while (unanswered != 0) connection.loop().run();
  if (!refusals.empty()) throw std::runtime_error(fmt::format("{}", fmt::join(refusals, "; ")));
}

}  // namespace

void add_reclaim_command(CLI::App& app) {
  auto [command, options] =
      add_command(app, "reclaim", "Drain this machine's node when its cloud gives notice",
                  "halo reclaim --cloud aws --cluster cluster.toml", reclaim);
  command.add_option("nodes", options.nodes,
                     "Their names or addresses (default: as `halo node` would choose)");
  command
      .add_option("--cloud", options.cloud,
                  fmt::format("One of {}", fmt::join(ReclaimNotices::clouds(), ", ")))
      ->type_name("NAME");
  command.add_option("--url", options.url, "Where to ask, in the place of the cloud's usual address")
      ->type_name("URL");
  add_options(command, options.cluster);
}

}  // namespace halo::cli
