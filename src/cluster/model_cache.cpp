#include "cluster/model_cache.hpp"

namespace halo {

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
  try {
    return run == run_ ? model_ : loader_(view_of(plugin), settings_of(definition));
  } catch (const std::exception& error) {
    result_.set_failure(fit_for_record(error.what()));
    return nullptr;
  }
}

}  // namespace halo
