// What is known of a cluster and its latest run. One thread writes it as news comes, and any may read it,
// so that no reader ever causes a request to the cluster.
#pragma once

#include <functional>
#include <mutex>
#include <string>

#include "web/run_story.hpp"

namespace halo::web {

/// The steps of which a picture can be had, rising: the saved steps that are kept or, of the recorded
/// frames that are called `film`, the last and at most 1,000 evenly spaced ones.
std::vector<uint64_t> frames_of(const RunStatus& run, const std::string& film = "");

struct News {
  ClusterStatus cluster;
  RunStory story;  ///< of the latest run
  /// Why `cluster` is out of date. Empty if it is not.
  std::string trouble = "the cluster has not answered yet";

  /// Null if the cluster has none.
  const RunStatus* run() const { return cluster.runs().empty() ? nullptr : &*cluster.runs().rbegin(); }
  /// For the page.
  std::string to_json() const;
};

class Bulletin {
 public:
  /// If its latest run is another than before, the story starts anew.
  void post(ClusterStatus cluster);
  /// Ignored unless `run` is the latest.
  void post(uint64_t run, const SavedStep& saved);
  void post(uint64_t run, const Rollback& recovery);
  void post_trouble(std::string trouble);

  /// Calls `reader` with the news, which does not change meanwhile.
  template <class Reader>
  auto read(Reader reader) const {
    const std::lock_guard lock(mutex_);
    return std::invoke(reader, news_);
  }

 private:
  bool is_latest(uint64_t run) const { return news_.run() != nullptr && news_.run()->run() == run; }

  mutable std::mutex mutex_;
  News news_;
};

}  // namespace halo::web
