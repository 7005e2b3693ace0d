#include "checkpoint/transfer/leader.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "model/schema.hpp"

namespace halo {
namespace {

using checkpoint_wire::Reply;

/// So many keep a node's disk, processor and link busy at the same time.
constexpr size_t copies_of_a_worker = 4;
/// A silence may be the client's own, or that of one broken connection.
constexpr int tries_of_a_silent_node = 2;
/// A node answers BUSY four times in each CheckpointSettings::patience.
constexpr int most_idle_answers = 16;

}  // namespace

TransferLeader::TransferLeader(Calls& calls, TransferOrder order, CheckpointStore::Done<TransferResult> done)
    : StoreOperationOf(calls),
      order_(std::move(order)),
      done_(std::move(done)),
      schema_(schema_of(*order_.source.model).SerializeAsString()),
      tasks_(order_.source.state.shards.size()) {
  for (const Replica& node : *order_.nodes) nodes_[node.name].node = &node;
  order_.copied.resize(tasks_.size());
  for (size_t shard = 0; shard < tasks_.size() && done_; ++shard) {
    if (order_.copied[shard]) continue;
    ++uncopied_;
    if (!order_.new_draft) tasks_[shard].targets = choose_targets(shard);
    if (!order_.new_draft && tasks_[shard].targets.empty())
      end("no node has room on its disk for " + new_name(shard), false);
    assign(shard);
  }
  end_if_complete();
}

std::vector<const Replica*> TransferLeader::replicas_of(size_t shard) const {
  std::vector<const Replica*> replicas;
  for (const std::string& name : order_.source.state.shards[shard].replicas) {
    if (order_.source.is_on_nodes && nodes_.contains(name)) replicas.push_back(nodes_.at(name).node);
  }
  return replicas;
}

std::vector<const Replica*> TransferLeader::choose_targets(size_t shard) const {
  Shard copy{new_name(shard), order_.source.state.shards[shard].bytes};
  std::vector<const Replica*> targets;
  while (true) {
    const size_t turn = targets.empty() ? shard : shard / nodes_.size();
    const Replica* next = place_copy(copy, *order_.nodes, order_.redundancy, static_cast<uint32_t>(turn));
    if (next == nullptr) break;
    copy.replicas.push_back(next->name);
    targets.push_back(next);
  }
  return targets;
}

std::string TransferLeader::new_name(size_t shard) const {
  return order_.new_draft ? order_.source.state.shards[shard].name
                          : shard_name(order_.id, order_.first_part + static_cast<uint32_t>(shard), 0);
}

void TransferLeader::assign(size_t shard) {
  Task& task = tasks_[shard];
  const auto cost = [](const Worker& one) { return std::pair(one.failures, one.busy + one.waiting.size()); };
  Worker* best = &client_;
  for (const Replica* node : order_.new_draft ? replicas_of(shard) : task.targets) {
    Worker& worker = nodes_.at(node->name);
    if (task.tries_left.try_emplace(&worker, tries_of_a_silent_node).first->second == 0) continue;
    const bool may_reach_it = order_.source.is_on_nodes || !order_.source.files.empty();
    if (!may_reach_it || order_.are_nodes_folders) break;
    if (best == &client_ || cost(worker) < cost(*best)) best = &worker;
  }
  if (best == &client_ && !last_failure_.empty() && !std::exchange(has_warned_, true))
    spdlog::warn("shards pass through this machine, since {}", last_failure_);
  best->waiting.push_back(shard);
  pump(*best);
}

void TransferLeader::pump(Worker& worker) {
  const size_t threads = worker.node == nullptr ? calls_.loop().background_threads() : 0;
  while (done_ && !worker.waiting.empty() && worker.busy < std::max(copies_of_a_worker, threads / 2)) {
    const size_t shard = worker.waiting.front();
    worker.waiting.pop_front();
    ++worker.busy;
    try {
      begin(shard, worker);
    } catch (const std::runtime_error& error) {
      end(error.what(), false);
    }
  }
}

checkpoint_wire::Transfer TransferLeader::order_for(size_t shard, const Worker& worker) const {
  const TransferSource& source = order_.source;
  checkpoint_wire::Transfer order;
  order.set_bytes(source.state.shards[shard].bytes);
  order.set_index_checksum(source.state.shards[shard].index_checksum);
  for (const Replica* replica : replicas_of(shard)) *order.add_sources() = checkpoint_wire::to_wire(*replica);
  if (worker.node != nullptr && !source.files.empty()) order.set_file(source.files[shard]);
  if (order_.new_draft) order.set_draft(order_.new_draft(shard));
  order.set_conversion(order_.conversion.bytes);
  order.set_new_name(new_name(shard));
  for (const Replica* target : tasks_[shard].targets)
    *order.add_targets() = checkpoint_wire::to_wire(*target);
  order.set_seed(source.refused_ids.seed);
  order.mutable_plots()->Add(source.refused_ids.plots.begin(), source.refused_ids.plots.end());
  return order;
}

void TransferLeader::begin(size_t shard, Worker& worker) {
  const TransferSource& source = order_.source;
  const Shard& original = source.state.shards[shard];
  checkpoint_wire::Request request;
  *request.mutable_transfer() = order_for(shard, worker);
  if (worker.node != nullptr) {
    request.mutable_transfer()->set_attempt(calls_.new_serial());
    request.set_schema(schema_);
    return ask(shard, worker, std::move(request), 0, 0);
  }
  tasks_[shard].own_copy =
      std::make_unique<ShardCopy>(calls_, original.name, request.transfer(),
                                  ShardCopy::Means{source.model, order_.own_files, order_.conversion.make_own,
                                                   source.open ? source.open(original) : nullptr},
                                  [this, shard](const Reply& reply) { take(shard, client_, reply); });
}

void TransferLeader::ask(size_t shard, Worker& worker, checkpoint_wire::Request request,
                         uint64_t copied_bytes, int idle_answers) {
  request.set_shard(order_.source.state.shards[shard].name);
  const auto answer = [=, this, &worker, attempt = request.transfer().attempt()](const Reply& reply,
                                                                                 const Bytes&) {
    const int idle = reply.copied_bytes() == copied_bytes ? idle_answers + 1 : 0;
    if (reply.status() != Reply::BUSY || idle == most_idle_answers) return take(shard, worker, reply);
    checkpoint_wire::Request again;
    again.mutable_transfer()->set_attempt(attempt);
    again.mutable_transfer()->set_again(true);
    if (done_) ask(shard, worker, std::move(again), reply.copied_bytes(), idle);
  };
  calls_.call(*worker.node, std::move(request), {}, lifetime_.guard(answer));
}

void TransferLeader::take(size_t shard, Worker& worker, const Reply& reply) {
  Task& task = tasks_[shard];
  const Shard& original = order_.source.state.shards[shard];
  --worker.busy;
  task.own_copy.reset();
  if (reply.status() == Reply::DONE) {
    for (const Reply::Fault& fault : reply.faults())
      faults_.push_back({original.name, fault.replica(), static_cast<CopyFault::Kind>(fault.kind())});
    Shard copy = original;
    copy.name = new_name(shard);
    copy.replicas = {reply.replicas().begin(), reply.replicas().end()};
    order_.copied[shard] = {.agents = reply.agents(), .digest = from_wire(reply.digest()), .shards = {copy}};
    --uncopied_;
    end_if_complete();
  } else if (worker.node == nullptr) {
    end(reply.reason(), reply.status() == Reply::MISSING);
  } else {
    ++worker.failures;
    last_failure_ =
        fmt::format("node {} {}", worker.node->name,
                    reply.status() == Reply::BUSY ? "makes no progress" : "has failed: " + reply.reason());
    int& tries = task.tries_left[&worker];
    tries = reply.status() == Reply::SILENT ? tries - 1 : 0;
    worker.waiting.push_front(shard);
    for (const size_t waiting : std::exchange(worker.waiting, {})) assign(waiting);
  }
  pump(worker);
}

void TransferLeader::end_if_complete() {
  if (uncopied_ != 0) return;
  const Manifest& state = order_.source.state;
  Manifest sum;
  for (const std::optional<Manifest>& part : order_.copied) sum.merge(*part);
  if (sum.digest == state.digest && sum.agents == state.agents) return end("", false);
  end(fmt::format("step {} was saved with digest {}, but reads as {}", state.id.step, state.digest.hex(),
                  sum.digest.hex()),
      true);
}

void TransferLeader::end(std::string failure, bool is_source_at_fault) {
  if (!done_) return;
  tell(std::exchange(done_, nullptr),
       TransferResult{std::move(failure), is_source_at_fault, order_.copied, faults_});
}

}  // namespace halo
