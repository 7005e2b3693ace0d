#include "output/late_salt.hpp"

#include "base/checksum.hpp"
#include "base/error.hpp"

namespace halo {

bool lacks_salt(const RunDefinition& run) {
  return run.engine_version() == released_version && !run.import_hash().empty() && !run.has_salt();
}

void require_salt(const RunDefinition& run) {
  if (!lacks_salt(run)) return;
  throw BadInput(
      "the run's imported first state cannot be read, and only that tells whether the run can keep its "
      "random "
      "numbers. Put its files back. Or else `halo archive` the run and go on `--from` that, with other ones");
}

uint64_t salt_from(std::string_view digest) { return checksum(view_of(digest)); }

std::optional<uint64_t> salt_after(const RunDefinition& run, const Manifest& state) {
  if (lacks_salt(run)) return std::nullopt;
  return state.id.step + 1 < run.first_salted_step() ? salt_from(state.digest.hex()) : run.salt();
}

}  // namespace halo
