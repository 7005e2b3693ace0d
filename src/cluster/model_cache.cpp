#include "cluster/model_cache.hpp"

namespace halo {

Duration rule_timeout_of(const RunDefinition& definition) {
  const uint32_t seconds = definition.rule_timeout_seconds();
  return std::chrono::seconds(seconds != 0 ? seconds : 30);
}

bool ModelCache::load(uint64_t run, std::string_view plugin, const RunDefinition& definition) {
  ModelPtr model = attempt(run, plugin, definition);
  if (!model) return false;
  model_ = std::move(model);
  plugin_ = plugin;
  run_ = run;
  return true;
}

void ModelCache::try_out(const wire::LoadTrial& trial, bool may_keep) {
  if (trial.keep() && may_keep) {
    load(trial.run(), trial.plugin(), trial.definition());
  } else {
    attempt(trial.run(), trial.plugin(), trial.definition());
  }
  result_.set_trial(trial.serial());
}

ModelPtr ModelCache::attempt(uint64_t run, std::string_view plugin, const RunDefinition& definition) {
  result_.Clear();
  result_.set_run(run);
  if (run == run_) return model_;
  ModelPtr model;
  try {
    if (watcher_) watcher_({run, rule_timeout_of(definition)});
    model = loader_(view_of(plugin), settings_of(definition));
  } catch (const std::exception& error) {
    result_.set_failure(fit_for_record(error.what()));
  }
  if (watcher_) watcher_({});
  return model;
}

}  // namespace halo
