// Reads a manifest from this node's disk for a coordinator that asks for it.
#pragma once

#include <map>

#include "cluster/services.hpp"

namespace halo {

class ManifestSender {
 public:
  explicit ManifestSender(const Services& services) : services_(services) {}

  void send(const Address& to, const wire::FetchManifest& request) {
    Shard blob = parse_shard(view_of(request.blob()));
    blob.replicas = {services_.name};
    const auto key = std::pair(to, blob.name);
    if (readings_.contains(key)) return;
    const auto send = [this, key, answer = request](const RestoreResult&, const Bytes& content) mutable {
      answer.set_content(string_of(content));
      wire::send(services_.network, key.first, std::move(answer));
      readings_.erase(readings_.find(key));
    };
    const auto here =
        std::make_shared<const Replicas>(Replicas{{services_.name, services_.network.address()}});
    readings_[key] = services_.checkpoint_store.fetch_blob(std::move(blob), here, send);
  }

 private:
  const Services& services_;
  std::map<std::pair<Address, std::string>, CheckpointStore::JobPtr> readings_;
};

}  // namespace halo
