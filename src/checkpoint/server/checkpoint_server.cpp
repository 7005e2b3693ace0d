#include "checkpoint/server/checkpoint_server.hpp"

#include "model/schema.hpp"

namespace halo {
namespace {

using checkpoint_wire::Reply;
using checkpoint_wire::Request;

constexpr size_t most_readers_models = 16;

/// Null for no bytes, or for any that are no schema.
ModelPtr model_in(const std::string& bytes) {
  stored::Schema schema;
  try {
    return !bytes.empty() && schema.ParseFromString(bytes) ? model_to_read(schema) : nullptr;
  } catch (const Corrupt&) {
    return nullptr;
  }
}

bool still_needed(const KeepOrder& order, const std::string& name) {
  const std::optional<SaveId> id = id_in_name(name);
  if (!id || id->run != order.moment.run) return true;
  if (order.replaced.contains(name)) return false;
  if (id->epoch == 0) return true;
  if (std::tie(id->epoch, id->step) > std::tie(order.moment.epoch, order.moment.step)) return true;
  if (!order.is_obsolete(*id)) return true;
  return is_blob(name) && !is_manifest(name) ? order.blobs.contains(name) : order.saves.contains(*id);
}

}  // namespace

CheckpointServer::CheckpointServer(Calls& calls, Disk& disk)
    : local_store_(calls, disk),
      copier_(calls, local_store_),
      intake_(calls, disk, local_store_),
      scrubber_(calls, local_store_),
      holds_(calls.loop()),
      transfers_(calls) {
  calls.on_broken([this](const Address& peer) {
    holds_.broken(peer);
    if (!awaiting_readers_.empty())
      forget([runs = std::exchange(awaiting_readers_, {})](uint64_t run) { return runs.contains(run); },
             [] {});
  });
}

void CheckpointServer::set_model(uint64_t run, ModelPtr model) {
  model_run_ = run;
  model_ = std::move(model);
}

ModelPtr CheckpointServer::model_for_reader(const SaveId& id, const Request& request) {
  // The index of recorded rows has no boxes in space, so they must not be clipped.
  if (id.is_recording && request.read().want() != checkpoint_wire::Read::DIGEST) return nullptr;
  if (!id.is_recording && id.run == model_run_ && model_) return model_;
  const SaveId run{.run = id.run, .is_recording = id.is_recording};
  if (const auto known = readers_models_.find(run); known != readers_models_.end()) return known->second;
  ModelPtr model = model_in(request.schema());
  if (model && readers_models_.size() == most_readers_models) readers_models_.erase(readers_models_.begin());
  if (model) readers_models_[run] = model;
  return model;
}

void CheckpointServer::serve(const Address& from, Request request, Bytes payload, Calls::Answer answer) {
  if (local_store_.hangs() && !request.has_hold())
    return answer(reply_of(Reply::REFUSED, "has a disk that hangs"), {});
  const std::string& name = request.shard();
  const std::optional<SaveId> id = id_in_name(name);
  switch (id ? request.order_case() : Request::ORDER_NOT_SET) {
    case Request::kWrite:
      return intake_.write(from, name, request.write(), std::move(payload), std::move(answer));
    case Request::kReadIndex:
      if (copier_.withholds(name)) return answer(reply_of(Reply::REFUSED, "is giving up its copy"), {});
      return local_store_.read_index(name, request.read_index(), std::move(answer));
    case Request::kRead:
      return local_store_.read(name, request.read(), model_for_reader(*id, request), std::move(answer));
    case Request::kCopy:
      return copier_.copy(name, request.copy(), std::move(answer));
    case Request::kTransfer:  // The shard may be another cluster's, whose run ids say nothing here.
      return transfers_.serve(from, name, request.transfer(), model_in(request.schema()), std::move(answer));
    case Request::kHold:
      holds_.add(from, *id, request.hold().reader());
      return answer(reply_of(Reply::DONE), {});
    case Request::ORDER_NOT_SET:
      return answer(reply_of(Reply::REFUSED, "does not take such requests"), {});
  }
}

void CheckpointServer::inventory(CheckpointStore::Done<std::vector<Shard>> done) {
  intake_.cancel_stale();
  local_store_.inventory(std::move(done));
}

void CheckpointServer::keep_only(KeepOrder order, std::function<void()> done) {
  order.saves.merge(holds_.saves());
  const auto unwanted = [&](const std::string& name) { return !still_needed(order, name); };
  intake_.cancel_if(unwanted);
  // A sketch that cannot be read would keep the disk in doubt, and whoever gives this order can write
  // another.
  for (const std::string& name : local_store_.suspects()) {
    if (is_sketch(name)) order.replaced.insert(name);
  }
  local_store_.remove_if(order.moment.run, unwanted, std::move(done));
}

void CheckpointServer::forget(const std::function<bool(uint64_t run)>& unwanted, std::function<void()> done) {
  intake_.cancel_if([&](const std::string& name) { return unwanted(id_in_name(name)->run); });
  for (const auto& [run, reader] : holds_.runs()) {
    if (unwanted(run)) awaiting_readers_.insert(run);
  }
  local_store_.remove_runs([&](uint64_t run) { return unwanted(run) && !awaiting_readers_.contains(run); },
                           std::move(done));
}

}  // namespace halo
