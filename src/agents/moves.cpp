#include "agents/moves.hpp"

#include <fmt/format.h>

#include <cmath>

#include "agents/float_mode.hpp"

namespace halo {

std::string to_string(Id id) { return fmt::format("{:016x}{:016x}", id.high, id.low); }

ModelFailure model_failure(const Model& model, const Culprit& culprit, std::string_view what) {
  return ModelFailure(fmt::format("step {}: agent {} ({}) {}", culprit.step, to_string(culprit.id),
                                  model.world.kinds[culprit.kind].name, what));
}

ModelFailure rule_threw(const Model& model, const Culprit& culprit) {
  try {
    throw;
  } catch (const FloatModeChanged& change) {  // any agent of the batch may have done it
    return ModelFailure(fmt::format("step {}: in a rule or a pair term of {}, {}", culprit.step,
                                    model.world.kinds[culprit.kind].name, change.what()));
  } catch (const ModelFailure& failure) {
    return failure;
  } catch (const std::bad_alloc&) {
    throw OutOfMemory(model_failure(model, culprit, "ran out of memory").what());
  } catch (const std::exception& error) {
    return model_failure(model, culprit, fmt::format("threw: {}", error.what()));
  } catch (...) {
    return model_failure(model, culprit, "threw something that is not a std::exception");
  }
}

std::optional<Vec3> end_of_move(const Model& model, const Culprit& mover, Vec3 from, Vec3 target,
                                double longest_move) {
  if (!(std::isfinite(target.x) && std::isfinite(target.y) && std::isfinite(target.z))) {
    throw model_failure(model, mover, "gave a position that is NaN or infinite; look for a division by zero");
  }
  const std::optional<Vec3> placed = model.domain.place(target);
  if (placed && !model.domain.within(from, *placed, model.domain.with_allowance(longest_move))) {
    throw model_failure(
        model, mover,
        fmt::format("moved or gave birth {:g} away, but {} {:g}", length(model.domain.offset(from, *placed)),
                    longest_move > model.world.longest_move ? "world.allow_long_moves allows"
                                                            : "world.longest_move is",
                    longest_move));
  }
  return placed;
}

}  // namespace halo
