#include "migrate/released_ancestry.hpp"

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

bool may_describe_its_root(const RunDefinition& run) {
  return !run.has_ancestry() && run.engine_version() != released_version;
}

}  // namespace halo::migrate
