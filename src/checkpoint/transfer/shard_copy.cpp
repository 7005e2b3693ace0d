#include "checkpoint/transfer/shard_copy.hpp"

#include "base/checksum.hpp"

namespace halo {
namespace {

using checkpoint_wire::Reply;

struct CheckedEntry {
  uint64_t agents = 0;
  Digest digest;
  std::string refusal;
};

/// Throws Corrupt.
CheckedEntry check_entry(const World& world, const PlotIds& refused_ids, StoredEntry stored) {
  if (checksum(stored.bytes) != stored.entry.checksum) throw Corrupt("an entry is damaged");
  const Bytes plain = to_plain(std::move(stored.bytes), stored.entry.plain_bytes);
  const ChunkView chunk = unpack(world, plain);
  try {
    refused_ids.refuse_in(chunk);
  } catch (const BadInput& error) {
    return {.refusal = error.what()};
  }
  return {.agents = chunk.agents(), .digest = digest_of(world, chunk)};
}

}  // namespace

ShardCopy::ShardCopy(Calls& calls, const std::string& name, const checkpoint_wire::Transfer& order,
                     Means means, CheckpointStore::Done<Reply> done)
    : StoreOperationOf(calls),
      shard_{name, order.bytes(), order.index_checksum()},
      model_(means.model),
      refused_ids_{order.seed(), {order.plots().begin(), order.plots().end()}},
      done_(std::move(done)) {
  const bool uses_files = !order.file().empty() || !order.draft().empty();
  const bool names_other_file = !order.file().empty() && !order.file().ends_with('/' + name);
  const bool lacks_means =
      (uses_files && means.files == nullptr) || (!order.conversion().empty() && !means.make_converter);
  if (!model_ || lacks_means || names_other_file) {
    end(Reply::REFUSED, "does not take such requests");
    return;
  }
  open_sink(order, means);
  open_source(order, std::move(means));
}

void ShardCopy::open_sink(const checkpoint_wire::Transfer& order, const Means& means) {
  const auto written = [this](const std::string& failure, const std::vector<std::string>& replicas) {
    reply_.mutable_replicas()->Add(replicas.begin(), replicas.end());
    *reply_.mutable_digest() = checkpoint_wire::to_wire(digest_);
    end(failure.empty() ? Reply::DONE : Reply::REFUSED, failure);
  };
  if (order.draft().empty()) {
    Replicas targets;
    for (const checkpoint_wire::Node& target : order.targets()) targets.push_back(from_wire(target));
    sink_ = write_to_nodes(calls_, {order.new_name(), shard_.bytes}, targets, written);
  } else if (order.conversion().empty()) {
    sink_ = write_to_draft(calls_, *means.files, order.draft(), written);
  } else {
    sink_ = convert_to_draft(calls_, *means.files, order.draft(),
                             means.make_converter(model_, order.conversion()), written);
  }
}

void ShardCopy::open_source(const checkpoint_wire::Transfer& order, Means means) {
  EntryReceiver receiver{std::bind_front(&ShardCopy::take, this),
                         std::bind_front(&ShardCopy::source_ended, this)};
  if (means.next_entry) {
    source_ = read_from_function(calls_, std::move(means.next_entry), std::move(receiver));
  } else if (!order.file().empty()) {
    source_ = read_from_file(calls_, shard_, *means.files, order.file(), std::move(receiver));
  } else {
    auto sources = std::make_shared<Replicas>();
    for (const checkpoint_wire::Node& source : order.sources()) {
      shard_.replicas.push_back(source.name());
      sources->push_back(from_wire(source));
    }
    source_ = read_from_replicas(calls_, shard_, std::move(sources), std::move(receiver));
  }
}

void ShardCopy::take(StoredEntry entry, std::function<void()> freed) {
  if (!done_) return;
  index_.entries.push_back(entry.entry);
  // The source may read on once the entry is both checked and written.
  const auto half_done = lifetime_.guard(
      [this, halves = std::make_shared<int>(), bytes = entry.bytes.size(), freed = std::move(freed)] {
        if (++*halves < 2) return;
        copied_bytes_ += bytes;
        freed();
      });
  ++unchecked_;
  in_background(
      calls_, entry.entry.plain_bytes,
      [entry, model = model_, ids = refused_ids_]() mutable {
        return check_entry(model->world, ids, std::move(entry));
      },
      lifetime_.guard([this, half_done = half_done](const std::optional<CheckedEntry>& checked) mutable {
        if (!checked) return end(Reply::MISSING, shard_.name + " is damaged, or is not of this model");
        if (!checked->refusal.empty()) return end(Reply::MISSING, checked->refusal);
        reply_.set_agents(reply_.agents() + checked->agents);
        digest_ += checked->digest;
        --unchecked_;
        half_done();
        finish_if_checked();
      }));
  sink_->add(std::move(entry), half_done);
}

void ShardCopy::source_ended(const RestoreResult& result) {
  for (const CopyFault& fault : result.faults) {
    Reply::Fault& told = *reply_.add_faults();
    told.set_replica(fault.replica);
    told.set_kind(static_cast<uint32_t>(fault.kind));
  }
  if (!result.failure.empty()) return end(Reply::MISSING, result.failure);
  if (index_.index_checksum() != shard_.index_checksum || index_.file_bytes() != shard_.bytes)
    return end(Reply::MISSING, shard_.name + " is not the shard that its manifest lists");
  has_all_ = true;
  finish_if_checked();
}

void ShardCopy::finish_if_checked() {
  if (done_ && has_all_ && unchecked_ == 0) sink_->finish();
}

void ShardCopy::end(Reply::Status status, const std::string& reason) {
  if (!done_) return;
  reply_.set_status(status);
  reply_.set_reason(reason);
  tell(std::exchange(done_, nullptr), reply_);
}

}  // namespace halo
