#include "checkpoint/checkpoint_store.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "checkpoint/check.hpp"
#include "checkpoint/save.hpp"
#include "checkpoint/server/checkpoint_server.hpp"
#include "checkpoint/transfer/leader.hpp"

namespace halo {

std::string CopyFault::text() const {
  if (kind == Kind::silent) return fmt::format("{} does not answer for its copy of {}", replica, shard);
  return fmt::format("the copy of {} on {} is {}", shard, replica,
                     kind == Kind::damaged ? "damaged" : "missing");
}

struct CheckpointStore::Parts {
  Parts(Loop& loop, Network& network, Disk* disk, const CheckpointSettings& settings)
      : calls(loop, network, settings, std::bind_front(&Parts::serve, this)), own_disk{disk} {
    if (disk == nullptr) return;
    server.emplace(calls, *disk);
    own_disk.health = [this] { return server->intake().disk_health(); };
  }

  void serve(const Address& from, checkpoint_wire::Request request, Bytes payload, Calls::Answer answer) {
    if (!server) return answer(reply_of(checkpoint_wire::Reply::REFUSED, "does not take such requests"), {});
    server->serve(from, std::move(request), std::move(payload), std::move(answer));
  }

  JobPtr store(SaveOrder order, Bytes blob, Done<SaveResult> done) {
    order.chunks.push_back(std::move(blob));
    auto job = std::make_unique<Save>(calls, own_disk, std::move(order), true, std::move(done));
    job->hurry();
    return job;
  }

  Calls calls;
  OwnDisk own_disk;
  std::optional<CheckpointServer> server;
};

CheckpointStore::CheckpointStore(Loop& loop, Network& network, Disk* disk, CheckpointSettings settings)
    : parts_(std::make_unique<Parts>(loop, network, disk, settings)) {}

CheckpointStore::~CheckpointStore() = default;

void CheckpointStore::set_model(uint64_t run, ModelPtr model) {
  if (parts_->server) parts_->server->set_model(run, std::move(model));
}

std::unique_ptr<CheckpointStore::Saving> CheckpointStore::begin_save(SaveOrder order, Done<SaveResult> done) {
  HALO_CHECK(order.model != nullptr && order.chunks.empty());
  return std::make_unique<Save>(parts_->calls, parts_->own_disk, std::move(order), false, std::move(done));
}

CheckpointStore::JobPtr CheckpointStore::save(SaveOrder order, Done<SaveResult> done) {
  HALO_CHECK(order.model != nullptr);
  return std::make_unique<Save>(parts_->calls, parts_->own_disk, std::move(order), true, std::move(done));
}

CheckpointStore::JobPtr CheckpointStore::restore(RestoreOrder order, Done<RestoreResult> done) {
  const auto deliver = [deliver = std::move(order.deliver)](Fetch::Item item, std::function<void()> freed) {
    deliver(std::move(item.bytes), std::move(freed));
  };
  return std::make_unique<Fetch>(parts_->calls,
                                 Fetch::Order{.shards = std::move(order.shards),
                                              .replicas = std::move(order.replicas),
                                              .region = std::move(order.region),
                                              .model = std::move(order.model),
                                              .deliver = deliver,
                                              .thinning = std::move(order.thinning)},
                                 std::move(done));
}

CheckpointStore::JobPtr CheckpointStore::read_entries(
    const Shard& shard, ReplicasPtr replicas,
    std::function<void(StoredEntry, std::function<void()> freed)> deliver, Done<RestoreResult> done) {
  return read_from_replicas(parts_->calls, shard, std::move(replicas), {std::move(deliver), std::move(done)});
}

CheckpointStore::JobPtr CheckpointStore::transfer(TransferOrder order, Done<TransferResult> done) {
  return std::make_unique<TransferLeader>(parts_->calls, std::move(order), std::move(done));
}

CheckpointStore::JobPtr CheckpointStore::store_blob(const SaveId& id, Bytes content, ReplicasPtr replicas,
                                                    Redundancy redundancy, Done<SaveResult> done) {
  SaveOrder order{.id = id,
                  .replicas = std::move(replicas),
                  .redundancy = redundancy,
                  .blob_name = blob_name(id, content)};
  return parts_->store(std::move(order), std::move(content), std::move(done));
}

CheckpointStore::JobPtr CheckpointStore::store_manifest(const SaveId& id, Bytes content,
                                                        std::vector<std::string> beside, ReplicasPtr replicas,
                                                        Redundancy redundancy, Done<SaveResult> done) {
  SaveOrder order{.id = id,
                  .replicas = std::move(replicas),
                  .redundancy = redundancy,
                  .beside = {std::move(beside)},
                  .blob_name = manifest_name(id, content)};
  return parts_->store(std::move(order), std::move(content), std::move(done));
}

CheckpointStore::JobPtr CheckpointStore::store_sketch(uint64_t run, uint64_t changes, Bytes content,
                                                      ReplicasPtr replicas, Done<SaveResult> done) {
  SaveOrder order{.id = {run},
                  .replicas = std::move(replicas),
                  .redundancy = {.copies = 1},
                  .blob_name = sketch_name(run, changes, content)};
  std::ranges::transform(*order.replicas, std::back_inserter(order.beside.emplace_back()), &Replica::name);
  return parts_->store(std::move(order), std::move(content), std::move(done));
}

CheckpointStore::JobPtr CheckpointStore::fetch_blob(Shard blob, ReplicasPtr replicas,
                                                    std::function<void(RestoreResult, Bytes)> done) {
  const auto content = std::make_shared<Bytes>();
  const auto deliver = [content](Fetch::Item item, const std::function<void()>& freed) {
    *content = std::move(item.bytes);
    freed();
  };
  const auto check = [content, name = blob.name, done = std::move(done)](RestoreResult result) {
    if (result.failure.empty() && name.find('-' + sha256_hex(*content) + '.') == std::string::npos) {
      result.failure = name + " does not hold what its name says";
    }
    Bytes bytes = result.failure.empty() ? std::move(*content) : Bytes();
    done(std::move(result), std::move(bytes));
  };
  return std::make_unique<Fetch>(
      parts_->calls,
      Fetch::Order{.shards = {std::move(blob)}, .replicas = std::move(replicas), .deliver = deliver}, check);
}

CheckpointStore::JobPtr CheckpointStore::repair(std::vector<Shard> shards, ReplicasPtr replicas,
                                                Redundancy redundancy, Done<RepairResult> done) {
  return std::make_unique<Repair>(parts_->calls, std::move(shards), std::move(replicas), redundancy,
                                  std::vector<std::string>(), 0, std::move(done));
}

CheckpointStore::JobPtr CheckpointStore::copy(const Shard& shard, const Replicas& sources,
                                              const Replica& target, bool hurried, Done<std::string> done) {
  const auto ended = [done = std::move(done)](checkpoint_wire::Reply::Status, std::string reason) {
    done(std::move(reason));
  };
  return std::make_unique<CopyOrder>(parts_->calls, shard, sources, target, 0,
                                     std::make_shared<bool>(hurried), ended);
}

CheckpointStore::JobPtr CheckpointStore::delete_surplus(const Shard& shard, const Replicas& others,
                                                        const Replica& target, Done<std::string> done) {
  const auto ended = [done = std::move(done)](auto, std::string reason) { done(std::move(reason)); };
  return std::make_unique<CopyOrder>(parts_->calls, shard, others, target, 0, std::make_shared<bool>(), ended,
                                     /*is_surplus=*/true);
}

CheckpointStore::JobPtr CheckpointStore::verify(std::vector<Shard> shards, ModelPtr model,
                                                ReplicasPtr replicas, Done<CheckResult> done) {
  Fetch::Order order{std::move(shards), std::move(replicas), Fetch::Want::digest};
  order.model = std::move(model);
  return std::make_unique<Check>(parts_->calls, std::move(order), std::move(done));
}

CheckpointStore::JobPtr CheckpointStore::verify_any_copy(std::vector<Shard> shards, ModelPtr model,
                                                         ReplicasPtr replicas, Done<CheckResult> done) {
  Fetch::Order order{std::move(shards), std::move(replicas), Fetch::Want::digest};
  order.model = std::move(model);
  return std::make_unique<Check>(parts_->calls, std::move(order), std::move(done), CheckOf::any_copy);
}

void CheckpointStore::inventory(Done<std::vector<Shard>> done) {
  parts_->server.value().inventory(std::move(done));
}

bool CheckpointStore::holds(const std::string& name) const {
  return parts_->server.value().local_store().holds(name);
}

std::vector<Shard> CheckpointStore::held() const { return parts_->server.value().local_store().held(); }

std::vector<std::string> CheckpointStore::unreadable() const {
  return parts_->server.value().local_store().suspects();
}

std::string CheckpointStore::doubt() const { return parts_->server.value().local_store().doubt(); }

const DamagedMessages& CheckpointStore::damaged_messages() const { return parts_->calls.damaged(); }

uint64_t CheckpointStore::unanswered_calls() const { return parts_->calls.unanswered(); }

bool CheckpointStore::disk_hangs() const { return parts_->server.value().local_store().hangs(); }

int CheckpointStore::disk_silent_seconds() const {
  return parts_->server.value().local_store().silent_seconds();
}

DiskRefusal CheckpointStore::disk_refusal() const { return parts_->server.value().intake().disk_refusal(); }

DiskHealth CheckpointStore::disk_health() const { return parts_->own_disk.health(); }

std::vector<PlacedHold> CheckpointStore::placed_holds() const { return parts_->server.value().holds().all(); }

std::set<std::pair<uint64_t, uint64_t>> CheckpointStore::runs_being_read() const {
  return parts_->server.value().holds().runs();
}

void CheckpointStore::keep_only(const KeepOrder& order, std::function<void()> done) {
  parts_->server.value().keep_only(order, std::move(done));
}

void CheckpointStore::forget(const std::function<bool(uint64_t run)>& unwanted, std::function<void()> done) {
  parts_->server.value().forget(unwanted, std::move(done));
}

}  // namespace halo
