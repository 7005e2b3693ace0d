#include "cluster/node/model_copy.hpp"

#include "cluster/id_set.hpp"
#include "cluster/timing.hpp"

namespace halo {
namespace {

constexpr Duration pause_between_attempts = 2s;

}  // namespace

void ModelCopy::tick() {
  const ModelCache& models = services_.models;
  if (std::exchange(run_, models.run()) != models.run())
    name_ = blob_name({run_}, view_of(*models.plugin_of(run_)));
  if (name_.empty() || storing_ || services_.loop.now() < not_before_ ||
      services_.checkpoint_store.holds(name_) || (is_leaving_ && !others_))
    return;
  const auto here = std::make_shared<const Replicas>(Replicas{{services_.name, services_.network.address()}});
  storing_ =
      services_.checkpoint_store.store_blob({run_}, bytes_of(*models.plugin_of(run_)),
                                            is_leaving_ ? others_ : here, {.copies = 1}, [this](const auto&) {
                                              not_before_ = services_.loop.now() + pause_between_attempts;
                                              storing_.reset();
                                            });
}

void ModelCopy::note(const wire::Housekeeping& housekeeping) {
  if (contains(housekeeping.forgotten(), run_)) name_.clear();
  const bool is_asked = std::ranges::count(housekeeping.lost_models(), services_.models.run()) > 0;
  others_ = is_asked ? wire::decode(housekeeping.places()) : nullptr;
}

PluginFetcher fetcher_from(CheckpointStore& store) {
  return [&store, job = std::make_shared<CheckpointStore::JobPtr>()](const wire::StoredPlugin& stored,
                                                                     auto done) {
    *job = store.fetch_blob(parse_shard(view_of(stored.blob())), wire::decode(stored.replicas()),
                            [done = std::move(done)](const RestoreResult& result, const Bytes& plugin) {
                              done(result.failure, plugin);
                            });
  };
}

}  // namespace halo
