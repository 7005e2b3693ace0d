// Keeps one point cloud for all viewers, and limits how much reading new ones may cost the nodes.
#pragma once

#include <chrono>
#include <mutex>

#include "web/bulletin.hpp"
#include "web/point_cloud.hpp"

namespace halo::web {

class CloudCache {
 public:
  /// The mean pace of reading while the run is active.
  static constexpr double bytes_per_second = 2e6;

  /// Called anew for each cloud, since the saves that an open run lists are not deleted.
  using Open = std::function<std::shared_ptr<SavedRun>()>;

  /// `bulletin` must outlive this.
  CloudCache(const Bulletin& bulletin, Open open, CloudLimits limits)
      : bulletin_(bulletin), open_(std::move(open)), limits_(limits) {}

  /// First reads a new one, if a later step is saved, the pace allows, and no other thread is at it.
  /// Null if there is none of the latest run. Any thread may call it.
  std::shared_ptr<const PointCloud> latest();

 private:
  std::shared_ptr<const PointCloud> held_of(uint64_t run);
  void read_next();

  const Bulletin& bulletin_;
  Open open_;
  CloudLimits limits_;

  std::mutex reading_;  ///< guards the next four
  std::chrono::steady_clock::time_point next_reading_;
  bool last_reading_failed_ = false;
  ModelPtr model_;  ///< is kept, since a plug-in is never unloaded
  uint64_t run_of_model_ = 0;

  std::mutex holding_;
  std::shared_ptr<const PointCloud> cloud_;
};

}  // namespace halo::web
