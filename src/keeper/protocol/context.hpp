// What all the parts of one node's keeper share, and the times by which they go.
#pragma once

#include <chrono>
#include <map>
#include <random>

#include "keeper/cluster_file.hpp"
#include "keeper/etcd.hpp"
#include "keeper/protocol/register_state.hpp"
#include "platform/disk.hpp"
#include "platform/loop.hpp"
#include "platform/network.hpp"
#include "platform/stop_meter.hpp"

namespace halo::keeping {

using namespace std::chrono_literals;

// These times decide only who acts and when. No committed value is lost if they prove too short.
constexpr Duration tick_interval = 250ms;
constexpr Duration leader_silence = 3s;  ///< after this another node stands
constexpr Duration node_silence = 5s;    ///< after this a voter is replaced
constexpr Duration broken_silence = 1s;  ///< the same, if its connection has failed too
constexpr Duration padding_period = 2s;
/// An operator's declaration lapses unless repeated, so it cannot take effect in some later outage.
constexpr Duration declaration_lasts = 5s;

constexpr size_t max_voters = 5;

class Context {
 public:
  Context(Loop& loop, Network& network, Disk& disk, Etcd& etcd, ClusterFile file, uint64_t seed,
          const std::string& machine, const std::string& rack)
      : loop(loop),
        network(network),
        disk(disk),
        etcd(etcd),
        file(std::move(file)),
        random_(seed),
        voter_id(
            make_voter_id(network.address(), draw(), machine.empty() ? network.address() : machine, rack)) {}

  /// A random number that is not zero.
  uint64_t draw() { return random_() | 1; }
  /// The time that counts towards a time-out.
  Duration since(Duration moment) const { return std::max(loop.now() - moment - stops.slack(), Duration()); }
  const Address& address() const { return voter_id.address(); }

  /// `slot` names the body's place in an envelope, such as &Envelope::mutable_vote.
  template <class Body>
  void send(const Address& to, Body* (Envelope::*slot)(), Body body) {
    Envelope envelope;
    *(envelope.*slot)() = std::move(body);
    send(to, std::move(envelope));
  }
  void send(const Address& to, Envelope envelope) {
    envelope.set_bootstrapped(bootstrapped);
    if (needs_padding(to, envelope)) envelope.mutable_padding()->resize(padding_bytes);
    network.send(to, Lane::keeper, bytes_of(envelope.SerializeAsString()));
  }

  void broken(const Address& peer) { padded_at_.erase(peer); }

  /// True while earlier messages have not left. What is repeated anyway is then held back.
  bool congested(const Address& to) const { return network.queued_bytes(to, Lane::keeper) > (1U << 16); }

  Loop& loop;
  Network& network;
  Disk& disk;
  Etcd& etcd;
  const ClusterFile file;

 private:
  /// A node that could not pass a register state on must not win a ballot, nor seem to be in touch.
  bool needs_padding(const Address& to, const Envelope& envelope) {
    if (envelope.has_vote_request() || envelope.has_vote()) return true;
    if (!envelope.has_write() && !envelope.has_status()) return false;
    const auto [last, is_first] = padded_at_.try_emplace(to, loop.now());
    if (!is_first && since(last->second) < padding_period) return false;
    last->second = loop.now();
    return true;
  }

  std::map<Address, Duration> padded_at_;
  std::mt19937_64 random_;

 public:
  VoterId voter_id;
  uint64_t bootstrapped = 0;  ///< as in Saved; only the Voter sets it
  Address former_address;     ///< as in Ask; only the Voter sets it
  StopMeter stops{loop.now()};
  bool leaving = false;
  std::set<uint64_t> drained_folders;  ///< see Keeper::know_drained_folders
};

}  // namespace halo::keeping
