// Looks up the names of hosts, side by side. The name of a machine that is switched off may take seconds to
// fail, and Asio's own resolver would make all others wait behind it.
#pragma once

#include <deque>
#include <map>
#include <mutex>

#include "platform/real/asio.hpp"

namespace halo {

/// One for each io_context, from asio::use_service. Use it only on that context's thread.
class NameLookups final : public asio::execution_context::service {
 public:
  using Executor = Tcp::socket::executor_type;
  using Done = std::function<void(SocketError, const asio::ip::address&)>;

  static inline asio::execution_context::id id;
  explicit NameLookups(asio::execution_context& context) : service(context) {}

  /// `executor` is the context's, and calls `done` later.
  void look_up(const Executor& executor, const std::string& host, Done done);

 private:
  /// A thread cannot be interrupted, so it may outlive the context.
  struct WayBack {
    std::mutex mutex;
    bool is_open = true;
  };

  void shutdown() override;
  void begin_next(const Executor& executor);
  void end(const Executor& executor, const std::string& host, SocketError error, const asio::ip::address& ip);

  std::map<std::string, std::vector<Done>> waiting_;  ///< by host
  std::deque<std::string> queued_;                    ///< those of them that have no thread yet
  std::shared_ptr<WayBack> way_back_ = std::make_shared<WayBack>();
};

}  // namespace halo
