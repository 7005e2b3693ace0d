#include "cluster/coordinator/history/chapter_writer.hpp"

namespace halo {
namespace {

/// Chapters are merged once they are this long together, or this many.
constexpr uint64_t long_chapter_bytes = uint64_t{8} << 20;
constexpr size_t most_short_chapters = 128;

}  // namespace

ChapterWriter::ChapterWriter(const Services& services, Custodian& custodian, const History& history,
                             Order order, std::function<void()> changed)
    : services_(services), custodian_(custodian), order_(std::move(order)), changed_(std::move(changed)) {
  const std::vector<Piece> chapters = chapters_to_merge(history);
  if (chapters.empty()) {
    store();
    return;
  }
  earlier_.resize(awaited_ = chapters.size());
  const HoldersPtr holders = custodian_.holders();
  for (size_t index = 0; index < chapters.size(); ++index) {
    const auto fetched = [this, index](const RestoreResult& result, Bytes bytes) {
      earlier_[index] = std::move(bytes);
      if (!result.failure.empty()) earlier_.clear();
      if (earlier_.empty() || --awaited_ == 0) store();
    };
    jobs_.push_back(services_.vault.fetch_blob(chapters[index], holders, fetched));
  }
}

/// They follow the last that is long, of unknown length, or on no member.
std::vector<Piece> ChapterWriter::chapters_to_merge(const History& history) {
  std::vector<Piece> chapters;
  uint64_t bytes = 0;
  const auto& listed = history.chapters();
  for (auto chapter = listed.rbegin(); chapter != listed.rend() && bytes < long_chapter_bytes; ++chapter) {
    Piece blob = parse_piece(view_of(chapter->blob()));
    if (chapter->plain_bytes() == 0 || chapter->plain_bytes() >= long_chapter_bytes ||
        !custodian_.locate(blob))
      break;
    bytes += chapter->plain_bytes();
    chapters.push_back(std::move(blob));
  }
  bytes += order_.content.size();
  if ((bytes < long_chapter_bytes && chapters.size() < most_short_chapters) || bytes > max_blob_bytes)
    return {};
  std::ranges::reverse(chapters);
  return chapters;
}

void ChapterWriter::store() {
  // Lists of announcements that lie side by side are one list.
  Bytes content;
  for (const Bytes& chapter : earlier_) content.append(chapter);
  content.append(order_.content);
  const auto stored = [this, bytes = content.size(), merged = static_cast<int>(earlier_.size()),
                       ordered = services_.loop.now()](SaveResult saved) {
    if (!saved.failure.empty() && merged != 0) return store();
    custodian_.credit(saved.part.pieces, ordered);
    result_ = {saved.failure, saved.failure.empty() ? saved.part.pieces.front() : Piece(), bytes, merged};
    changed_();
  };
  earlier_.clear();
  jobs_.clear();
  jobs_.push_back(
      services_.vault.store_blob(order_.id, std::move(content), order_.holders, order_.redundancy, stored));
}

}  // namespace halo
