#include "web/cloud_cache.hpp"

#include <spdlog/spdlog.h>

#include "output/recorded/series.hpp"
#include "web/cloud_sampler.hpp"

namespace halo::web {
namespace {

using Clock = std::chrono::steady_clock;
using Seconds = std::chrono::duration<double>;

constexpr size_t most_held_bytes = size_t{256} << 20;
constexpr size_t most_held_clouds = 1000;

}  // namespace

/// A reading cannot hold the run up for longer than it lasts, so 50 times that bounds the cost at 2% on any
/// hardware. But a reading that waited for a silent replica cost nothing meanwhile, and 2 MB/s is slow enough
/// even if a single core has to send every byte.
double pause_seconds(double seconds, uint64_t bytes) {
  return std::max(2.0, std::min(50 * seconds, static_cast<double>(bytes) / 2e6));
}

std::shared_ptr<const PointCloud> CloudCache::find(std::optional<uint64_t> step, const std::string& film) {
  const RunStatus run =
      bulletin_.read([](const News& news) { return news.run() ? *news.run() : RunStatus(); });
  const std::vector<uint64_t> frames = frames_of(run, film);
  const std::unique_lock reading(reading_, std::try_to_lock);
  if (run.phase() != RUN_ACTIVE) {  // Its path may now lead to an earlier step.
    const std::lock_guard lock(holding_);
    std::erase_if(clouds_, [&](const auto& cloud) { return cloud->step > run.saved_step(); });
  }
  std::shared_ptr<const PointCloud> held = held_of(run.run(), step, film);
  const bool lacking = step ? !held && std::ranges::binary_search(frames, *step)
                            : !frames.empty() && (!held || held->step < frames.back());
  if (!reading || !lacking) return held;
  const bool paced = run.phase() == RUN_ACTIVE || !trouble().empty();
  if (!paced || Clock::now() >= next_reading_)
    read(run.run(), step || film.empty() ? step : frames.back(), film);
  return held_of(run.run(), step, film);
}

std::string CloudCache::trouble() {
  const std::lock_guard lock(holding_);
  return trouble_;
}

std::shared_ptr<const PointCloud> CloudCache::held_of(uint64_t run, std::optional<uint64_t> step,
                                                      const std::string& film) {
  const std::lock_guard lock(holding_);
  const auto rank = [&](const auto& cloud) {
    return std::pair(cloud->run == run && cloud->film == film && cloud->step == step.value_or(cloud->step),
                     cloud->step);
  };
  const auto found = std::ranges::max_element(clouds_, {}, rank);
  if (found == clouds_.end() || !rank(*found).first) return nullptr;
  std::rotate(clouds_.begin(), found, found + 1);
  return clouds_.front();
}

void CloudCache::hold(PointCloud cloud) {
  const std::lock_guard lock(holding_);
  trouble_.clear();
  std::erase_if(clouds_, [&](const auto& other) {
    return other->run != cloud.run || (other->step == cloud.step && other->film == cloud.film);
  });
  clouds_.push_front(std::make_shared<const PointCloud>(std::move(cloud)));
  size_t bytes = 0;
  for (const auto& held : clouds_) bytes += held->bytes();
  for (; clouds_.size() > 2 && (bytes > most_held_bytes || clouds_.size() > most_held_clouds);
       clouds_.pop_back())
    bytes -= clouds_.back()->bytes();
}

void CloudCache::read(uint64_t run_id, std::optional<uint64_t> step, const std::string& film) {
  Clock::time_point began = Clock::now();
  uint64_t bytes = 0;
  try {
    const std::shared_ptr<SavedRun> run = open_();
    if (run->metadata().id() != run_id) return;  // The bulletin has yet to hear of this one.
    if (!model_ || run_of_model_ != run->metadata().id()) model_ = run->model();
    run_of_model_ = run->metadata().id();
    const Manifest* saved = film.empty() ? &run->state(step) : nullptr;
    if (saved != nullptr) bytes = saved->bytes();
    began = Clock::now();
    hold(saved != nullptr ? read_frame(*run, *saved) : read_recorded(*run, step.value(), film, bytes));
  } catch (const std::exception& error) {
    spdlog::warn("cannot read a sample of the saved step: {}", error.what());
    const std::lock_guard lock(holding_);
    trouble_ = error.what();
  }
  const Seconds pause(pause_seconds(Seconds(Clock::now() - began).count(), bytes));
  next_reading_ = Clock::now() + std::chrono::duration_cast<Clock::duration>(pause);
}

PointCloud CloudCache::read_recorded(SavedRun& run, uint64_t step, const std::string& film,
                                     uint64_t& bytes) const {
  const RecordedSeries series(run, film);
  CloudSampler sampler(
      std::make_shared<const Model>(Model{.world = series.world(), .domain = model_->domain}), most_points_);
  uint64_t agents = 0;
  series.for_each_chunk(step, [&](const ChunkView& chunk) {
    sampler.add(chunk);
    agents += chunk.agents();
    bytes += packed_bytes(series.world(), chunk);
  });
  PointCloud cloud = std::move(sampler).finish();
  cloud.run = run.metadata().id();
  cloud.step = step;
  cloud.agents = agents;
  for (const RecordPlanPtr plan = record_plan_of(run); const RecordPlan::Series& one : plan->series) {
    if (one.name == film) cloud.recorded_share = one.sample;
  }
  cloud.film = film;
  return cloud;
}

PointCloud CloudCache::read_frame(SavedRun& run, const Manifest& frame) {
  CloudSampler sampler(model_, most_points_);
  ChunkStream chunks(run, frame.shards, {everywhere}, [&] { return sampler.thinning(); });
  for (Bytes chunk; !(chunk = chunks.next()).empty();) sampler.add(unpack(model_->world, chunk));

  PointCloud cloud = std::move(sampler).finish();
  cloud.run = run.metadata().id();
  cloud.step = frame.id.step;
  cloud.agents = frame.agents;
  const Ownership& ownership = run.listing(frame.id).ownership;
  if (frame.id == run.state_id() && !ownership.layout().empty()) {
    cloud.layout = Layout::parse(view_of(ownership.layout()));
    cloud.owners.assign(ownership.nodes().begin(), ownership.nodes().end());
  }
  return cloud;
}

}  // namespace halo::web
