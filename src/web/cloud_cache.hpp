// Keeps a few point clouds for all viewers, and limits how much reading new ones may slow a run.
#pragma once

#include <chrono>
#include <deque>
#include <mutex>

#include "output/saved_run.hpp"
#include "web/bulletin.hpp"
#include "web/point_cloud.hpp"

namespace halo::web {

/// How long to wait after a reading that took `seconds`, of a save with `bytes`, while the run is active.
double pause_seconds(double seconds, uint64_t bytes);

class CloudCache {
 public:
  /// Called anew for each cloud, since the saves that an open run lists are not deleted.
  using Open = std::function<std::shared_ptr<SavedRun>()>;

  /// `bulletin` must outlive this.
  CloudCache(const Bulletin& bulletin, Open open, uint64_t most_points)
      : bulletin_(bulletin), open_(std::move(open)), most_points_(most_points) {}

  /// The cloud of one of the latest run's frames, or else the newest cloud. First reads the frame, or the
  /// last one, if the pace allows and no other thread is reading. Null if there is none yet.
  /// `film` is as in PointCloud. Any thread may call it.
  std::shared_ptr<const PointCloud> find(std::optional<uint64_t> step, const std::string& film = "");

  /// Why the last reading failed. Empty if it did not.
  std::string trouble();

 private:
  std::shared_ptr<const PointCloud> held_of(uint64_t run, std::optional<uint64_t> step,
                                            const std::string& film);
  void hold(PointCloud cloud);
  void read(uint64_t run_id, std::optional<uint64_t> step, const std::string& film);
  PointCloud read_recorded(SavedRun& run, uint64_t step, const std::string& film, uint64_t& bytes) const;
  PointCloud read_frame(SavedRun& run, const Manifest& frame);

  const Bulletin& bulletin_;
  Open open_;
  uint64_t most_points_;

  std::mutex reading_;  ///< guards the next three
  std::chrono::steady_clock::time_point next_reading_;
  ModelPtr model_;  ///< is kept, since a plug-in is never unloaded
  uint64_t run_of_model_ = 0;

  std::mutex holding_;  ///< guards the rest
  std::string trouble_;
  std::deque<std::shared_ptr<const PointCloud>> clouds_;  ///< of one run, the last that was asked for first
};

}  // namespace halo::web
