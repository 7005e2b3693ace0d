// The HTTP server of the live page. It only ever reads.
//
//   /                    the page, whose files are built into the program and hold no data
//   /news                News::to_json
//   /cloud               a CloudView of the latest step, or of ?step=N. It takes cut, colour, grid and any
//                        number of hide. No content if there is no such cloud yet, or &have=RUN-STEP names
//                        it. The header Halo-Trouble then says why a reading failed
//   /metrics             for Prometheus
#pragma once

#include <memory>
#include <string>

#include "web/cloud_cache.hpp"

namespace httplib {
class Server;
}

namespace halo::web {

std::string random_token();

class Server {
 public:
  /// Data is given only for "Authorization: Bearer `token`", even on loopback, which every user of the
  /// machine can reach.
  /// `bulletin` and `clouds` must outlive this.
  Server(const Bulletin& bulletin, CloudCache& clouds, const std::string& token);
  ~Server();

  /// Returns the port, which is a free one if 0 is given. Throws BadInput.
  int bind(const std::string& host, int port);
  /// Returns only if the socket fails.
  void run();

 private:
  std::unique_ptr<httplib::Server> http_;
};

}  // namespace halo::web
