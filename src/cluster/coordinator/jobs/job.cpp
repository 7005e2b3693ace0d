#include "cluster/coordinator/jobs/job.hpp"

namespace halo {

Job::Job(const JobContext& context)
    : services_(context.services),
      registry_(context.registry),
      roster_(context.roster),
      custodian_(context.custodian),
      repairer_(context.repairer),
      collector_(context.collector),
      control_(context.control),
      changed_(context.changed),
      launcher_(services_, registry_, roster_, custodian_, context.probation, context.links, changed_) {}

void Job::note_fault(const Epoch& epoch, const std::string& reporter, const wire::Trouble& trouble) {
  if (trouble.kind() == wire::Trouble::FATAL) fatal_ = trouble.text();
  if (trouble.kind() == wire::Trouble::TOO_SMALL) {
    Shortage shortage{.text = trouble.text()};
    if (trouble.step() > epoch.first_step() + 1) shortage.pause_step = trouble.step() - 1;
    launcher_.note_shortage(run(), shortage, epoch.has_resized());
  }
  if (trouble.kind() == wire::Trouble::NOT_SAVED) launcher_.note_failed_save(epoch.save_bytes());
  launcher_.note_fault(control_.nodes(), reporter, trouble);
}

bool Job::end_if_halted(Epoch& epoch, uint64_t step) {
  if (!epoch.shortage()) launcher_.note_fit();
  if (!epoch.halts_at(step) && step < run().definition().steps()) return false;
  if (epoch.shortage()) launcher_.note_shortage(run(), *epoch.shortage(), epoch.has_resized());
  control_.end_epoch();
  return true;
}

}  // namespace halo
