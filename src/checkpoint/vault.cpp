#include "checkpoint/vault.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "checkpoint/check.hpp"
#include "checkpoint/intake.hpp"
#include "checkpoint/save.hpp"
#include "checkpoint/scrubber.hpp"
#include "checkpoint/shelf.hpp"

namespace halo {
namespace {

using vault_wire::Reply;
using vault_wire::Request;

bool still_needed(const KeepOrder& order, const std::string& name) {
  const std::optional<SaveId> id = id_in_name(name);
  if (!id || id->run != order.moment.run || id->epoch == 0) return true;
  if (std::tie(id->epoch, id->step) > std::tie(order.moment.epoch, order.moment.step)) return true;
  return is_blob(name) ? order.blobs.contains(name) : order.saves.contains(*id);
}

}  // namespace

std::string CopyFault::text() const {
  if (kind == Kind::silent) return fmt::format("{} does not answer for its copy of {}", holder, piece);
  return fmt::format("the copy of {} on {} is {}", piece, holder,
                     kind == Kind::damaged ? "damaged" : "missing");
}

struct Vault::Parts {
  Parts(Loop& loop, Network& network, Disk* disk, const VaultSettings& settings)
      : calls(loop, network, settings, std::bind_front(&Parts::serve, this)), copier(calls) {
    if (disk == nullptr) return;
    intake.emplace(calls, *disk, shelf.emplace(calls, *disk));
    scrubber.emplace(calls, *shelf);
  }

  void serve(const Address& from, Request request, Bytes payload, Calls::Answer answer) {
    if (shelf && shelf->hangs()) return answer(reply_of(Reply::REFUSED, "has a disk that hangs"), {});
    const std::string& name = request.piece();
    const std::optional<SaveId> id = id_in_name(name);
    switch (shelf && id ? request.order_case() : Request::ORDER_NOT_SET) {
      case Request::kWrite:
        return intake->write(from, name, request.write(), std::move(payload), std::move(answer));
      case Request::kReadIndex:
        return shelf->read_index(name, request.read_index(), std::move(answer));
      case Request::kRead:
        return shelf->read(name, request.read(), id->run == model_run ? model : nullptr, std::move(answer));
      case Request::kCopy:
        return copier.copy(name, request.copy(), std::move(answer));
      case Request::ORDER_NOT_SET:
        return answer(reply_of(Reply::REFUSED, "does not take such requests"), {});
    }
  }

  Calls calls;
  Copier copier;
  std::optional<Shelf> shelf;
  std::optional<Intake> intake;
  std::optional<Scrubber> scrubber;
  uint64_t model_run = 0;
  ModelPtr model;
};

Vault::Vault(Loop& loop, Network& network, Disk* disk, VaultSettings settings)
    : parts_(std::make_unique<Parts>(loop, network, disk, settings)) {}

Vault::~Vault() = default;

void Vault::set_model(uint64_t run, ModelPtr model) {
  parts_->model_run = run;
  parts_->model = std::move(model);
}

Vault::JobPtr Vault::save(SaveOrder order, Done<SaveResult> done) {
  HALO_CHECK(order.model != nullptr);
  return std::make_unique<Save>(parts_->calls, std::move(order), std::move(done));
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
  auto job = std::make_unique<Save>(parts_->calls, std::move(order), std::move(done));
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
                                  std::vector<std::string>(), std::move(done));
}

Vault::JobPtr Vault::verify(std::vector<Piece> pieces, ModelPtr model, HoldersPtr holders,
                            Done<CheckResult> done) {
  Fetch::Order order{std::move(pieces), std::move(holders), Fetch::Want::digest};
  order.model = std::move(model);
  return std::make_unique<Check>(parts_->calls, std::move(order), std::move(done));
}

void Vault::inventory(Done<std::vector<Piece>> done) {
  parts_->intake.value().cancel_stale();
  parts_->shelf.value().inventory(std::move(done));
}

bool Vault::holds(const std::string& name) const { return parts_->shelf.value().holds(name); }

std::vector<Piece> Vault::held() const { return parts_->shelf.value().held(); }

bool Vault::disk_hangs() const { return parts_->shelf.value().hangs(); }

void Vault::keep_only(const KeepOrder& order, std::function<void()> done) {
  const auto unwanted = [&](const std::string& name) { return !still_needed(order, name); };
  parts_->intake.value().cancel_if(unwanted);
  parts_->shelf.value().remove_if(order.moment.run, unwanted, std::move(done));
}

void Vault::forget(const std::function<bool(uint64_t run)>& unwanted, std::function<void()> done) {
  parts_->intake.value().cancel_if([&](const std::string& name) { return unwanted(id_in_name(name)->run); });
  parts_->shelf.value().remove_runs(unwanted, std::move(done));
}

}  // namespace halo
