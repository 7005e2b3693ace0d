#include "platform/real/guarded_port.hpp"

#include <netinet/tcp.h>

#include <algorithm>
#include <array>

namespace halo {
namespace {

using namespace std::chrono_literals;

constexpr size_t most_strangers = 128;  ///< each may hold 200 KB of a handshake
/// After this long any stranger without a pass must give way. It is also how long the kernel keeps a silent
/// caller to itself.
constexpr std::chrono::seconds time_for_stranger = 3s;
constexpr size_t strangers_of_a_calm_host = 16;
constexpr size_t ration_per_s = 128;
constexpr size_t accepts_in_a_row = 32;  ///< fewer than are held, so that each has its turn to be heard
constexpr Duration wait_for_room = 5ms;
constexpr Duration wait_after_error = 100ms;

}  // namespace

GuardedPort::GuardedPort(Tcp::acceptor acceptor, std::string address, asio::ssl::context& tls,
                         Duration patience, Answer answer)
    : acceptor_(std::move(acceptor)),
      pause_(acceptor_.get_executor()),
      passes_(tls, std::move(address)),
      patience_(patience),
      answer_(std::move(answer)),
      room_(std::min(most_strangers, allow_many_sockets() / 8)) {
  const int silence_s = time_for_stranger.count();
  ::setsockopt(acceptor_.native_handle(), IPPROTO_TCP, TCP_DEFER_ACCEPT, &silence_s, sizeof silence_s);
  acceptor_.non_blocking(true);
  pause({});
}

void GuardedPort::admit(Place place) {
  const auto stranger = strangers_.extract(place);
  if (stranger) known_hosts_.insert(stranger.mapped().host);
}

void GuardedPort::pause(Duration duration) {
  pause_.expires_after(duration);
  pause_.async_wait(lifetime_.guard([this](SocketError) { accept_some(); }));
}

void GuardedPort::accept_some() {
  for (size_t count = 0; count < accepts_in_a_row; ++count) {
    if (strangers_.size() >= room_) {
      const std::optional<Place> place = least_welcome();
      if (!place) return pause(wait_for_room);
      evict(*place);
    }
    Tcp::socket socket(acceptor_.get_executor());
    Tcp::endpoint from;
    SocketError error;
    acceptor_.accept(socket, from, error);
    if (error == asio::error::would_block)
      return acceptor_.async_wait(Tcp::acceptor::wait_read,
                                  lifetime_.guard([this](SocketError) { accept_some(); }));
    if (error) return pause(wait_after_error);
    take_in(std::move(socket), from.address());
  }
  pause({});
}

void GuardedPort::take_in(Tcp::socket socket, const asio::ip::address& host) {
  close_on_exec(socket.native_handle());
  const Place place = next_place_++;
  Stranger stranger{std::move(socket), asio::steady_timer(acceptor_.get_executor(), patience_), host,
                    Clock::now()};
  strangers_.emplace(place, std::move(stranger))
      .first->second.deadline.async_wait(lifetime_.guard([this, place](SocketError) { evict(place); }));
  listen_to(place);
}

void GuardedPort::listen_to(Place place) {
  const auto found = strangers_.find(place);
  if (found == strangers_.end()) return;
  Stranger& stranger = found->second;
  std::array<char, 1024> first{};
  const ssize_t count =
      ::recv(stranger.socket.native_handle(), first.data(), first.size(), MSG_PEEK | MSG_DONTWAIT);
  if (count < 0 && errno == EAGAIN) {
    return stranger.socket.async_wait(Tcp::socket::wait_read,
                                      lifetime_.guard([this, place](SocketError) { listen_to(place); }));
  }
  if (count <= 0) return release(place);
  const auto [pass, bytes_before_tls] =
      passes_.check({first.data(), static_cast<size_t>(count)}, stranger.host);
  if (pass == Pass::none && !without_pass_.take()) return release(place);
  if (pass == Pass::stale && !takes_stale_pass()) return turn_away(place);
  stranger.pass = pass;
  if (bytes_before_tls > 0)
    ::recv(stranger.socket.native_handle(), first.data(), bytes_before_tls, MSG_DONTWAIT);
  stranger.break_off = answer_(std::move(stranger.socket), place);
}

bool GuardedPort::takes_stale_pass() {
  const size_t held =
      std::ranges::count_if(strangers_, [](const auto& entry) { return entry.second.pass == Pass::stale; });
  return 4 * held < room_ && with_stale_pass_.take();
}

void GuardedPort::turn_away(Place place) {
  Stranger& stranger = strangers_.at(place);
  // To close a socket with unread bytes resets it, and a refusal that was lost would not be sent again.
  std::array<char, 4096> unread{};
  ::recv(stranger.socket.native_handle(), unread.data(), unread.size(), MSG_DONTWAIT);
  const std::string refusal = passes_.refusal_for(stranger.host);
  ::send(stranger.socket.native_handle(), refusal.data(), refusal.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
  release(place);
}

bool GuardedPort::Ration::take() {
  if (Clock::now() >= ends) {
    ends = Clock::now() + 1s;
    left = ration_per_s;
  }
  if (left == 0) return false;
  --left;
  return true;
}

std::optional<GuardedPort::Place> GuardedPort::least_welcome() const {
  const Clock::time_point now = Clock::now();
  std::map<asio::ip::address, size_t> counts;
  size_t unwelcome = 0;
  for (const auto& [place, stranger] : strangers_) {
    if (stranger.pass != Pass::none) continue;
    if (now - stranger.since >= time_for_stranger) return place;
    ++counts[stranger.host];
    ++unwelcome;
  }
  // So few may be true callers whose first bytes are late, and the others will soon have made room.
  if (2 * unwelcome <= room_) return std::nullopt;
  std::optional<std::tuple<bool, bool, Place>> least;
  for (const auto& [place, stranger] : strangers_) {
    if (stranger.pass != Pass::none) continue;
    const bool is_calm = counts[stranger.host] <= strangers_of_a_calm_host;
    const std::tuple claim{is_calm, known_hosts_.contains(stranger.host), place};
    if (!least || claim < *least) least = claim;
  }
  return least ? std::optional(std::get<Place>(*least)) : std::nullopt;
}

void GuardedPort::evict(Place place) {
  const auto stranger = strangers_.extract(place);
  if (stranger && stranger.mapped().break_off) stranger.mapped().break_off();
}

}  // namespace halo
