#include "cluster/node/model_replica.hpp"

#include "cluster/id_set.hpp"
#include "cluster/timing.hpp"

namespace halo {
namespace {

constexpr Duration pause_between_attempts = 2s;

}  // namespace

void ModelReplica::tick() {
  const ModelCache& models = services_.models;
  if (std::exchange(run_, models.run()) != models.run()) name_ = blob_name({run_}, view_of(models.plugin()));
  if (name_.empty() || storing_ || services_.loop.now() < not_before_ || services_.vault.holds(name_)) return;
  const auto here = std::make_shared<const Holders>(Holders{{services_.name, services_.network.address()}});
  storing_ =
      services_.vault.store_blob({run_}, bytes_of(models.plugin()), here, {.copies = 1}, [this](const auto&) {
        not_before_ = services_.loop.now() + pause_between_attempts;
        storing_.reset();
      });
}

void ModelReplica::note(const IdSet& forgotten) {
  if (contains(forgotten, run_)) name_.clear();
}

}  // namespace halo
