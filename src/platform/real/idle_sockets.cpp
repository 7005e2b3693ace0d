#include "platform/real/idle_sockets.hpp"

namespace halo {
namespace {

/// A poll that finds nothing takes about a microsecond.
constexpr std::chrono::microseconds time_between_polls(200);

}  // namespace

uint64_t IdleSockets::interrupt() {
  const uint64_t next_wait = ++latest_wait_;
  asio::post(context_, [] {});
  return next_wait;
}

void IdleSockets::wait_after_tasks(WorkThread& thread) {
  thread.push([this, wait = interrupt()] {
    const std::scoped_lock lock(serving_);
    while (latest_wait_ == wait && !paused_) context_.run_one();
  });
}

void IdleSockets::pause() {
  paused_ = true;
  interrupt();
}

void IdleSockets::resume(WorkThread& thread) {
  paused_ = false;
  wait_after_tasks(thread);
}

void IdleSockets::poll() {
  const std::unique_lock lock(serving_, std::try_to_lock);
  const auto now = std::chrono::steady_clock::now();
  if (!lock || now < next_poll_) return;
  next_poll_ = now + time_between_polls;
  context_.poll();
}

}  // namespace halo
