#include "cli/news_desk.hpp"

#include <set>
#include <thread>

#include "access/opened_run.hpp"
#include "access/run_folder.hpp"
#include "cli/shown_status.hpp"
#include "output/archive.hpp"

namespace halo::cli {
namespace {

constexpr auto status_period = std::chrono::seconds(2);

uint64_t events_heard(const web::Bulletin& bulletin) {
  return bulletin.read([](const web::News& news) { return news.story.events(); });
}

uint64_t progress_heard(const web::Bulletin& bulletin) {
  return bulletin.read([](const web::News& news) -> uint64_t {
    const SavedStep& latest = news.story.latest();
    return latest.digest().empty() ? 0 : latest.step() + 1;
  });
}

/// Throws once the cluster does not answer.
void follow_cluster(const ClusterOptions& source, web::Bulletin& bulletin, const std::stop_token& stop) {
  EventPrinter printer(/*json=*/false);
  ClusterConnection connection(source, printer);
  std::set<uint64_t> watched;
  while (!stop.stop_requested()) {
    const auto cluster = connection.ask<ClusterStatus>(&Client::status);
    bulletin.post(cluster);
    const RunStatus run = cluster.runs().empty() ? RunStatus() : *cluster.runs().rbegin();
    const uint64_t id = run.run(), heard = events_heard(bulletin);
    if (heard < run.announcements() && watched.insert(id).second) {
      const auto post = [&bulletin, id](const auto& event) { bulletin.post(id, event); };
      connection.client().watch({.run = id,
                                 .from_event = heard,
                                 .cursor_progress = progress_heard(bulletin),
                                 .saved = post,
                                 .recovery = post,
                                 .ended = [&watched, id](const auto&) { watched.erase(id); }});
    }
    connection.loop().after(status_period, [&] { connection.loop().stop(); });
    connection.loop().run();
  }
}

void read_at_rest(const ClusterOptions& source, web::Bulletin& bulletin) {
  const std::shared_ptr<SavedRun> run = OpenedRun({.place = source}).saved();
  ClusterStatus cluster;
  RunStatus& status = *cluster.add_runs() = status_of(run->metadata());
  if (status.phase() == RUN_ACTIVE) status.set_phase(RUN_STOPPED);
  if (is_archive(source.cluster)) {
    status.set_phase(status_of_archive(run->metadata()).phase());
    status.clear_figures();  // An archive does not say what its steps cost.
  }
  // The path may now lead to an earlier step of the same run, whose story is then told anew.
  if (status.saved_step() + 1 < progress_heard(bulletin)) bulletin.post(ClusterStatus());
  bulletin.post(cluster);
  const uint64_t heard = events_heard(bulletin);
  if (heard >= status.announcements()) return;
  uint64_t number = 0;
  run->for_each_event([&](const RunEvent& event) {
    if (number++ < heard) return;
    if (event.has_saved()) bulletin.post(status.run(), event.saved());
    if (event.has_recovery()) bulletin.post(status.run(), event.recovery());
  });
}

void gather_once(const ClusterOptions& source, web::Bulletin& bulletin, const std::stop_token& stop) {
  if (is_archive(source.cluster)) return read_at_rest(source, bulletin);
  try {
    follow_cluster(source, bulletin, stop);
  } catch (const RunAtRest&) {
    read_at_rest(source, bulletin);
  }
}

}  // namespace

void gather_news(const ClusterOptions& source, web::Bulletin& bulletin, const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    try {
      gather_once(source, bulletin, stop);
    } catch (const std::exception& error) {
      bulletin.post_trouble(error.what());
    }
    std::this_thread::sleep_for(status_period);
  }
}

}  // namespace halo::cli
