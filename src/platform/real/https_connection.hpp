// A kept-alive HTTP connection over TLS, for one request at a time.
#pragma once

#include "platform/real/asio.hpp"

namespace halo {

/// No callback is made once the connection has been destroyed, which any of them may do.
/// Nothing here times out while the peer's kernel answers: that is for the owner to do.
class HttpsConnection {
 public:
  struct Request {
    std::string path;
    std::string body;
    std::vector<std::pair<std::string, std::string>> headers;
  };
  /// std::nullopt: the connection has failed, or the reply that was being streamed has ended.
  using Receiver = std::function<void(std::optional<std::string>)>;

  HttpsConnection(asio::io_context& context, asio::ssl::context& tls, Address endpoint);
  ~HttpsConnection();

  void connect(const std::function<void(bool connected)>& done);
  /// Gives the whole body of the reply, whatever its status.
  void post(const Request& request, Receiver receiver);
  /// Gives each part of the body as it comes.
  void post_and_stream(const Request& request, Receiver receiver);

  const Address& endpoint() const;
  /// Between requests: whether the peer has kept its end open.
  bool is_usable() const;

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace halo
