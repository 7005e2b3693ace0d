// Gives a run another model blob: stores that, and only then has the metadata name it.
#pragma once

#include "cluster/client/caller.hpp"

namespace halo {

class ModelReplacer {
 public:
  /// `done` may destroy the replacer.
  ModelReplacer(Caller& caller, CheckpointStore& checkpoint_store, const RunCatalogue& run, Bytes model,
                Client::Done<RunStatus> done);

 private:
  void end(Answer<RunStatus> answer);

  Client::Done<RunStatus> done_;
  CheckpointStore::JobPtr job_;
  Lifetime lifetime_;
};

/// Fills in what a definition says of its model.
void note_model(ByteView model, RunDefinition& definition);

}  // namespace halo
