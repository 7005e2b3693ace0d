// Talks to a cluster through any of its nodes.
//
// Every request is safe to repeat, and is repeated until the coordinator of the day answers it. Many may
// be under way at once. Callbacks run on the loop, and may make requests or destroy the client.
// Wherever a run is named, 0 means the latest, and is refused if several may be that.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "checkpoint/transfer/order.hpp"
#include "cluster/metadata.hpp"
#include "cluster/profile.pb.h"
#include "cluster/wire.pb.h"
#include "keeper/known_cluster.hpp"

namespace halo {

struct Refusal {
  bool bad_input = false;  ///< as opposed to a cluster that cannot be reached or cannot do it
  std::string text;
  std::optional<wire::Question> question;  ///< if the user's yes would lift it: see owners.hpp
};

template <class Value>
struct Answer {
  std::optional<Refusal> refusal;
  Value value{};  ///< unless there is a refusal
};

struct Submission {
  RunDefinition definition;
  Bytes plugin;  ///< with its description: see model/description.hpp
  /// With an import_hash: the model, and a source of the first state's chunks, which ends with no bytes.
  /// Voxels that no chunk has are generated. The source may throw BadInput or Corrupt.
  ModelPtr model;
  std::function<Bytes()> next_chunk;
  bool forget_earlier_runs = false;  ///< deletes their saved steps
  /// Gives a new source of the same first state, or throws as a source does. Without it, an import is refused
  /// if it has to be stored a second time.
  std::function<std::function<Bytes()>()> read_again;

  /// If the first state is that of whichever run of a cluster is the latest: that run, and see
  /// RunMetadata::command.
  uint64_t origin = 0, command = 0;
  bool continues_origin = false;  ///< it has the same states from whichever step of that run it starts
  /// A saved step that is the first state just as it is. Its shards are then copied, and no chunk is asked
  /// for.
  std::optional<TransferSource> saved_state;
  /// If not 0, the submission is no repeat of the one that made this run, even if they are the same.
  uint64_t replaces = 0;
  /// The fingerprint of a run that this is a repeat of, although its options may differ.
  std::optional<uint64_t> repeats;
};

struct WatchOrder {
  uint64_t run = 0;
  uint64_t from_step = 0;   ///< leaves out events of earlier steps
  uint64_t from_event = 0;  ///< leaves out this many; see RunStatus::events
  /// The last saved step among those plus one, or 0 if there is none. With this the watch repeats no step,
  /// even if the run has since been given another history (see history_reader.hpp).
  std::optional<uint64_t> cursor_progress;

  /// Each event once, in order.
  std::function<void(const SavedStep&)> saved;
  std::function<void(const Rollback&)> recovery;
  /// A few times a second at most.
  std::function<void(uint64_t step)> progress;
  /// After all events, once the run is no longer active.
  std::function<void(Answer<RunStatus>)> ended;
};

/// A run, and the nodes from which Client::checkpoint_store() can read its files.
struct RunCatalogue {
  RunMetadata run;
  ReplicasPtr replicas;
};

struct ClientOptions {
  std::vector<Address> nodes;  ///< any nodes of the cluster
  /// A request fails when no coordinator has answered for this long.
  Duration patience = std::chrono::seconds(60);
  /// Otherwise a watch outlasts that, and any outage. With this, a request also fails once the coordinator
  /// has put it off for that long without being at work on it.
  bool watches_give_up = false;
  /// Tells, when it changes, why a request or the watched run is being held up; empty once it is not.
  std::function<void(const std::string& reason)> waiting;
  /// What the cluster's files say. It is asked again whenever a node has failed to answer, since other
  /// clients may have learned more. Once a bootstrap is known, no cluster of another cluster id answers.
  std::function<KnownCluster()> recall;
  /// Tells what the coordinator knows, when that changes, and before the answer that came with it.
  std::function<void(const KnownCluster& known)> learned;
};

class Client {
 public:
  template <class Value>
  using Done = std::function<void(Answer<Value>)>;

  /// Listens on the control and bulk lanes.
  Client(Loop& loop, Network& network, const ClientOptions& options);
  ~Client();

  /// Succeeds once the definition, the model and any import are stored with the run's redundancy.
  /// If the cluster already has this very run, that one is the answer, whatever its phase. So is an origin
  /// that the same command has made, and a run by which the same command has continued the same origin.
  void submit(Submission submission, Done<RunStatus> done);
  void watch(WatchOrder order);
  void status(Done<ClusterStatus> done);

  /// Answers once the run has saved the step that it had reached, and stopped. Like a resume, it acts once:
  /// if it is answered late, the run may have been resumed since.
  /// `at_once` saves nothing more, for a model whose step never ends.
  void stop(uint64_t run, Done<RunStatus> done, bool at_once = false);
  /// Goes on from the last saved step, to `steps` unless that is 0. A run that its model has ended goes on
  /// only if `past_ending` is the step at which it did.
  void resume(uint64_t run, uint64_t steps, Done<RunStatus> done, uint64_t past_ending = 0);
  /// Makes this the run that 0 names, unless another is active: then 0 is refused. See latest_runs.hpp.
  /// `respelt` is added to that of its definition.
  void make_latest(uint64_t run, Done<RunStatus> done, const std::vector<std::string>& respelt = {});
  /// Deletes a run that is not active, with its saved steps.
  void forget(uint64_t run, Done<ClusterStatus> done);
  /// From now on, `amend` adds to each request, each time that it is sent, after any earlier ones.
  void amend_requests(std::function<void(wire::Request&)> amend);
  /// Answers once the node with this name or address has no region, and no copy that is needed.
  /// To be done within `seconds_left`, the drain may hold the run up.
  void drain(const std::string& node, Done<ClusterStatus> done, std::optional<double> seconds_left = {});

  /// Of the run that is going on. The order's id must be random.
  void profile(const ProfileOrder& order, Done<Profile> done);

  /// This coordinator deletes no save that is listed while the client is connected. A Hold binds the next
  /// too. `with_history` waits until any part of the history that is lost has been recomputed.
  /// The manifests of the latest few states are attached, or that of `state`, unless no node has them.
  /// On shared storage, `with_copies` waits until the copies of nodes that have gone are replaced.
  void catalogue(uint64_t run, Done<RunCatalogue> done, bool with_history = false,
                 std::optional<SaveId> state = {}, bool with_copies = false);
  /// For a run whose plug-in is for another release, and so is loaded nowhere: `model` takes its place. If
  /// somebody else has replaced it since `run` was read, theirs stays. A run that has no salt gets that of
  /// `run`.
  void replace_model(const RunCatalogue& run, Bytes model, Done<RunStatus> done);
  CheckpointStore& checkpoint_store();

 private:
  class Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace halo
