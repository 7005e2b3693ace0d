#include "migrate/released_ancestry.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "output/late_salt.hpp"

namespace halo::migrate {

Ancestry ancestry_of(const RunDefinition& run, const stored::Description& description) {
  if (run.has_ancestry()) return run.ancestry();
  // The jobs of a chain only continue each other, so it began where the first did.
  Ancestry known;
  known.set_first_step(run.has_job_origin() ? run.job_origin().step() : run.first_step());
  known.set_import_hash(run.has_job_origin() ? run.job_origin().hash() : run.import_hash());
  if (known.import_hash().empty()) {
    known.set_beginning(Ancestry::OWN_FIRST_STATE);
  } else if (description.has_root()) {
    known.mutable_root()->set_seed(description.root().seed());
    *known.mutable_root()->mutable_settings() = description.root().settings();
  }
  return known;
}

void admit_unknown_releases(const RunDefinition& job, Ancestry& ancestry) {
  constexpr std::string_view unknown = "of an unknown release";
  const auto first = std::ranges::find_if(*ancestry.mutable_origins(), [&](const Ancestry::Origin& origin) {
    return origin.step() > job.job_origin().step();
  });
  if (!job.has_job_origin() || first == ancestry.mutable_origins()->end() ||
      first->release().starts_with(unknown))
    return;
  // The jobs of 0.2.0 did not even record where their plug-in had changed.
  const bool is_later_job = job.first_step() > job.job_origin().step();
  uint64_t first_known = is_later_job && job.engine_version() == "0.2.0" ? job.first_step() + 1 : 0;
  for (const Upgrade& upgrade : job.job_origin().upgrades()) {
    if (upgrade.first_step() <= first->step()) first_known = upgrade.first_step();
  }
  if (first_known == 0) return;
  first->set_release(
      fmt::format("{}, then {} to make step {} and later ones", unknown, first->release(), first_known));
}

bool may_describe_its_root(const RunDefinition& run) {
  return !run.has_ancestry() && run.engine_version() != released_version;
}

}  // namespace halo::migrate
