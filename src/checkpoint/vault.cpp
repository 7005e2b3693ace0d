#include "checkpoint/vault.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "checkpoint/check.hpp"
#include "checkpoint/save.hpp"
#include "checkpoint/server/vault_server.hpp"

namespace halo {

std::string CopyFault::text() const {
  if (kind == Kind::silent) return fmt::format("{} does not answer for its copy of {}", holder, piece);
  return fmt::format("the copy of {} on {} is {}", piece, holder,
                     kind == Kind::damaged ? "damaged" : "missing");
}

struct Vault::Parts {
  Parts(Loop& loop, Network& network, Disk* disk, const VaultSettings& settings)
      : calls(loop, network, settings, std::bind_front(&Parts::serve, this)), own_disk{disk} {
    if (disk != nullptr) server.emplace(calls, *disk);
  }

  void serve(const Address& from, vault_wire::Request request, Bytes payload, Calls::Answer answer) {
    if (!server) return answer(reply_of(vault_wire::Reply::REFUSED, "does not take such requests"), {});
    server->serve(from, std::move(request), std::move(payload), std::move(answer));
  }

  Calls calls;
  OwnDisk own_disk;
  std::optional<VaultServer> server;
};

Vault::Vault(Loop& loop, Network& network, Disk* disk, VaultSettings settings)
    : parts_(std::make_unique<Parts>(loop, network, disk, settings)) {}

Vault::~Vault() = default;

void Vault::set_model(uint64_t run, ModelPtr model) {
  if (parts_->server) parts_->server->set_model(run, std::move(model));
}

std::unique_ptr<Vault::Saving> Vault::begin_save(SaveOrder order, Done<SaveResult> done) {
  HALO_CHECK(order.model != nullptr && order.parcels.empty());
  return std::make_unique<Save>(parts_->calls, parts_->own_disk, std::move(order), false, std::move(done));
}

Vault::JobPtr Vault::save(SaveOrder order, Done<SaveResult> done) {
  HALO_CHECK(order.model != nullptr);
  return std::make_unique<Save>(parts_->calls, parts_->own_disk, std::move(order), true, std::move(done));
}

Vault::JobPtr Vault::restore(RestoreOrder order, Done<RestoreResult> done) {
  const auto deliver = [deliver = std::move(order.deliver)](Fetch::Item item, std::function<void()> freed) {
    deliver(std::move(item.bytes), std::move(freed));
  };
  return std::make_unique<Fetch>(parts_->calls,
                                 Fetch::Order{.pieces = std::move(order.pieces),
                                              .holders = std::move(order.holders),
                                              .region = std::move(order.region),
                                              .deliver = deliver,
                                              .thinning = std::move(order.thinning)},
                                 std::move(done));
}

Vault::JobPtr Vault::store_blob(const SaveId& id, Bytes content, HoldersPtr holders, Redundancy redundancy,
                                Done<SaveResult> done) {
  SaveOrder order{.id = id, .holders = std::move(holders), .redundancy = redundancy};
  order.parcels.push_back(std::move(content));
  auto job = std::make_unique<Save>(parts_->calls, parts_->own_disk, std::move(order), true, std::move(done));
  job->hurry();
  return job;
}

Vault::JobPtr Vault::fetch_blob(Piece blob, HoldersPtr holders,
                                std::function<void(RestoreResult, Bytes)> done) {
  const auto content = std::make_shared<Bytes>();
  const auto deliver = [content](Fetch::Item item, const std::function<void()>& freed) {
    *content = std::move(item.bytes);
    freed();
  };
  const auto check = [content, name = blob.name, done = std::move(done)](RestoreResult result) {
    if (result.failure.empty() && blob_name(id_in_name(name).value_or(SaveId{}), *content) != name) {
      result.failure = name + " does not hold what its name says";
    }
    Bytes bytes = result.failure.empty() ? std::move(*content) : Bytes();
    done(std::move(result), std::move(bytes));
  };
  return std::make_unique<Fetch>(
      parts_->calls,
      Fetch::Order{.pieces = {std::move(blob)}, .holders = std::move(holders), .deliver = deliver}, check);
}

Vault::JobPtr Vault::repair(std::vector<Piece> pieces, HoldersPtr holders, Redundancy redundancy,
                            Done<RepairResult> done) {
  return std::make_unique<Repair>(parts_->calls, std::move(pieces), std::move(holders), redundancy,
                                  std::vector<std::string>(), 0, std::move(done));
}

Vault::JobPtr Vault::salvage(std::vector<Piece> pieces, HoldersPtr holders, Done<RepairResult> done) {
  auto job =
      std::make_unique<Repair>(parts_->calls, std::move(pieces), std::move(holders), Redundancy{.copies = 1},
                               std::vector<std::string>(), 0, std::move(done), Repair::Sources::damaged);
  job->hurry();
  return job;
}

Vault::JobPtr Vault::verify(std::vector<Piece> pieces, ModelPtr model, HoldersPtr holders,
                            Done<CheckResult> done) {
  Fetch::Order order{std::move(pieces), std::move(holders), Fetch::Want::digest};
  order.model = std::move(model);
  return std::make_unique<Check>(parts_->calls, std::move(order), std::move(done));
}

void Vault::inventory(Done<std::vector<Piece>> done) { parts_->server.value().inventory(std::move(done)); }

bool Vault::holds(const std::string& name) const { return parts_->server.value().shelf().holds(name); }

std::vector<Piece> Vault::held() const { return parts_->server.value().shelf().held(); }

std::vector<std::string> Vault::unreadable() const { return parts_->server.value().shelf().suspects(); }

std::string Vault::doubt() const { return parts_->server.value().shelf().doubt(); }

const DamagedMessages& Vault::damaged_messages() const { return parts_->calls.damaged(); }

uint64_t Vault::unanswered_calls() const { return parts_->calls.unanswered(); }

bool Vault::disk_hangs() const { return parts_->server.value().shelf().hangs(); }

int Vault::disk_silent_seconds() const { return parts_->server.value().shelf().silent_seconds(); }

DiskRefusal Vault::disk_refusal() const { return parts_->server.value().intake().disk_refusal(); }

std::set<SaveId> Vault::saves_being_read() const { return parts_->server.value().holds().saves(); }

void Vault::keep_only(const KeepOrder& order, std::function<void()> done) {
  parts_->server.value().keep_only(order, std::move(done));
}

void Vault::forget(const std::function<bool(uint64_t run)>& unwanted, std::function<void()> done) {
  parts_->server.value().forget(unwanted, std::move(done));
}

}  // namespace halo
