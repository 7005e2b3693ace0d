#include "cluster/node/node_profiler.hpp"

#include "cluster/timing.hpp"

namespace halo {

void NodeProfiler::begin(const Address& asker, const ProfileOrder& order) {
  if (order.seconds() == 0) {
    if (!taking_ || taking_->id != order.id()) return;
    taking_->end = services_.loop.now();
    return go_on();
  }
  taking_.reset();
  const ModelPtr model = services_.models.model();
  if (!model) return answer(asker, order.id(), nullptr);
  try {
    const Duration end = services_.loop.now() + duration_cast<Duration>(order.seconds() * 1s);
    taking_.emplace(asker, order.id(), services_.models.run(), end, *model);
  } catch (const std::runtime_error&) {  // Another node in this process is taking one.
    return answer(asker, order.id(), nullptr);
  }
  go_on();
}

void NodeProfiler::go_on() {
  const Duration left = taking_->end - services_.loop.now();
  if (left > Duration()) {
    taking_->sampler.collect();
    return services_.loop.after(std::min<Duration>(left, 1s), taking_->lifetime.guard([this] { go_on(); }));
  }
  const auto profile = std::make_shared<Profile>();
  services_.loop.background(
      [profile, names = taking_->names, samples = taking_->sampler.take(), threads = threads_] {
        *profile = names.describe(samples, threads);
      },
      lifetime_.guard([this, profile, asker = taking_->asker, id = taking_->id, run = taking_->run] {
        answer(asker, id, run == services_.models.run() ? profile.get() : nullptr);
      }));
  taking_.reset();
}

void NodeProfiler::answer(const Address& asker, uint64_t id, const Profile* profile) const {
  NodeProfile message;
  message.set_id(id);
  if (profile != nullptr) *message.mutable_profile() = *profile;
  wire::send(services_.network, asker, std::move(message));
}

}  // namespace halo
