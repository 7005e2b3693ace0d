// The *pass*: a word in a caller's first bytes, by which a port knows a holder of the key before any
// handshake. It opens nothing, and it travels in the clear. So each call has a new one, which counts only
// once and only at the address that was called. No clock is involved.
//
//     "halo-"   the address called, hashed   a random number   a keyed hash of all that
//                  8 hexadecimal digits            16                    32
#pragma once

#include <array>
#include <set>
#include <unordered_set>

#include "platform/real/asio.hpp"

namespace halo {

/// A caller may write it before the first byte of TLS.
std::string pass_for(asio::ssl::context& tls, const Tcp::endpoint& called);
/// Or call this between connecting and the handshake, which any server of TLS then accepts.
void show_pass(TlsStream& tls);

/// One port's memory of the passes that it has been shown.
class PassChecker {
 public:
  /// So many of the latest are remembered, and at most as many before them.
  static constexpr size_t remembered = 32'768;

  struct Verdict {
    bool counts = false;
    size_t bytes_before_tls = 0;
    std::string called;  ///< the hashed address; empty unless the pass was made with the key
  };

  explicit PassChecker(asio::ssl::context& tls);

  /// Uses up the pass, if there is one. `local` is this end of the connection.
  Verdict check(std::string_view first_bytes, const Tcp::endpoint& local);
  /// A caller with that verdict has proved the key. So the address that it called leads here, as one does
  /// through NAT, and passes for it count from now on.
  void confirm(const Verdict& verdict);

 private:
  bool is_new(uint64_t number);

  const std::array<unsigned char, 128> secret_;
  std::set<std::string> own_addresses_;
  std::unordered_set<uint64_t> latest_, earlier_;
};

}  // namespace halo
