// An HTTP server that reads only a request's head, and only so much of it, for only so long.
//
// The library alone would buffer a chunked body, or a line or a list of headers, of any length before it
// calls a handler, and so before the token is checked. Here it never reads from the socket: it parses a head
// that has been read already, and sees no body. Each connection carries one request.
#pragma once

#include <httplib.h>

namespace halo::web {

class BoundedServer final : public httplib::Server {
 public:
  BoundedServer();

 private:
  bool process_and_close_socket(socket_t socket) override;
};

}  // namespace halo::web
