#include "cluster/client/model_replacer.hpp"

#include "base/checksum.hpp"
#include "base/utf8.hpp"
#include "model/description.hpp"

namespace halo {

ModelReplacer::ModelReplacer(Caller& caller, CheckpointStore& checkpoint_store, const RunCatalogue& run,
                             Bytes model, Client::Done<RunStatus> done)
    : done_(std::move(done)) {
  wire::Request request;
  request.set_run(run.run.id());
  RunDefinition definition;
  note_model(model, definition);
  request.mutable_replace_model()->set_replaced(parse_shard(view_of(run.run.model())).name);
  request.mutable_replace_model()->set_model_hash(definition.model_hash());
  request.mutable_replace_model()->set_compiler(definition.compiler());
  if (run.run.definition().has_salt()) request.mutable_replace_model()->set_salt(run.run.definition().salt());
  request.mutable_replace_model()->set_first_salted_step(run.run.definition().first_salted_step());
  request.mutable_replace_model()->set_release(description_of_run(model).release().version());
  const auto stored = [this, &caller, request](const SaveResult& result) mutable {
    if (!result.failure.empty()) return end({Refusal{false, "the model was not stored: " + result.failure}});
    Shard blob = result.part.shards.front();
    blob.replicas.clear();
    request.mutable_replace_model()->set_model(string_of(serialise(blob)));
    caller.call(std::move(request), lifetime_.guard([this](const Answer<wire::Response>& answer) {
      end({answer.refusal, answer.value.run_status()});
    }));
  };
  // No KeepOrder deletes a blob of epoch 0, so it is safe until the metadata lists it.
  job_ = checkpoint_store.store_blob({run.run.id(), 0, 0}, std::move(model), run.replicas,
                                     redundancy_of(run.run.definition(), run.replicas->size()), stored);
}

void ModelReplacer::end(Answer<RunStatus> answer) { std::exchange(done_, {})(std::move(answer)); }

void note_model(ByteView model, RunDefinition& definition) {
  definition.set_model_hash(sha256_hex(plugin_in(model)));
  definition.set_compiler(to_utf8(description_in(model).value_or(stored::Description()).source().compiler()));
}

}  // namespace halo
