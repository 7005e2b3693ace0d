#include "web/cloud_cache.hpp"

#include <spdlog/spdlog.h>

namespace halo::web {
namespace {

using Clock = std::chrono::steady_clock;

constexpr double least_pause_seconds = 2;

Clock::time_point after_reading(double bytes) {
  const std::chrono::duration<double> pause(
      std::max(least_pause_seconds, bytes / CloudCache::bytes_per_second));
  return Clock::now() + std::chrono::duration_cast<Clock::duration>(pause);
}

}  // namespace

std::shared_ptr<const PointCloud> CloudCache::latest() {
  const RunStatus run =
      bulletin_.read([](const News& news) { return news.run() ? *news.run() : RunStatus(); });
  const std::unique_lock reading(reading_, std::try_to_lock);
  const std::shared_ptr<const PointCloud> held = held_of(run.run());
  const bool outdated = run.has_saved_step() && (!held || held->step < run.saved_step());
  if (!reading || !outdated) return held;
  const bool paced = run.phase() == RUN_ACTIVE || last_reading_failed_;
  if (!paced || Clock::now() >= next_reading_) read_next();
  return held_of(run.run());
}

std::shared_ptr<const PointCloud> CloudCache::held_of(uint64_t run) {
  const std::lock_guard lock(holding_);
  return cloud_ && cloud_->run == run ? cloud_ : nullptr;
}

void CloudCache::read_next() {
  last_reading_failed_ = false;
  try {
    const std::shared_ptr<SavedRun> run = open_();
    if (!model_ || run_of_model_ != run->record().id()) model_ = run->model();
    run_of_model_ = run->record().id();
    const auto cloud = std::make_shared<PointCloud>(read_cloud(*run, model_->world, limits_));
    next_reading_ = after_reading(cloud->share_read * static_cast<double>(cloud->saved_bytes));
    const std::lock_guard lock(holding_);
    cloud_ = cloud;
  } catch (const std::exception& error) {
    spdlog::warn("cannot read a sample of the saved step: {}", error.what());
    last_reading_failed_ = true;
    next_reading_ = after_reading(static_cast<double>(limits_.read_bytes) / 4);
  }
}

}  // namespace halo::web
