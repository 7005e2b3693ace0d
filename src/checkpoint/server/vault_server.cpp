#include "checkpoint/server/vault_server.hpp"

namespace halo {
namespace {

using vault_wire::Reply;
using vault_wire::Request;

bool still_needed(const KeepOrder& order, const std::string& name) {
  const std::optional<SaveId> id = id_in_name(name);
  if (!id || id->run != order.moment.run || id->epoch == 0) return true;
  if (std::tie(id->epoch, id->step) > std::tie(order.moment.epoch, order.moment.step)) return true;
  if (!order.is_obsolete(*id)) return true;
  return is_blob(name) ? order.blobs.contains(name) : order.saves.contains(*id);
}

}  // namespace

VaultServer::VaultServer(Calls& calls, Disk& disk)
    : shelf_(calls, disk),
      copier_(calls, shelf_),
      intake_(calls, disk, shelf_),
      scrubber_(calls, shelf_),
      holds_(calls.loop()) {
  calls.on_broken([this](const Address& peer) { holds_.broken(peer); });
}

void VaultServer::set_model(uint64_t run, ModelPtr model) {
  model_run_ = run;
  model_ = std::move(model);
}

void VaultServer::serve(const Address& from, Request request, Bytes payload, Calls::Answer answer) {
  if (shelf_.hangs() && !request.has_hold())
    return answer(reply_of(Reply::REFUSED, "has a disk that hangs"), {});
  const std::string& name = request.piece();
  const std::optional<SaveId> id = id_in_name(name);
  switch (id ? request.order_case() : Request::ORDER_NOT_SET) {
    case Request::kWrite:
      return intake_.write(from, name, request.write(), std::move(payload), std::move(answer));
    case Request::kReadIndex:
      return shelf_.read_index(name, request.read_index(), std::move(answer));
    case Request::kRead:
      return shelf_.read(name, request.read(), id->run == model_run_ ? model_ : nullptr, std::move(answer));
    case Request::kCopy:
      return copier_.copy(name, request.copy(), std::move(answer));
    case Request::kHold:
      holds_.add(from, *id);
      return answer(reply_of(Reply::DONE), {});
    case Request::ORDER_NOT_SET:
      return answer(reply_of(Reply::REFUSED, "does not take such requests"), {});
  }
}

void VaultServer::inventory(Vault::Done<std::vector<Piece>> done) {
  intake_.cancel_stale();
  shelf_.inventory(std::move(done));
}

void VaultServer::keep_only(KeepOrder order, std::function<void()> done) {
  order.saves.merge(holds_.saves());
  const auto unwanted = [&](const std::string& name) { return !still_needed(order, name); };
  intake_.cancel_if(unwanted);
  shelf_.remove_if(order.moment.run, unwanted, std::move(done));
}

void VaultServer::forget(const std::function<bool(uint64_t run)>& unwanted, std::function<void()> done) {
  intake_.cancel_if([&](const std::string& name) { return unwanted(id_in_name(name)->run); });
  shelf_.remove_runs(unwanted, std::move(done));
}

}  // namespace halo
