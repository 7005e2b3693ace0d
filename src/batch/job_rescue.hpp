// `halo job-rescue`: archives all that a job has left with its nodes.
#pragma once

#include <string>

namespace halo::batch {

struct RescueOptions {
  std::string folder, out;
};

/// For use while the job's tasks have been started again. Throws unless all was fetched.
void rescue_job(const RescueOptions& options);

}  // namespace halo::batch
