#include "cluster/model_cache.hpp"

#include <algorithm>

namespace halo {

Duration rule_timeout_of(const RunDefinition& definition) {
  const uint32_t seconds = definition.rule_timeout_seconds();
  return std::chrono::seconds(seconds != 0 ? seconds : 30);
}

std::shared_ptr<const std::string> ModelCache::plugin_of(uint64_t run) const {
  const std::scoped_lock lock(mutex_);
  return run == run_ ? plugin_ : std::make_shared<const std::string>();
}

bool ModelCache::choose(uint64_t run) {
  const std::scoped_lock lock(mutex_);
  chosen_run_ = run;
  return run == run_;
}

void ModelCache::load(uint64_t run, std::string_view plugin, const RunDefinition& definition, Done done,
                      const wire::StoredPlugin& stored) {
  request(run, plugin, stored, definition).waiting.push_back(std::move(done));
}

void ModelCache::try_out(const wire::LoadTrial& trial, bool may_keep, Loop::Task done) {
  if (trial.keep() && may_keep) choose(trial.run());
  if (trial.run() == run_) {
    std::unique_lock lock(mutex_);
    result_.Clear();
    result_.set_run(run_);
    result_.set_trial(trial.serial());
    lock.unlock();
    return done();
  }
  Request& asked = request(trial.run(), trial.plugin(), trial.stored_plugin(), trial.definition());
  asked.trial = trial.serial();
  asked.waiting.emplace_back([done = std::move(done)](const ModelPtr&) { done(); });
}

bool ModelCache::is_held_up() const {
  const uint64_t chosen = locked(chosen_run_);
  return loading_run() != chosen && std::ranges::count(requests_, chosen, &Request::run) > 0;
}

ModelCache::Request& ModelCache::request(uint64_t run, std::string_view plugin,
                                         const wire::StoredPlugin& stored, const RunDefinition& definition) {
  const auto earlier = std::ranges::find(requests_, run, &Request::run);
  if (earlier != requests_.end()) return *earlier;
  requests_.push_back(
      {.run = run, .plugin = std::string(plugin), .stored = stored, .definition = definition});
  if (requests_.size() == 1) begin_first();
  return requests_.back();
}

/// The work has its own copy of all that it reads, since it may outlive the cache.
void ModelCache::begin_first() {
  struct Outcome {
    ModelPtr model;
    std::string failure;
  };
  const auto outcome = std::make_shared<Outcome>();
  const Request& first = requests_.front();
  {
    const std::scoped_lock lock(mutex_);
    loading_run_ = first.run;
  }
  if (!first.stored.blob().empty()) {
    return fetcher_(std::exchange(requests_.front().stored, {}),
                    lifetime_.guard([this](const std::string& failure, ByteView plugin) {
                      if (!failure.empty()) return end_first(nullptr, fit_for_metadata(failure));
                      requests_.front().plugin = text_of(plugin);
                      begin_first();
                    }));
  }
  runner_(
      [outcome, loader = loader_, watcher = watcher_, run = first.run, plugin = first.plugin,
       definition = first.definition] {
        try {
          if (watcher) watcher({run, rule_timeout_of(definition)});
          outcome->model = loader(view_of(plugin), settings_of(definition));
        } catch (const std::exception& error) {
          outcome->failure = fit_for_metadata(error.what());
        }
        if (watcher) watcher({});
      },
      lifetime_.guard([this, outcome] { end_first(std::move(outcome->model), outcome->failure); }));
}

void ModelCache::end_first(ModelPtr model, const std::string& failure) {
  Request ended = std::move(requests_.front());
  requests_.pop_front();
  const bool has_next = !requests_.empty();
  ModelPtr replaced;
  std::unique_lock lock(mutex_);
  loading_run_ = has_next ? requests_.front().run : 0;
  result_.Clear();
  result_.set_run(ended.run);
  result_.set_trial(ended.trial);
  if (!model) result_.set_failure(failure);
  if (model && ended.run == chosen_run_) {
    replaced = std::exchange(model_, model);
    plugin_ = std::make_shared<const std::string>(std::move(ended.plugin));
    run_ = ended.run;
  }
  lock.unlock();
  replaced.reset();
  for (const Done& done : ended.waiting) done(model);
  model.reset();  // A crash in its destructor must not be taken for one of the next model.
  if (has_next) begin_first();
}

}  // namespace halo
