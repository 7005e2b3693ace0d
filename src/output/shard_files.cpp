#include "output/shard_files.hpp"

#include <fcntl.h>

#include "base/descriptor.hpp"
#include "platform/real/files.hpp"

namespace halo {

ShardFiles::ShardFiles(SavedRun& run, const Manifest& state, std::vector<std::filesystem::path> paths,
                       const Conversion& conversion)
    : paths_(std::move(paths)), drafts_(paths_.size()) {
  run.copy_to_drafts(state, std::bind_front(&ShardFiles::new_draft, this), conversion);
}

std::string ShardFiles::new_draft(size_t shard) {
  const std::filesystem::path& draft = drafts_[shard].emplace(paths_[shard]).temporary();
  if (!Descriptor(open(draft.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, as_umask_allows)).is_open())
    throw std::system_error(errno, std::generic_category(), "cannot write " + draft.string());
  return std::filesystem::canonical(draft);
}

void ShardFiles::publish() {
  for (size_t shard = 0; shard < paths_.size(); ++shard)
    std::filesystem::rename(drafts_[shard]->temporary(), paths_[shard]);
  if (!paths_.empty()) sync_name(paths_.front());
}

}  // namespace halo
