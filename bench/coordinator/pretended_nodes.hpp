// Thousands of nodes that compute and store nothing, but tell a coordinator all that real ones would.
#pragma once

#include <random>

#include "cluster/node/coordinator_host.hpp"

namespace halo::bench {

/// It is the network of the coordinator's node.
class PretendedNodes final : public Network {
 public:
  static constexpr uint64_t agents_of_a_shard = 1'250'000;

  PretendedNodes(Loop& loop, ModelPtr model, uint32_t count);

  /// The nodes begin to send heartbeats to a new coordinator.
  void follow(CoordinatorHost& host, const wire::Term& term);
  void kill(uint32_t node) { nodes_[node].is_dead = true; }
  /// Puts four shards for each node on the disks, with three copies. Returns them with their manifest's blob.
  std::pair<Manifest, Shard> store_import(uint64_t run);
  Shard store_blob(const std::string& name, const Bytes& content);
  void to_coordinator(const Address& from, const Bytes& message);

  std::function<void(const wire::Response&)> answered;

  const Address& address() const override { return address_; }
  void listen(Lane /*lane*/, Listener listener) override { bulk_listener_ = std::move(listener); }
  void send(const Address& to, Lane lane, Bytes message) override;
  size_t queued_bytes(const Address& /*to*/, Lane /*lane*/) const override { return 0; }
  void disconnect(const Address& /*peer*/, Lane /*lane*/) override {}
  uint64_t sent_bytes(Lane /*lane*/) const override { return 0; }

 private:
  struct File {
    std::string name;
    uint64_t bytes;
    uint32_t index_checksum;
  };
  struct Node {
    wire::HeartbeatReply heard;
    std::vector<uint32_t> files;  ///< the inventory's version is their number plus one
    wire::MetadataFileList metadata_files;
    uint64_t housekeeping = 0;
    bool is_dead = false;
  };

  void keep_beating(uint32_t node);
  void beat(uint32_t node);
  void hold(const Shard& file, const std::vector<uint32_t>& nodes);
  void receive(uint32_t node, const wire::Envelope& message);
  void receive_bulk(const Address& node, Bytes bytes);
  void follow(const wire::Plan& plan);
  void add_part(wire::Report& report, uint32_t place, uint64_t step);
  void add_load(wire::Report& report, uint32_t place, uint64_t step);

  Loop& loop_;
  const ModelPtr model_;
  const Address address_ = "coordinator";
  CoordinatorHost* host_ = nullptr;
  wire::Term term_;
  Listener bulk_listener_;
  std::mt19937_64 random_{1};
  std::vector<Node> nodes_;
  std::deque<File> files_;
  std::map<std::string, Bytes> blobs_;
  std::map<std::pair<Address, std::string>, Bytes> arriving_;

  wire::Begin begin_;
  std::vector<Box> regions_;
  uint64_t next_step_ = 0, next_plan_ = 0;
  std::set<uint64_t> snapshots_, load_reports_;
};

}  // namespace halo::bench
