#include "cluster/client/submitter.hpp"

#include <fmt/format.h>

#include "base/checksum.hpp"
#include "checkpoint/hold.hpp"
#include "cluster/client/model_replacer.hpp"
#include "cluster/identity.hpp"

namespace halo {
namespace {

constexpr size_t import_part_bytes = size_t{64} << 20;
/// It travels in one message with the plug-in.
constexpr size_t most_definition_bytes = (max_message_bytes - max_blob_bytes) * 3 / 4;
constexpr uint32_t most_failures = 10;
constexpr Duration pause_after_failure = 2s;
constexpr Duration renewal_period = 3s;

}  // namespace

Submitter::Submitter(Loop& loop, Caller& caller, CheckpointStore& checkpoint_store, Submission submission,
                     Client::Done<RunStatus> done)
    : loop_(loop),
      caller_(caller),
      checkpoint_store_(checkpoint_store),
      submission_(std::move(submission)),
      done_(std::move(done)) {
  RunDefinition& definition = *run_.mutable_definition() = submission_.definition;
  note_model(submission_.plugin, definition);
  const uint64_t fingerprint = fingerprint_of(RunIdentity(submission_.plugin, definition)) +
                               checksum(view_of(canonical_bytes(without_identity(definition))));
  run_.set_fingerprint(submission_.repeats.value_or(fingerprint + submission_.replaces));
  run_.set_command(submission_.command);
  run_.set_origin(submission_.origin);
  loop_.after({}, lifetime_.guard([this] { prepare(); }));
}

void Submitter::prepare() {
  const RunDefinition& definition = run_.definition();
  if (definition.steps() < definition.first_step()) {
    return end({Refusal{true, "the last step is before the imported one: give more steps"}});
  }
  if (submission_.plugin.size() > max_blob_bytes)
    return end({Refusal{true, "the model's plug-in is too large"}});
  if (definition.ByteSizeLong() > most_definition_bytes)
    return end({Refusal{true, "the run's name and parameters are too long"}});
  if (!RunDefinition().ParseFromString(definition.SerializeAsString()))
    return end({Refusal{true, "the run's name, or the value of a parameter, is not UTF-8"}});
  ask_for_places([this] {
    if (!renewing_) renewing_.emplace(loop_, renewal_period, [this] { show_life(); });
    store_model();
  });
}

/// Ends the submission instead if it is refused, or if the cluster has this very run by now.
void Submitter::ask_for_places(std::function<void()> next) {
  wire::Request request;
  request.set_run(run_.id());
  *request.mutable_prepare()->mutable_definition() = run_.definition();
  request.mutable_prepare()->set_fingerprint(run_.fingerprint());
  request.mutable_prepare()->set_command(run_.command());
  request.mutable_prepare()->set_origin(submission_.origin);
  request.mutable_prepare()->set_continues_origin(submission_.continues_origin);
  request.mutable_prepare()->mutable_supplied()->Add(supplied_.begin(), supplied_.end());
  request.mutable_prepare()->set_withdrawn(withdrawn_);
  request.mutable_prepare()->set_forget_earlier_runs(submission_.forget_earlier_runs);
  caller_.call(std::move(request),
               lifetime_.guard([this, next = std::move(next)](const Answer<wire::Response>& answer) {
                 const wire::Response& response = answer.value;
                 if (response.lacks_model()) return restore_model(response);
                 if (response.needs_new_id()) return start_again();
                 if (answer.refusal) return end({answer.refusal});
                 if (response.has_run_status()) {
                   RunStatus run = response.run_status();
                   run.set_is_repeat(run_.id() == 0);
                   return end({.value = std::move(run)});
                 }
                 take_places(response);
                 next();
               }));
}

void Submitter::take_places(const wire::Response& response) {
  run_.set_id(response.run());
  if (!files_.imported) parts_ = response.first_part();
  replicas_ = wire::decode(response.replicas());
  redundancy_ = {response.copies(), run_.definition().share_machines()};
}

/// Files that were handed in may be those of a run on another timeline, so only others are withdrawn.
void Submitter::start_again() {
  const std::string cause = "the cluster's metadata was restored or repaired meanwhile";
  if (files_.imported) {
    if (!submission_.read_again)
      return end({Refusal{false, "the run was not admitted, since " + cause + ": submit again"}});
    submission_.next_chunk = nullptr;
  }
  lifetime_.cancel();
  job_.reset();
  renewing_.reset();
  withdrawn_ = handed_in_ ? 0 : run_.id();
  run_.clear_id();
  files_ = {};
  copied_.clear();
  chunks_.clear();
  source_ended_ = handed_in_ = awaits_renewal_ = false;
  try_again(cause);
}

void Submitter::show_life() {
  if (!std::exchange(awaits_renewal_, true)) ask_for_places([this] { awaits_renewal_ = false; });
}

/// Some run has this model too, and has lost it. That may be the very run that is being submitted.
void Submitter::restore_model(const wire::Response& response) {
  const Redundancy redundancy{response.copies(), run_.definition().share_machines()};
  const auto stored = [this, response](const SaveResult& result) {
    if (!result.failure.empty()) return try_again(result.failure);
    const Shard& blob = result.part.shards.front();
    const bool is_other_blob = !response.lost_model().empty() && response.lost_model() != blob.name;
    is_other_blob ? replace_model(response, blob) : go_on_after_model_of(response.run());
  };
  job_ = checkpoint_store_.store_blob({response.run(), 0, 0}, submission_.plugin,
                                      wire::decode(response.replicas()), redundancy, stored);
}

/// The same model has other bytes if its files lie elsewhere.
void Submitter::replace_model(const wire::Response& response, Shard blob) {
  blob.replicas.clear();
  wire::Request request;
  request.set_run(response.run());
  wire::Request::ReplaceModel& change = *request.mutable_replace_model();
  change.set_replaced(response.lost_model());
  change.set_model(string_of(serialise(blob)));
  change.set_model_hash(run_.definition().model_hash());
  change.set_compiler(run_.definition().compiler());
  caller_.call(std::move(request),
               lifetime_.guard([this, run = response.run()](const Answer<wire::Response>& answer) {
                 answer.refusal ? end({answer.refusal}) : go_on_after_model_of(run);
               }));
}

void Submitter::go_on_after_model_of(uint64_t run) {
  // With an id, this was a sign of life, and the next may find it lost again.
  if (run_.id() != 0) return void(awaits_renewal_ = false);
  supplied_.push_back(run);
  prepare();
}

void Submitter::store_model() {
  if (!files_.model.name.empty()) return store_import();
  job_ = checkpoint_store_.store_blob({run_.id(), 0, 0}, submission_.plugin, replicas_, redundancy_,
                                      [this](const SaveResult& result) {
                                        if (!result.failure.empty()) return try_again(result.failure);
                                        files_.model = result.part.shards.front();
                                        store_import();
                                      });
}

void Submitter::store_import() {
  if (run_.definition().import_hash().empty()) return hand_in();
  const SaveId id{run_.id(), run_.definition().first_step(), 0};
  if (!files_.imported) files_.imported = Manifest{.id = id};
  if (submission_.saved_state) return copy_saved_state();
  try {
    if (chunks_.empty()) chunks_ = next_chunks();
  } catch (const BadInput& error) {
    return end({Refusal{true, error.what()}});
  } catch (const std::runtime_error& error) {
    return refuse_for_source(error.what());
  }
  if (chunks_.empty()) return hand_in();
  SaveOrder order{id, parts_, submission_.model, chunks_, replicas_, redundancy_};
  order.first_shard = files_.imported->shards.size();
  job_ = checkpoint_store_.save(std::move(order), [this](const SaveResult& result) {
    if (!result.failure.empty()) return try_again(result.failure);
    files_.imported->merge(result.part);
    chunks_.clear();
    ++parts_;
    store_import();
  });
  job_->hurry();
}

void Submitter::copy_saved_state() {
  TransferOrder order{.source = *submission_.saved_state,
                      .nodes = replicas_,
                      .copied = copied_,
                      .id = files_.imported->id,
                      .first_part = parts_,
                      .redundancy = redundancy_};
  job_ = checkpoint_store_.transfer(std::move(order), [this](const TransferResult& result) {
    job_.reset();
    copied_ = result.copied;
    if (result.is_source_at_fault) return refuse_for_source(result.failure);
    if (!result.failure.empty()) return try_again(result.failure);
    files_.imported = Manifest{.id = files_.imported->id};
    for (const std::optional<Manifest>& part : copied_) files_.imported->merge(*part);
    hand_in();
  });
}

/// Another client may have submitted the same run meanwhile, and had the source forgotten.
void Submitter::refuse_for_source(const std::string& failure) {
  ask_for_places([this, failure] { end({Refusal{true, failure}}); });
}

std::vector<Bytes> Submitter::next_chunks() {
  if (!submission_.next_chunk) submission_.next_chunk = submission_.read_again();
  std::vector<Bytes> chunks;
  for (size_t bytes = 0; bytes < import_part_bytes && !source_ended_;) {
    Bytes chunk = submission_.next_chunk();
    source_ended_ = chunk.empty();
    bytes += chunk.size();
    if (!source_ended_) chunks.push_back(std::move(chunk));
  }
  return chunks;
}

/// The nodes may have changed since they were listed.
void Submitter::try_again(const std::string& failure) {
  const std::string text = "the run's files were not stored: " + failure;
  if (++failures_ > most_failures) {
    const std::string why = fmt::format(
        ". An import cannot be recomputed, so it must be on {} machines: make room, mend or drain the one "
        "that fails",
        redundancy_.copies);
    const bool is_import = !run_.definition().import_hash().empty() && !redundancy_.share_machines;
    return end({Refusal{false, text + (is_import ? why : "") + "; submit again"}});
  }
  loop_.after(pause_after_failure, lifetime_.guard([this] { prepare(); }));
  caller_.tell_waiting(text);
}

void Submitter::store_manifest() {
  const Manifest& import = *files_.imported;
  const Shard first = import.shards.empty() ? Shard() : import.shards.front();
  job_ = checkpoint_store_.store_manifest(import.id, manifest_blob(import), first.replicas, replicas_,
                                          redundancy_, [this](const SaveResult& result) {
                                            // Those nodes have just taken a shard. If they fail all the same,
                                            // the reconciler gives them one later.
                                            if (!result.failure.empty() && !files_.imported->shards.empty())
                                              files_.imported->shards.front().replicas.clear();
                                            if (!result.failure.empty()) return try_again(result.failure);
                                            files_.manifests = result.part.shards;
                                            hand_in();
                                          });
}

void Submitter::hand_in() {
  if (files_.imported && files_.manifests.empty()) return store_manifest();
  handed_in_ = true;
  run_.set_model(string_of(serialise(files_.model)));
  if (files_.imported) set_import(run_, *files_.imported, files_.manifests.front());
  wire::Request request;
  *request.mutable_submit()->mutable_run() = run_;
  request.mutable_submit()->set_forget_earlier_runs(submission_.forget_earlier_runs);
  request.mutable_submit()->set_reader(Hold::reader);
  caller_.call(std::move(request), lifetime_.guard([this](const Answer<wire::Response>& answer) {
    const wire::Response& response = answer.value;
    if (answer.refusal || response.has_run_status()) return end({answer.refusal, response.run_status()});
    if (response.needs_new_id()) return start_again();
    take_places(response);
    add_copies(RunFiles::of(response.run_metadata()));
  }));
}

/// Some copies have been lost since they were stored. `found` lists those that are left.
void Submitter::add_copies(RunFiles found) {
  if (found.model.replicas.empty()) files_.model = {};
  for (size_t shard = 0; found.imported && shard < std::min(copied_.size(), found.imported->shards.size());
       ++shard) {
    if (found.imported->shards[shard].replicas.empty()) {
      copied_[shard].reset();
      files_.manifests.clear();
    }
  }
  if (found.manifests.empty() || found.manifests.front().replicas.empty()) files_.manifests.clear();
  std::vector<Shard> shards;
  for (const Shard* shard : found.shards()) shards.push_back(*shard);
  job_ =
      checkpoint_store_.repair(std::move(shards), replicas_, redundancy_, [this](const RepairResult& result) {
        try_again(result.failure.empty() ? "copies of them were lost" : result.failure);
      });
  job_->hurry();
}

void Submitter::end(Answer<RunStatus> answer) { std::exchange(done_, {})(std::move(answer)); }

}  // namespace halo
