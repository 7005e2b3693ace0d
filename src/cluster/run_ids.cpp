#include "cluster/run_ids.hpp"

#include <algorithm>

namespace halo {
namespace {

constexpr uint64_t thousand = 1000;
constexpr int most_uploads = 64;

}  // namespace

uint64_t reserve_run_id(Record& record, uint64_t fingerprint, uint64_t random) {
  if (record.submissions() == 0) record.set_id_tag(static_cast<uint32_t>(random % thousand));
  record.set_submissions(record.submissions() + 1);
  const uint64_t id = (record.submissions() * thousand + record.id_tag()) * thousand + fingerprint % thousand;
  record.add_uploads(id);
  if (record.uploads_size() > most_uploads) record.mutable_uploads()->erase(record.uploads().begin());
  return id;
}

wire::RunIds run_ids_of(const Record& record) {
  wire::RunIds ids;
  ids.set_tag(record.id_tag());
  ids.set_count(record.submissions());
  *ids.mutable_in_use() = record.uploads();
  for (const RunRecord& run : record.runs()) ids.add_in_use(run.id());
  return ids;
}

bool is_retired(const wire::RunIds& ids, uint64_t run) {
  const uint64_t serial = run / thousand / thousand;
  return run / thousand % thousand == ids.tag() && serial != 0 && serial <= ids.count() &&
         std::ranges::count(ids.in_use(), run) == 0;
}

}  // namespace halo
