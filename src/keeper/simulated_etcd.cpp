#include "keeper/simulated_etcd.hpp"

#include <algorithm>
#include <sstream>

#include "keeper/protocol/agreed_keeper.hpp"

namespace halo::keeping {

using namespace std::chrono_literals;

class SimulatedEtcd::Host final : public Etcd {
 public:
  Host(SimulatedEtcd& etcd, sim::Process& process) : etcd_(etcd), process_(process) {}

  Urls offer() override {
    Urls urls;
    urls.set_peer(process_.machine().address());
    urls.set_client(process_.machine().address());
    return urls;
  }

  void start(const Member& member, uint64_t token, std::function<void(const std::string&)> ended) override {
    HALO_CHECK(etcd_.started_tickets_.insert(member.ticket()).second);
    token_ = token;
    ready_at_ = process_.loop().now() + process_.world().random().within({50ms, 2s});
    for (Peer& peer : etcd_.cluster_for(member, token).peers) {
      if (peer.listed.peer_url() != member.urls().peer() || peer.ended) continue;
      peer.process = &process_;
      peer.ended = ended;
      return;
    }
    later([ended] { ended("etcd does not list this member"); });
  }

  void stop() override {
    // When a process ends, so does its member, and the world may be gone already.
    if (!process_.alive() || process_.world().current() != &process_) return;
    if (Peer* peer = own_peer()) peer->process = nullptr;
  }

  void probe(Store::Reply<Health> reply) override {
    const Peer* peer = own_peer();
    if (peer == nullptr || process_.loop().now() < ready_at_ ||
        !etcd_.commits(etcd_.clusters_[token_], *peer)) {
      return process_.loop().after(200ms, [reply] { reply(std::nullopt); });
    }
    Health health;
    health.set_store_id(token_);
    health.set_has_stream_timeout(etcd_.has_stream_timeout);
    for (const Peer& other : etcd_.clusters_[token_].peers) *health.add_listed() = other.listed;
    later([reply, health] { reply(health); });
  }

  void change(const std::string& endpoint, const Change& change, std::function<void(bool)> done) override {
    later([this, endpoint, change, done] {
      Cluster& cluster = etcd_.clusters_.at(change.store_id);
      const bool served = std::ranges::any_of(cluster.peers, [&](const Peer& peer) {
        return peer.listed.peer_url() == endpoint && etcd_.commits(cluster, peer) &&
               etcd_.linked(process_.machine(), peer.process->machine());
      });
      const bool made = served && etcd_.apply(cluster, change);
      done(made && !process_.world().random().chance(0.1));  // An answer can be lost.
    });
  }

  std::unique_ptr<Client> connect(const View& view) override {
    auto client = std::make_unique<SimulatedClient>();
    client->connection = etcd_.clusters_.at(view.store_id()).store->connect(process_);
    return client;
  }

 private:
  struct SimulatedClient final : Client {
    Store& store() override { return *connection; }
    void set_endpoints(std::vector<std::string>) override {}
    std::unique_ptr<Store> connection;
  };

  void later(Loop::Task task) {
    process_.loop().after(process_.world().random().within({1ms, 30ms}), std::move(task));
  }

  Peer* own_peer() {
    if (token_ == 0) return nullptr;
    std::vector<Peer>& peers = etcd_.clusters_[token_].peers;
    const auto own = std::ranges::find(peers, &process_, &Peer::process);
    return own == peers.end() ? nullptr : &*own;
  }

  SimulatedEtcd& etcd_;
  sim::Process& process_;
  uint64_t token_ = 0;
  Duration ready_at_{};
};

Keeper& SimulatedEtcd::make_keeper(sim::Process& process, const ClusterFile& file, const std::string& machine,
                                   const std::string& rack) {
  Host& host = process.emplace<Host>(*this, process);
  return *process.emplace<std::unique_ptr<Keeper>>(make_agreed_keeper(
      process.loop(), process.network(), process.disk(), host, file, world_.random().bits(), machine, rack));
}

SimulatedEtcd::Cluster& SimulatedEtcd::cluster_for(const Member& member, uint64_t token) {
  Cluster& cluster = clusters_[token];
  if (cluster.store != nullptr) return cluster;
  latest_token_ = token;
  std::istringstream founders(member.initial_cluster());
  for (std::string founder; std::getline(founders, founder, ',');) {
    Listed& listed = cluster.peers.emplace_back().listed;
    listed.set_id(++last_id_);
    listed.set_peer_url(founder.substr(founder.find('=') + 1));
  }
  cluster.store = &world_.add_store();
  cluster.store->has_quorum = [this, &cluster] {
    return std::ranges::any_of(cluster.peers, [&](const Peer& peer) { return commits(cluster, peer); });
  };
  cluster.store->serves = [this, &cluster](const sim::Machine& client) {
    return std::ranges::any_of(cluster.peers, [&](const Peer& peer) {
      return commits(cluster, peer) && linked(client, peer.process->machine());
    });
  };
  return cluster;
}

bool SimulatedEtcd::linked(const sim::Machine& a, const sim::Machine& b) const {
  return &a == &b || (world_.reaches(a, b) && world_.reaches(b, a));
}

// A paused node's member goes on: it is a process of its own.
bool SimulatedEtcd::commits(const Cluster& cluster, const Peer& peer) const {
  if (!peer.runs() || peer.listed.learner()) return false;
  size_t voting_members = 0;
  size_t reached = 0;
  for (const Peer& other : cluster.peers) {
    if (other.listed.learner()) continue;
    ++voting_members;
    if (other.runs() && linked(peer.process->machine(), other.process->machine())) ++reached;
  }
  return 2 * reached > voting_members;
}

bool SimulatedEtcd::apply(Cluster& cluster, const Etcd::Change& change) {
  if (change.kind == Etcd::Change::Kind::add_learner) {
    const bool refused = std::ranges::any_of(cluster.peers, [&](const Peer& peer) {
      return peer.listed.learner() || peer.listed.peer_url() == change.member.peer_url();
    });
    if (refused) return false;
    Listed& listed = cluster.peers.emplace_back().listed = change.member;
    listed.set_id(++last_id_);
    listed.set_learner(true);
    return true;
  }
  const auto peer =
      std::ranges::find(cluster.peers, change.member.id(), [](const Peer& p) { return p.listed.id(); });
  if (peer == cluster.peers.end()) return false;
  if (change.kind == Etcd::Change::Kind::promote) {
    if (!peer->runs() || !peer->listed.learner()) return false;
    peer->listed.set_learner(false);
    ++promotions_;
    return true;
  }
  if (peer->runs()) peer->process->loop().after(1s, [ended = peer->ended] { ended("etcd was removed"); });
  cluster.peers.erase(peer);
  return true;
}

void SimulatedEtcd::kill_member(const sim::Machine& machine) {
  for (auto& [token, cluster] : clusters_) {
    for (Peer& peer : cluster.peers) {
      if (!peer.runs() || &peer.process->machine() != &machine) continue;
      peer.process->loop().after(100ms, [ended = peer.ended] { ended("etcd was killed"); });
      peer.process = nullptr;
    }
  }
}

std::vector<sim::Machine*> SimulatedEtcd::voting_members() {
  std::vector<sim::Machine*> machines;
  if (latest_token_ == 0) return machines;
  for (const Peer& peer : clusters_[latest_token_].peers) {
    if (peer.runs() && !peer.listed.learner()) machines.push_back(&peer.process->machine());
  }
  return machines;
}

}  // namespace halo::keeping
