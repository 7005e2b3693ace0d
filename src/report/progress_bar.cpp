#include "report/progress_bar.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>

namespace halo {
namespace {

constexpr int bar_width = 24;
constexpr auto rate_window = std::chrono::seconds(10);
constexpr const char* clear_line = "\r\033[K";

}  // namespace

ProgressBar::ProgressBar() : on_terminal_(isatty(STDERR_FILENO) != 0) {}

void ProgressBar::draw(uint64_t step, uint64_t last_step) {
  if (!on_terminal_ || last_step == 0) return;
  last_step = std::max(step, last_step);
  const auto filled =
      static_cast<size_t>(bar_width * static_cast<double>(step) / static_cast<double>(last_step));
  std::string line = fmt::format("[{:{}}] step {}/{}", std::string(filled, '='), bar_width, step, last_step);
  if (const double rate = steps_per_second(step); rate > 0) {
    line += fmt::format(", {:.{}f} steps/s, {} left", rate, rate < 10 ? 2 : 0,
                        duration_text(static_cast<double>(last_step - step) / rate));
  }
  fmt::print(stderr, "{}{}", clear_line, line);
  drawn_ = true;
}

void ProgressBar::erase() {
  if (drawn_) std::fputs(clear_line, stderr);
  drawn_ = false;
}

double ProgressBar::steps_per_second(uint64_t step) {
  const auto now = std::chrono::steady_clock::now();
  if (!samples_.empty() && step < samples_.back().step) samples_.clear();
  samples_.push_back({now, step});
  while (samples_.size() > 2 && now - samples_[1].time > rate_window) samples_.pop_front();
  const double seconds = std::chrono::duration<double>(now - samples_.front().time).count();
  return seconds > 0 ? static_cast<double>(step - samples_.front().step) / seconds : 0;
}

std::string duration_text(double seconds) {
  if (seconds < 60) return fmt::format("{:.1f} s", seconds);
  const auto whole = static_cast<uint64_t>(std::min(seconds, 1e18));
  if (whole < 3600) return fmt::format("{} min {} s", whole / 60, whole % 60);
  return fmt::format("{} h {} min", whole / 3600, whole % 3600 / 60);
}

}  // namespace halo
