// Threads that serve sockets beside the loop. Sending and encrypting a large machine's save, or its halos,
// is work for several.
#pragma once

#include <list>
#include <thread>

#include "platform/real/asio.hpp"

namespace halo {

class SocketThreads {
 public:
  explicit SocketThreads(size_t most) : most_(most) {}

  /// Gives out the threads in turn, and starts each when it is first needed. Null if there may be none.
  asio::io_context* next() {
    if (most_ == 0) return nullptr;
    if (threads_.size() < most_) return &threads_.emplace_back().context;
    threads_.splice(threads_.end(), threads_, threads_.begin());
    return &threads_.back().context;
  }

 private:
  struct Thread {
    Thread() { pthread_setname_np(thread.native_handle(), "halo-sockets"); }
    ~Thread() {
      context.stop();
      thread.join();
    }

    asio::io_context context{1};
    asio::executor_work_guard<asio::io_context::executor_type> even_when_idle{context.get_executor()};
    std::thread thread{[this] { context.run(); }};
  };

  size_t most_;
  std::list<Thread> threads_;
};

}  // namespace halo
