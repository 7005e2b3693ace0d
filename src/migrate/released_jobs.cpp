#include "migrate/released_jobs.hpp"

#include "base/bytes.hpp"
#include "base/error.hpp"
#include "model/files.hpp"

namespace halo::migrate {

std::filesystem::path scratch_in_rescue_note(const std::filesystem::path& note,
                                             const std::filesystem::path& data_in_scratch) {
  const std::string advice = string_of(read_file(note));
  const size_t start = advice.find('/'), end = advice.find(data_in_scratch.native());
  if (end == std::string::npos) throw Corrupt(note.string() + " names no data folder");
  return advice.substr(start, end + 1 - start);
}

void note_first_recorded_step(RunDefinition& run) {
  if (run.has_recording() && run.has_job_origin() && !run.job_origin().has_recorded_from() &&
      run.job_origin().step() < run.first_step())
    run.mutable_job_origin()->set_recorded_from(run.job_origin().step());
}

}  // namespace halo::migrate
