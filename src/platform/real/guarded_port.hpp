// A listening port on which callers without the key can neither take much nor keep the others out.
//
// A *stranger* is a caller that has not yet proved that it has the key. Only a few are held at a time.
// One whose pass counts (pass.hpp) is never closed to make room: if there are many such, the rest wait in the
// kernel's queue. All others are, so that queue keeps moving, and only a few of them in each second get the
// work of a handshake.
#pragma once

#include <map>
#include <set>

#include "platform/real/pass.hpp"

namespace halo {

/// All of it runs on the acceptor's thread.
class GuardedPort {
 public:
  using Place = uint64_t;
  /// Begins the handshake with a stranger that has spoken, and returns what breaks that off. The stranger
  /// holds its place until `admit` or `release`, or until the port has broken it off.
  using Answer = std::function<Loop::Task(Tcp::socket, Place)>;

  /// `patience` is for the whole handshake.
  GuardedPort(Tcp::acceptor acceptor, asio::ssl::context& tls, Duration patience, Answer answer);

  /// The stranger has proved the key.
  void admit(Place place);
  void release(Place place) { strangers_.erase(place); }

 private:
  using Clock = std::chrono::steady_clock;
  struct Stranger {
    Tcp::socket socket;  ///< until it is answered
    asio::steady_timer deadline;
    asio::ip::address host;
    Clock::time_point since;
    PassChecker::Verdict pass;
    Loop::Task break_off;
  };

  void pause(Duration duration);
  void accept_some();
  void take_in(Tcp::socket socket, const asio::ip::address& host);
  void listen_to(Place place);
  bool take_ration();
  /// Who must go to make room, if anyone.
  std::optional<Place> least_welcome() const;
  void evict(Place place);

  Tcp::acceptor acceptor_;
  asio::steady_timer pause_;
  PassChecker passes_;
  const Duration patience_;
  const Answer answer_;
  const size_t room_;
  std::map<Place, Stranger> strangers_;  ///< the oldest first
  Place next_place_ = 0;
  std::set<asio::ip::address> known_hosts_;  ///< from which a caller has proved the key
  Clock::time_point ration_ends_;
  size_t ration_ = 0;
  Lifetime lifetime_;
};

}  // namespace halo
