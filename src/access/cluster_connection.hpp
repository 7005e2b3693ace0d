// A command's link to a cluster: a Client on a real loop and network, with calls that wait.
#pragma once

#include <filesystem>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/client/client.hpp"
#include "keeper/cluster_file.hpp"
#include "platform/real/real_loop.hpp"
#include "platform/real/tcp_network.hpp"
#include "report/event_printer.hpp"

namespace halo {

/// The options that say which cluster is meant.
struct ClusterOptions {
  std::string cluster;  ///< a cluster file, or the folder of a local run
  std::vector<Address> via;
  std::optional<uint64_t> timeout_s;  ///< without it, a watch never gives up
  bool only_looks = false;            ///< as in wire::Request
  bool any_owner = false;             ///< likewise
  bool watches = false;               ///< so its other requests do not give up either

  std::chrono::seconds patience() const {
    constexpr uint64_t for_ever_s = 1'000'000'000;
    return std::chrono::seconds(timeout_s.value_or(watches ? for_ever_s : 60));
  }
};

/// Throws if the run is done, but with another end than that in `asked`.
void require_asked_end(const RunStatus& run, const RunDefinition& asked);

/// A local run was named by its folder, and its nodes are gone. The folder can tell what they would have.
struct RunAtRest : BadInput {
  using BadInput::BadInput;
};

/// The cluster has refused a request for the sake of another user's run. The user may yet agree.
struct NeedsConsent : BadInput {
  NeedsConsent(const std::string& text, wire::Question asked) : BadInput(text), question(std::move(asked)) {}
  wire::Question question;
};

class ClusterConnection {
 public:
  /// Throws BadInput. RunAtRest may come from here or from any later call.
  /// Reasons for waiting go to `printer`, which must outlive this.
  ClusterConnection(const ClusterOptions& options, EventPrinter& printer);
  ClusterConnection(const ClusterFile& cluster, ClientOptions options, EventPrinter& printer);

  RealLoop& loop() { return loop_; }
  Client& client() { return client_; }
  /// From now on the coordinator does not ask before it stops or deletes anybody's run.
  void act_for_any_owner();

  /// Calls request(client, done), and runs the loop until that is answered. A refusal is thrown.
  template <class Value>
  Value ask(const std::function<void(Client&, Client::Done<Value>)>& request) {
    std::optional<Answer<Value>> answer;
    request(client_, [&](Answer<Value> given) {
      answer = std::move(given);
      loop_.stop();
    });
    while (!answer) loop_.run();
    if (answer->refusal) raise(*answer->refusal);
    return std::move(answer->value);
  }

  /// The run with this number, or the latest for 0. If there is none, a status that has only the number.
  /// Throws BadInput for 0 if several may be the latest.
  RunStatus status_of_run(uint64_t number);

  /// Reports the run's events and its end, and returns once it is done. Throws if it ends otherwise.
  /// What the order has for each kind of news is called as well. A run that somebody has meanwhile given
  /// another end than that in `asked` does not count as done. `is_news` can leave events out.
  void follow(WatchOrder order, const RunDefinition* asked = nullptr,
              std::function<bool(bool is_saved, uint64_t step)> is_news = {});

 private:
  ClusterConnection(const ClusterOptions& options, EventPrinter& printer, const ClusterFile& cluster);
  [[noreturn]] void raise(const Refusal& refusal) const;
  /// Throws BadInput from the loop, once all the nodes that the cluster's file names have been such.
  void note_other_release(const Address& node, uint32_t release);
  /// A hold-up is told only if it lasts, since every start has a few short ones.
  void tell_if_it_lasts(const std::string& reason);

  EventPrinter& printer_;
  std::set<Address> unrefused_contacts_;
  std::string other_release_;  ///< what to say of the last node that had one
  RealLoop loop_;
  TcpNetwork network_;
  Client client_;
  std::string obstacle_;
  std::set<std::string> told_obstacles_;
  Lifetime hold_up_;
};

/// Calls `ask` with a connection. Each `halo resume` gives a run's folder another cluster, so if one begins
/// meanwhile, this does the same with that. `ask` must be safe to repeat.
void ask_whichever_cluster(const ClusterOptions& options, EventPrinter& printer,
                           const std::function<void(ClusterConnection&)>& ask);

}  // namespace halo
