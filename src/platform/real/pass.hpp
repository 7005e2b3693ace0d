// The *pass*: a word in a caller's first bytes, by which a port knows a holder of the key before any
// handshake. It opens nothing, and it travels in the clear.
//
//     "halo-"   a ticket               a random number   a keyed hash of all that
//               8 hexadecimal digits         16                    32
//
// A pass is *fresh* if the port has not seen its number, and gave its *ticket* to the caller's host. A ticket
// lasts only as long as the port remembers the numbers that came with it. So an overheard pass is of no use
// later, nor from another host, and no clock is involved. The caller hashes the ticket with the address that
// it called, so whoever listens at one address cannot have passes made for another.
//
// A first call has no ticket. A port that is crowded turns it away with one, and keeps nothing of it.
#pragma once

#include <array>
#include <unordered_set>

#include "platform/real/asio.hpp"

namespace halo {

/// A caller may write it before the first byte of TLS.
std::string pass_for(asio::ssl::context& tls, std::string_view ticket = {});
/// Or call this before the handshake, which any server of TLS then accepts.
void show_pass(TlsStream& tls, std::string_view ticket = {});

/// The ticket for the next call to `called`, if these first bytes from it turn the caller away. Otherwise
/// empty.
std::string ticket_in(std::string_view answer, std::string_view called);
/// The same, once a handshake has failed.
std::string ticket_in(TlsStream& tls, std::string_view called);

/// One port's memory of the passes that it has been shown.
class PassChecker {
 public:
  /// So many of the latest fresh ones are remembered, and at most as many before them.
  static constexpr size_t remembered = 32'768;

  enum class Pass : uint8_t {
    none,
    stale,  ///< made with the key, but perhaps overheard
    fresh,
  };
  struct Verdict {
    Pass pass = Pass::none;
    size_t bytes_before_tls = 0;
  };

  /// `address` is the one by which callers know the port.
  PassChecker(asio::ssl::context& tls, std::string address);

  /// Uses up the pass, if it is fresh.
  Verdict check(std::string_view first_bytes, const asio::ip::address& host);
  /// What turns a caller from `host` away, and gives it a ticket.
  std::string refusal_for(const asio::ip::address& host) const;

 private:
  /// The time during which one set of tickets is given out.
  struct Period {
    Period();
    uint64_t salt;
    std::unordered_set<uint64_t> numbers;
  };

  std::string ticket_for(const asio::ip::address& host, const Period& period) const;
  bool is_new(uint64_t number);

  const std::array<unsigned char, 128> secret_;
  const std::string address_;
  Period latest_, earlier_;
};

}  // namespace halo
