#include "cli/opened_run.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <thread>

#include "cli/commands/commands.hpp"
#include "cli/local/run_folder.hpp"
#include "keeper/cluster_file.hpp"
#include "output/archive.hpp"

namespace halo::cli {
namespace {

constexpr std::chrono::seconds time_for_news_of_a_loss{1};

/// A run that goes on may delete its last save between the reading of its record and that of its files.
SavedRun open_folder(const RunFolder& folder) {
  for (int attempts_left = 100;; --attempts_left) {
    const std::optional<RunRecord> record = folder.record();
    if (!record) throw BadInput(fmt::format("the run in {} has saved nothing", folder.path().string()));
    SavedRun run = SavedRun::in_folders(folder.data_folders(), *record);
    run.set_spare_model(folder.plugin());
    if (run.states().empty() || attempts_left == 0) return run;
    const uint32_t copies = redundancy_of(run.definition(), run.holders().size()).copies;
    if (count_copies(run.state().pieces, run.holders()).copies >= copies) return run;
    if (status_of(folder.record().value_or(*record)).saved_step() == status_of(*record).saved_step())
      return run;
  }
}

/// How many nodes the run last had. Failing its cluster file, it had as many as its last save had copies.
size_t nodes_of(const RunFolder& folder, const SavedRun& run) {
  try {
    const ClusterFile file = read_cluster_file(folder.cluster_file());
    return file.keepers.size() + file.other_nodes.size();
  } catch (const std::runtime_error&) {
    return run.record().last_saved().copies();
  }
}

struct Link {
  explicit Link(const ClusterOptions& options) : connection(options, reporter) {}
  Reporter reporter{/*json=*/false};
  Connection connection;
};

/// Nodes learn that a copy is lost only by reading it. So all of the history is read first, and if a part is
/// lost, the next catalogue waits until it has been recomputed.
std::shared_ptr<SavedRun> open_on_cluster(const SourceOptions& options, bool with_history) {
  const auto link = std::make_shared<Link>(options.place);
  Connection& connection = link->connection;
  for (uint64_t id = options.run;; std::this_thread::sleep_for(time_for_news_of_a_loss)) {
    const auto catalogue = connection.ask<RunCatalogue>(
        [&](Client& client, auto done) { client.catalogue(id, done, with_history); });
    id = catalogue.run.id();
    const auto open = [&] {
      return std::make_shared<SavedRun>(
          SavedRun::Access{link, &connection.loop(), &connection.client().vault(), catalogue.holders},
          catalogue.run);
    };
    const std::vector<Piece> chapters = RunFiles::of(catalogue.run).chapters;
    if (!with_history || chapters.empty() || open()->verify(chapters).unreadable.empty()) return open();
  }
}

}  // namespace

void SourceOptions::add_to(CLI::App& command) {
  place.add_to(command, /*positional=*/true);
  command.get_option("--cluster")
      ->description("The folder of a run, an archive, or a running cluster's file");
  add_number(command, "--run", run, "Which of a cluster's runs (default: the latest)", 1);
}

OpenedRun::OpenedRun(const SourceOptions& options, bool with_history) {
  const std::string& path = options.place.cluster;
  std::error_code unreadable;
  if (is_archive(path)) {
    if (RunFolder::holds_run(path)) {
      throw BadInput(fmt::format(
          "{} holds both an archive and a run: move archive.record and vault/ to a folder of their own",
          path));
    }
    saved_ = std::make_shared<SavedRun>(open_archive(path));
  } else if (!std::filesystem::is_regular_file(path, unreadable)) {
    const RunFolder folder = RunFolder::existing(path);
    saved_ = std::make_shared<SavedRun>(open_folder(folder));
    nodes_ = nodes_of(folder, *saved_);
  } else {
    on_cluster_ = true;
    saved_ = open_on_cluster(options, with_history);
  }
  if (options.run != 0 && saved_->record().id() != options.run)
    throw BadInput(fmt::format("{} holds run {}, and not run {}", path, saved_->record().id(), options.run));
}

uint32_t OpenedRun::copies() const {
  const size_t holders = std::max(nodes_, saved_->holders().size());
  return on_cluster_ || holders > 1 ? redundancy_of(saved_->definition(), holders).copies : 1;
}

void OpenedRun::report_faults() const {
  for (const CopyFault& fault : saved_->faults())
    fmt::print(stderr, "halo: {}; another copy was read\n", fault.text());
  if (const std::vector<std::string>& fields = saved_->model()->bit_fields; !fields.empty()) {
    fmt::print(stderr,
               "halo: the bit-fields {} are left out, since the run's plug-in does not know where they are\n",
               fmt::join(fields, ", "));
  }
}

}  // namespace halo::cli
