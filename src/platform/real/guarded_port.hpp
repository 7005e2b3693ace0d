// A listening port on which callers without the key can neither take much nor keep the others out.
//
// A *stranger* is a caller that has not yet proved that it has the key. Only a few are held at a time.
// One with a pass (pass.hpp) is never closed to make room: if many have a fresh one, the rest wait in the
// kernel's queue. Stale passes get a quarter of the places, and beyond that a ticket to call again with.
// Strangers with no pass are closed, so that the queue keeps moving. Without a fresh pass, only a few in each
// second get the work of a handshake.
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

  /// Callers know the port by `address`. `patience` is for the whole handshake.
  GuardedPort(Tcp::acceptor acceptor, std::string address, asio::ssl::context& tls, Duration patience,
              Answer answer);

  /// The stranger has proved the key.
  void admit(Place place);
  void release(Place place) { strangers_.erase(place); }

 private:
  using Clock = std::chrono::steady_clock;
  using Pass = PassChecker::Pass;
  struct Stranger {
    Tcp::socket socket;  ///< until it is answered
    asio::steady_timer deadline;
    asio::ip::address host;
    Clock::time_point since;
    Pass pass = Pass::none;
    Loop::Task break_off;
  };
  /// Of handshakes, in each second.
  struct Ration {
    bool take();
    Clock::time_point ends;
    size_t left = 0;
  };

  void pause(Duration duration);
  void accept_some();
  void take_in(Tcp::socket socket, const asio::ip::address& host);
  void listen_to(Place place);
  bool takes_stale_pass();
  void turn_away(Place place);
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
  Ration without_pass_, with_stale_pass_;
  Lifetime lifetime_;
};

}  // namespace halo
