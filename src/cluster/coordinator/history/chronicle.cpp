#include "cluster/coordinator/history/chronicle.hpp"

#include "cluster/coordinator/history/outline.hpp"
#include "cluster/entry.hpp"

namespace halo {
namespace {

constexpr Duration time_in_cache = 5s;
/// A long chapter is told in parts, since the client's link may be slow.
constexpr size_t full_answer_bytes = size_t{256} << 10;

uint64_t step_of(const Announcement& announcement) {
  return announcement.has_saved() ? announcement.saved().step() : announcement.recovery().from_step();
}

using Entries = google::protobuf::RepeatedPtrField<Announcement>;

/// `end` is how many announcements there are up to the last of `entries`.
void copy_entries(const Entries& entries, uint64_t end, const wire::Request::Watch& watch,
                  wire::Response& response) {
  uint64_t number = end - entries.size();
  size_t bytes = 0;
  for (const Announcement& entry : entries) {
    if (number++ < watch.next_announcement() || step_of(entry) < watch.from_step()) continue;
    *response.add_announcements() = entry;
    bytes += entry.ByteSizeLong();
    if (bytes >= full_answer_bytes && entry.has_saved()) break;
  }
  response.set_next_announcement(std::max(number, watch.next_announcement()));
}

/// The last saved step among the first `count` announcements plus one, or 0 if there is none.
uint64_t progress_after(const RunRecord& run, uint64_t count) {
  const History& history = run.history();
  const auto listed = std::ranges::upper_bound(history.chapters(), count, {}, &History::Chapter::end);
  const auto index = static_cast<int>(listed - history.chapters().begin());
  const uint64_t step_before = step_before_chapter(run, index);
  const Announcements outline =
      index < history.chapters_size() ? read_outline(*listed, step_before) : Announcements();
  uint64_t number = index == 0 ? 0 : history.chapters(index - 1).end();
  uint64_t progress = index == 0 ? 0 : step_before + 1;
  for (const Announcement& entry : index < history.chapters_size() ? outline.entries() : history.recent()) {
    if (number++ < count && entry.has_saved()) progress = entry.saved().step() + 1;
  }
  return progress;
}

void drop_rows_before(uint64_t step, wire::Response& response) {
  for (Announcement& entry : *response.mutable_announcements()) {
    if (!entry.has_saved()) continue;
    auto& ledger = *entry.mutable_saved()->mutable_ledger();
    ledger.erase(ledger.cbegin(),
                 std::ranges::lower_bound(std::as_const(ledger), step, {}, &LedgerRow::step));
  }
}

}  // namespace

Chronicle::Chronicle(const Services& services, Custodian& custodian, std::function<void()> changed)
    : services_(services), custodian_(custodian), changed_(std::move(changed)) {}

Chronicle::Reading Chronicle::read(const RunRecord& run, const wire::Request::Watch& watch,
                                   wire::Response& response) {
  const uint64_t total = announcements_in(run.history());
  const uint64_t heard = watch.cursor_progress();
  const bool fits = !watch.has_cursor_progress() || (watch.next_announcement() <= total &&
                                                     progress_after(run, watch.next_announcement()) == heard);
  if (!fits && progress_of(run) <= heard) {
    response.set_next_announcement(watch.next_announcement());
    response.set_cursor_progress(heard);
    return {.done = true, .has_all = true};
  }
  wire::Request::Watch place = watch;
  if (!fits) {
    place.set_next_announcement(0);
    place.set_from_step(std::max(watch.from_step(), heard));
  }
  Reading reading = read_from(run, place, response);
  if (!fits) drop_rows_before(heard, response);
  reading.has_all = response.next_announcement() >= total;
  response.set_cursor_progress(progress_after(run, response.next_announcement()));
  return reading;
}

Chronicle::Reading Chronicle::read_from(const RunRecord& run, const wire::Request::Watch& watch,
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
