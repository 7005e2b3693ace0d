#include "platform/real/real_loop.hpp"

#include <list>

#include "platform/real/asio.hpp"
#include "platform/real/idle_sockets.hpp"
#include "platform/real/work_thread.hpp"

namespace halo {
namespace {

void await_signal(asio::signal_set& signals, Loop::Task handler) {
  signals.async_wait([&signals, handler = std::move(handler)](SocketError error, int /*signal*/) {
    if (error) return;
    await_signal(signals, handler);
    handler();
  });
}

/// A rule may compute for minutes. A peer whose data was not read for so long would take the link for broken.
void stand_in_now_and_then(Loop& loop) {
  loop.after(std::chrono::milliseconds(500), [&loop] {
    stand_in_now_and_then(loop);
    loop.serve_sockets();
  });
}

}  // namespace

struct RealLoop::State {
  /// With a hint of one thread, what a task posts waits in a queue of its own until that task returns. A
  /// frame that the compute thread posted meanwhile then overtook the log that the loop had just sent.
  asio::io_context context{2};
  std::chrono::steady_clock::time_point origin = std::chrono::steady_clock::now();
  std::list<asio::signal_set> signals;
  std::optional<IdleSockets> compute_sockets;
  WorkThread compute{"halo-compute"};
  WorkThread background{"halo-background"};
  size_t background_threads = 1;

  void hand_over(WorkThread& thread, Task work, Task done) {
    thread.push([this, work = std::move(work), done = std::move(done)]() mutable {
      work();
      // `work` goes along, so that what it holds is destroyed on the loop.
      asio::post(context, [work = std::move(work), done = std::move(done)] { done(); });
    });
  }
};

RealLoop::RealLoop() : state_(std::make_unique<State>()) {}
RealLoop::~RealLoop() = default;

Duration RealLoop::now() const { return std::chrono::steady_clock::now() - state_->origin; }

Duration RealLoop::thread_time() const {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

void RealLoop::after(Duration delay, Task task) {
  if (delay <= Duration{}) return post(std::move(task));
  auto timer = std::make_unique<asio::steady_timer>(state_->context, delay);
  asio::steady_timer& armed = *timer;
  armed.async_wait([timer = std::move(timer), task = std::move(task)](SocketError) { task(); });
}

void RealLoop::compute(Task work, Task done) {
  state_->hand_over(state_->compute, std::move(work), std::move(done));
  if (state_->compute_sockets) state_->compute_sockets->wait_after_tasks(state_->compute);
}

void RealLoop::serve_sockets() {
  if (state_->compute_sockets) state_->compute_sockets->poll();
}

void RealLoop::background(Task work, Task done) {
  state_->hand_over(state_->background, std::move(work), std::move(done));
}

size_t RealLoop::background_threads() const { return state_->background_threads; }

void RealLoop::widen_background(size_t threads) {
  state_->background_threads = threads;
  state_->background.widen(threads);
}

void RealLoop::run() {
  struct Running {
    State& state;
    ~Running() {
      if (state.compute_sockets) state.compute_sockets->pause();
      state.compute.hold();
      if (state.background_threads == 1) state.background.hold();
      state.context.restart();
    }
  } const running{*state_};
  if (state_->compute_sockets) state_->compute_sockets->resume(state_->compute);
  state_->compute.release();
  state_->background.release();
  const auto even_when_idle = asio::make_work_guard(state_->context);
  state_->context.run();
}

void RealLoop::stop() { state_->context.stop(); }
void RealLoop::post(Task task) { asio::post(state_->context, std::move(task)); }

void RealLoop::on_signal(int signal, Task handler) {
  await_signal(state_->signals.emplace_back(state_->context, signal), std::move(handler));
}

asio::io_context& RealLoop::context() { return state_->context; }

asio::io_context& RealLoop::compute_context() {
  if (!state_->compute_sockets) {
    state_->compute_sockets.emplace().wait_after_tasks(state_->compute);
    stand_in_now_and_then(*this);
  }
  return state_->compute_sockets->context();
}

}  // namespace halo
