#include "cli/earlier_runs.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "agents/substance_rule.hpp"
#include "output/import/import.hpp"
#include "output/tables/provenance.hpp"

namespace halo::cli {
namespace {

/// Returns why the run must not go on, if so.
std::string judge(SavedRun& run, uint64_t steps, Reporter& reporter) {
  const Model& model = *run.model();
  if (!model.bit_fields.empty()) {
    return fmt::format(
        "the run cannot go on, since no digest covers the bit-fields {}. Make them ordinary members, and "
        "--import an export of the run, which has all its other fields",
        fmt::join(model.bit_fields, ", "));
  }
  if (const auto warning = earlier_solver_warning(model)) reporter.warning(*warning);
  const IdRisk risk = id_risk_of(run);
  if (risk == IdRisk::none) return "";
  const Manifest& last = run.state();
  if (std::string repeated = find_repeated_id(run, last); !repeated.empty()) return repeated;
  if (risk == IdRisk::imported && std::max(steps, run.definition().steps()) > last.id.step) {
    return "an earlier version began this run with a file of another run's agents, so its ids could come "
           "twice if it "
           "went on. Go on with --from in a new run, which has a salt, and draws other random numbers";
  }
  reporter.warning(std::string(repeated_ids_warning));
  return "";
}

}  // namespace

void heed_earlier_version(const RunDefinition& definition, uint64_t steps, const SourceOptions& source,
                          Reporter& reporter) {
  if (definition.model_hash().empty()) return;  // there is no such run
  if (definition.solver_version() == static_cast<uint32_t>(SolverVersion::current) && known_salt(definition))
    return;
  std::string refusal;
  try {
    refusal = judge(*OpenedRun(source).saved(), steps, reporter);
  } catch (const std::runtime_error& error) {  // the nodes may yet repair what cannot be read now
    reporter.warning(fmt::format(
        "an earlier version began this run, which keeps that version's mistakes: its solver may miss a "
        "substance's tolerance, and after an import an id may come twice. It could not be examined: {}",
        error.what()));
  }
  if (!refusal.empty()) throw BadInput(refusal);
}

}  // namespace halo::cli
