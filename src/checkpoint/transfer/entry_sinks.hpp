// Two places to write one shard's entries to: some nodes, or a draft (see platform/shared_files.hpp).
#pragma once

#include "checkpoint/calls.hpp"

namespace halo {

/// Dropping a sink cancels it. It never calls back from inside a call.
class EntrySink {
 public:
  /// Comes once all is synced after `finish`, or sooner with a failure. `replicas` are the nodes that have
  /// it.
  using Done = std::function<void(std::string failure, std::vector<std::string> replicas)>;
  virtual ~EntrySink() = default;

  /// `taken` is told once the sink has room for more.
  virtual void add(StoredEntry entry, std::function<void()> taken) = 0;
  virtual void finish() = 0;
};

std::unique_ptr<EntrySink> write_to_nodes(Calls& calls, const Shard& copy, const Replicas& targets,
                                          EntrySink::Done done);
std::unique_ptr<EntrySink> write_to_draft(Calls& calls, SharedFiles& files, std::string draft,
                                          EntrySink::Done done);
std::unique_ptr<EntrySink> convert_to_draft(Calls& calls, SharedFiles& files, std::string draft,
                                            std::shared_ptr<ChunkConverter> converter, EntrySink::Done done);

}  // namespace halo
