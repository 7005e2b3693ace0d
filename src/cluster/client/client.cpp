#include "cluster/client/client.hpp"

#include <list>

#include "base/utf8.hpp"
#include "checkpoint/hold.hpp"
#include "cluster/client/model_replacer.hpp"
#include "cluster/client/submitter.hpp"

namespace halo {
namespace {

CheckpointSettings settings_of_checkpoint_store(const ClientOptions& options) {
  return {.time_to_return = std::min(options.patience, Hold::grace)};
}

wire::Request about(uint64_t run) {
  wire::Request request;
  request.set_run(run);
  return request;
}

Caller::Done with_run_status(Client::Done<RunStatus> done) {
  return [done = std::move(done)](const Answer<wire::Response>& answer) {
    done({answer.refusal, answer.value.run_status()});
  };
}

Caller::Done with_cluster_status(Client::Done<ClusterStatus> done) {
  return [done = std::move(done)](const Answer<wire::Response>& answer) {
    done({answer.refusal, answer.value.cluster_status()});
  };
}

}  // namespace

class Client::Parts {
 public:
  Parts(Loop& loop, Network& network, const ClientOptions& options)
      : loop(loop),
        caller(loop, network, options),
        checkpoint_store(loop, network, nullptr, settings_of_checkpoint_store(options)) {}

  /// Asks for what follows the events that `order` has had.
  void poll(const std::shared_ptr<WatchOrder>& order, std::optional<uint64_t> known_step) {
    wire::Request request = about(order->run);
    if (order->cursor_progress) request.mutable_watch()->set_cursor_progress(*order->cursor_progress);
    request.mutable_watch()->set_from_step(order->from_step);
    request.mutable_watch()->set_next_event(order->from_event);
    if (known_step) request.mutable_watch()->set_known_step(*known_step);
    caller.call(std::move(request), [this, order, known_step](const Answer<wire::Response>& answer) {
      if (!answer.refusal) return deliver(order, known_step, answer.value);
      if (order->ended) order->ended({answer.refusal});
    });
  }

  /// Sends a request that must act only once. See orders.hpp.
  void order(wire::Request request, Done<RunStatus> done) {
    wire::Request first = about(request.run());
    first.mutable_new_order();
    caller.call(std::move(first), [this, request = std::move(request),
                                   done = std::move(done)](const Answer<wire::Response>& answer) mutable {
      if (answer.refusal) return done({answer.refusal});
      request.set_run(answer.value.run());
      *request.mutable_order() = answer.value.order();
      caller.call(std::move(request), with_run_status(std::move(done)));
    });
  }

  Loop& loop;
  Caller caller;
  CheckpointStore checkpoint_store;
  std::list<std::optional<Submitter>> submitters;
  std::list<std::optional<ModelReplacer>> replacers;

 private:
  /// Any callback may destroy the client, and then no other is made.
  void deliver(const std::shared_ptr<WatchOrder>& order, std::optional<uint64_t> known_step,
               const wire::Response& response) {
    auto tell = lifetime_.guard([](const auto& callback, const auto& news) {
      if (callback) callback(news);
    });
    const bool moved = response.has_step() && response.step() != known_step;
    order->run = response.run();
    order->from_event = response.next_event();
    order->cursor_progress = response.cursor_progress();
    if (!response.has_run_status()) poll(order, moved ? response.step() : known_step);
    caller.tell_waiting(response.text());
    for (const RunEvent& event : response.events()) {
      if (event.has_saved()) tell(order->saved, event.saved());
      if (event.has_recovery()) tell(order->recovery, event.recovery());
    }
    if (moved) tell(order->progress, response.step());
    if (response.has_run_status()) tell(order->ended, Answer<RunStatus>{.value = response.run_status()});
  }

  Lifetime lifetime_;
};

Client::Client(Loop& loop, Network& network, const ClientOptions& options)
    : parts_(std::make_unique<Parts>(loop, network, options)) {}

Client::~Client() = default;

void Client::submit(Submission submission, Done<RunStatus> done) {
  auto& submitters = parts_->submitters;
  const auto place = submitters.emplace(submitters.end());
  place->emplace(parts_->loop, parts_->caller, parts_->checkpoint_store, std::move(submission),
                 [&submitters, place, done = std::move(done)](Answer<RunStatus> answer) {
                   submitters.erase(place);
                   done(std::move(answer));
                 });
}

void Client::watch(WatchOrder order) {
  parts_->poll(std::make_shared<WatchOrder>(std::move(order)), std::nullopt);
}

void Client::status(Done<ClusterStatus> done) {
  wire::Request request;
  request.mutable_status();
  parts_->caller.call(std::move(request), with_cluster_status(std::move(done)));
}

void Client::stop(uint64_t run, Done<RunStatus> done, bool at_once) {
  wire::Request request = about(run);
  request.mutable_stop()->set_at_once(at_once);
  parts_->order(std::move(request), std::move(done));
}

void Client::resume(uint64_t run, uint64_t steps, Done<RunStatus> done, uint64_t past_ending) {
  wire::Request request = about(run);
  request.mutable_resume()->set_past_ending(past_ending);
  request.mutable_resume()->set_steps(steps);
  parts_->order(std::move(request), std::move(done));
}

void Client::make_latest(uint64_t run, Done<RunStatus> done, const std::vector<std::string>& respelt) {
  wire::Request request = about(run);
  request.mutable_make_latest()->mutable_respelt()->Add(respelt.begin(), respelt.end());
  parts_->order(std::move(request), std::move(done));
}

void Client::amend_requests(std::function<void(wire::Request&)> amend) {
  parts_->caller.amendments.push_back(std::move(amend));
}

void Client::forget(uint64_t run, Done<ClusterStatus> done) {
  // Repeating "the latest" could delete more than one run.
  if (run == 0) {
    return status([this, done = std::move(done)](const Answer<ClusterStatus>& answer) {
      if (answer.refusal || answer.value.runs().empty()) return done(answer);
      forget(answer.value.runs().rbegin()->run(), done);
    });
  }
  wire::Request request = about(run);
  request.mutable_forget();
  parts_->caller.call(std::move(request), with_cluster_status(std::move(done)));
}

void Client::drain(const std::string& node, Done<ClusterStatus> done, std::optional<double> seconds_left) {
  wire::Request request;
  request.set_drain(to_utf8(node));
  if (seconds_left) request.set_seconds_left(*seconds_left);
  parts_->caller.call(std::move(request), with_cluster_status(std::move(done)));
}

void Client::profile(const ProfileOrder& order, Done<Profile> done) {
  wire::Request request;
  *request.mutable_profile() = order;
  parts_->caller.call(std::move(request), [done = std::move(done)](const Answer<wire::Response>& answer) {
    done({answer.refusal, answer.value.profile()});
  });
}

void Client::catalogue(uint64_t run, Done<RunCatalogue> done, bool with_history, std::optional<SaveId> state,
                       bool with_copies) {
  wire::Request request = about(run);
  request.mutable_catalogue()->set_with_history(with_history);
  request.mutable_catalogue()->set_with_copies(with_copies);
  if (state) *request.mutable_catalogue()->mutable_state() = wire::encode(*state);
  parts_->caller.call(std::move(request), [done = std::move(done)](const Answer<wire::Response>& answer) {
    if (answer.refusal) return done({answer.refusal});
    done({.value = {answer.value.run_metadata(), wire::decode(answer.value.replicas())}});
  });
}

void Client::replace_model(const RunCatalogue& run, Bytes model, Done<RunStatus> done) {
  if (model.size() > max_blob_bytes) return done({Refusal{true, "the model's plug-in is too large"}});
  auto& replacers = parts_->replacers;
  const auto place = replacers.emplace(replacers.end());
  place->emplace(parts_->caller, parts_->checkpoint_store, run, std::move(model),
                 [&replacers, place, done = std::move(done)](Answer<RunStatus> answer) {
                   replacers.erase(place);
                   done(std::move(answer));
                 });
}

CheckpointStore& Client::checkpoint_store() { return parts_->checkpoint_store; }

}  // namespace halo
