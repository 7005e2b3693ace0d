// The Loop of a real process: Asio on the thread that calls run(), and two threads for work.
#pragma once

#include <memory>

#include "platform/loop.hpp"

namespace boost::asio {
class io_context;
}

namespace halo {

/// Make it before, and destroy it after, whatever uses it.
class RealLoop final : public Loop {
 public:
  RealLoop();
  ~RealLoop() override;

  Duration now() const override;
  Duration thread_time() const override;
  void serve_sockets() override;
  void after(Duration delay, Task task) override;
  void compute(Task work, Task done) override;
  void background(Task work, Task done) override;
  size_t background_threads() const override;
  /// Lets background work take up to so many threads. With more than one, it goes on after `run` returns.
  void widen_background(size_t threads);

  /// Runs callbacks until stop(); an exception from one leaves through here. May be called again.
  /// No `work` is running once it has returned, so whatever work refers to may then be destroyed.
  void run();

  /// Any thread may call these two.
  void stop();
  void post(Task task) override;

  /// Calls `handler` on the loop each time the process gets the signal.
  void on_signal(int signal, Task handler);

  boost::asio::io_context& context();
  /// For sockets that the compute thread is to serve. Ask for it before there is any work.
  boost::asio::io_context& compute_context();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace halo
