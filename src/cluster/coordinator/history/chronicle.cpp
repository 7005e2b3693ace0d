#include "cluster/coordinator/history/chronicle.hpp"

namespace halo {
namespace {

constexpr Duration time_in_cache = 5s;

uint64_t step_of(const Announcement& announcement) {
  return announcement.has_saved() ? announcement.saved().step() : announcement.recovery().from_step();
}

using Entries = google::protobuf::RepeatedPtrField<Announcement>;

/// `end` is how many announcements there are up to the last of `entries`.
void copy_entries(const Entries& entries, uint64_t end, const wire::Request::Watch& watch,
                  wire::Response& response) {
  uint64_t number = end - entries.size();
  for (const Announcement& entry : entries) {
    if (number++ >= watch.next_announcement() && step_of(entry) >= watch.from_step()) {
      *response.add_announcements() = entry;
    }
  }
  response.set_next_announcement(std::max(end, watch.next_announcement()));
}

}  // namespace

Chronicle::Chronicle(const Services& services, Custodian& custodian, std::function<void()> changed)
    : services_(services), custodian_(custodian), changed_(std::move(changed)) {}

Chronicle::Reading Chronicle::read(const RunRecord& run, const wire::Request::Watch& watch,
                                   wire::Response& response) {
  const Duration now = services_.loop.now();
  std::erase_if(chapters_, [&](const auto& entry) { return now - entry.second.used > time_in_cache; });
  const History& history = run.history();
  for (int number = 0; number < history.chapters_size(); ++number) {
    const History::Chapter& listed = history.chapters(number);
    if (listed.end() <= watch.next_announcement() || listed.latest_step() < watch.from_step()) continue;
    const Chapter& chapter = open(listed);
    if (chapter.content) copy_entries(chapter.content->entries(), listed.end(), watch, response);
    if (chapter.content || chapter.fetching) return {.done = chapter.content.has_value()};
    return {.lost_chapter = number};
  }
  copy_entries(history.recent(), announcements_in(history), watch, response);
  return {.done = true};
}

const Chronicle::Chapter& Chronicle::open(const History::Chapter& listed) {
  Piece blob = parse_piece(view_of(listed.blob()));
  Chapter& chapter = chapters_[blob.name];
  chapter.used = services_.loop.now();
  if (chapter.content || chapter.fetching || !custodian_.locate(blob)) return chapter;
  chapter.fetching = services_.vault.fetch_blob(
      std::move(blob), custodian_.holders(),
      [this, &chapter](const RestoreResult& result, const Bytes& bytes) {
        Announcements content;
        if (result.failure.empty() && content.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
          chapter.content = std::move(content);
          changed_();
        }
        chapter.fetching.reset();
      });
  return chapter;
}

}  // namespace halo
