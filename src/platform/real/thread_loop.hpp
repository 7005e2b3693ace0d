// The SideLoop of a real process.
#pragma once

#include <exception>

#include "platform/real/work_thread.hpp"
#include "platform/side_loop.hpp"

namespace halo {

class ThreadLoop final : public SideLoop {
 public:
  ThreadLoop(Loop& main, const char* name) : SideLoop(main), thread_(name) {}

  /// An exception from the task leaves through the main loop.
  void post(Task task) override {
    thread_.push([this, task = std::move(task)] {
      try {
        task();
      } catch (...) {
        on_main([error = std::current_exception()] { std::rethrow_exception(error); });
      }
    });
  }

 private:
  WorkThread thread_;
};

}  // namespace halo
