// Admits new runs.
//
// 1. A client *prepares*. The metadata gives it a run id that no other client has, and lists that as an
//    upload.
// 2. The client stores the model and any imported state under that id. It prepares again every few seconds,
//    to show that it is alive. The upload of a client that has gone is named in the metadata as abandoned,
//    so that the nodes delete its files.
// 3. The client *submits*. The run enters the metadata only if the nodes, asked anew, list enough copies of
//    every file. Otherwise the client is told which copies there are, and makes more.
//
// A run with an import needs three copies of its files, or one on each machine if there are fewer. If it has
// lost that import, the same submission goes through the same stages with the run's own id, and replaces it.
//
// If the metadata begins a new timeline meanwhile, the client starts again with a new id (run_ids.hpp says
// why).
#pragma once

#include <map>

#include "cluster/coordinator/facts/replica_index.hpp"
#include "cluster/coordinator/upkeep/run_search.hpp"

namespace halo {

struct WorkerSet;

/// Sets the response's text, and returns `outcome`.
wire::Response::Outcome say(wire::Response& response, wire::Response::Outcome outcome, std::string text);
wire::Response::Outcome refuse_for(const RunMetadata& active, wire::Response& response);
/// Commits `edit`, or refuses if the metadata is full. Only while the registry is idle.
wire::Response::Outcome commit_if_it_fits(Registry& registry, const Registry::Edit& edit,
                                          wire::Response& response);

class Admission {
 public:
  using Outcome = wire::Response::Outcome;

  Admission(const Services& services, Registry& registry, Membership& membership,
            ReplicaIndex& replica_index);

  /// The run that the metadata has with this fingerprint, or null. If there is one, that is the answer.
  const RunMetadata* find_same(uint64_t fingerprint) const;
  /// Also the run that the same command has made, if that is the run to start from, or continues it.
  const RunMetadata* find_same(const wire::Request::Prepare& request) const;
  /// If some run has lost every copy of the model that the client brings, tells it where to store that again.
  bool ask_for_model(const wire::Request::Prepare& request, wire::Response& response);
  /// The two stages for a `run` that the metadata has already. Both give nothing unless its import is lost.
  std::optional<Outcome> ask_for_import(const RunMetadata& run, uint64_t id,
                                        const wire::Request::Prepare& request, wire::Response& response);
  std::optional<Outcome> replace_import(const RunMetadata& run, RunMetadata offered,
                                        wire::Response& response);

  /// `id` is 0 until the client has been given one.
  Outcome prepare(const Address& client, uint64_t id, const wire::Request::Prepare& request,
                  wire::Response& response);
  Outcome submit(const Address& client, const wire::Request::Submit& request, wire::Response& response);

  void broken(const Address& peer);
  /// Gives up the uploads whose clients have gone.
  void advance(RunSearch& run_search);

 private:
  struct Upload {
    Address client;
    Duration heard{};
    bool hung_up = false;
    bool untold = false;  ///< this coordinator reserved the id, and has not yet told the client
  };

  /// Nothing once the nodes, asked anew, list enough copies of the run's files; their replicas are then taken
  /// off.
  std::optional<Outcome> check_files(RunMetadata& run, const WorkerSet& worker_set, wire::Response& response);
  void free_interrupted_uploads(RunSearch& run_search);
  bool has_lost_import(const RunMetadata& run);
  /// Null unless this timeline may make a run of the upload.
  Upload* renew(const Address& client, uint64_t id);
  std::optional<uint64_t> reserve(const Address& client, uint64_t withdrawn);

  const Services& services_;
  Registry& registry_;
  Membership& membership_;
  ReplicaIndex& replica_index_;
  std::map<uint64_t, Upload> uploads_;  ///< by run id
  std::set<uint64_t> rolls_called_;     ///< the runs whose files are being checked
  Duration next_look_at_uploads_{};
  bool has_every_node_ = false;  ///< that the keepers have ever listed, as they have just said
};

}  // namespace halo
