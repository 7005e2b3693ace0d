#include "cluster/coordinator/history/history_reader.hpp"

#include "cluster/coordinator/history/outline.hpp"
#include "cluster/metadata_file.hpp"

namespace halo {
namespace {

constexpr Duration time_in_cache = 5s, time_to_ask_again = 1s;
/// One log segment may be longer.
constexpr uint64_t most_cached_bytes = uint64_t{24} << 20;
/// A long log segment is told in parts, since the client's link may be slow.
constexpr size_t full_answer_bytes = size_t{256} << 10;

using Events = google::protobuf::RepeatedPtrField<RunEvent>;

/// `end` is how many events there are up to the last of `events`, which follow saved step `step`. A recovery
/// goes with the saved step before it, however far back it went.
void copy_events(const Events& events, uint64_t step, uint64_t end, const wire::Request::Watch& watch,
                 wire::Response& response) {
  uint64_t number = end - events.size();
  size_t bytes = 0;
  for (const RunEvent& event : events) {
    if (event.has_saved()) step = event.saved().step();
    if (number++ < watch.next_event() || step < watch.from_step()) continue;
    *response.add_events() = event;
    bytes += event.ByteSizeLong();
    if (bytes >= full_answer_bytes && event.has_saved()) break;
  }
  response.set_next_event(std::max(number, watch.next_event()));
}

/// The last saved step among the first `count` events plus one, or 0 if there is none.
uint64_t progress_after(const RunMetadata& run, uint64_t count) {
  const History& history = run.history();
  const auto listed = std::ranges::upper_bound(history.log_segments(), count, {}, &History::LogSegment::end);
  const auto index = static_cast<int>(listed - history.log_segments().begin());
  const uint64_t step_before = step_before_log_segment(run, index);
  const RunEvents outline =
      index < history.log_segments_size() ? read_outline(*listed, step_before) : RunEvents();
  uint64_t number = index == 0 ? 0 : history.log_segments(index - 1).end();
  uint64_t progress = index == 0 ? 0 : step_before + 1;
  for (const RunEvent& event : index < history.log_segments_size() ? outline.events() : history.recent()) {
    if (number++ < count && event.has_saved()) progress = event.saved().step() + 1;
  }
  return progress;
}

void drop_rows_before(uint64_t step, wire::Response& response) {
  for (RunEvent& event : *response.mutable_events()) {
    if (!event.has_saved()) continue;
    auto& ledger = *event.mutable_saved()->mutable_ledger();
    ledger.erase(ledger.cbegin(),
                 std::ranges::lower_bound(std::as_const(ledger), step, {}, &LedgerRow::step));
  }
}

}  // namespace

HistoryReader::HistoryReader(const Services& services, ReplicaIndex& replica_index,
                             std::function<void()> changed)
    : services_(services), replica_index_(replica_index), changed_(std::move(changed)) {}

HistoryReader::Reading HistoryReader::read(const RunMetadata& run, const wire::Request::Watch& watch,
                                           wire::Response& response) {
  const uint64_t total = events_in(run.history());
  const uint64_t heard = watch.cursor_progress();
  const bool fits = !watch.has_cursor_progress() ||
                    (watch.next_event() <= total && progress_after(run, watch.next_event()) == heard);
  if (!fits && progress_of(run) <= heard) {
    response.set_next_event(watch.next_event());
    response.set_cursor_progress(heard);
    return {.done = true, .has_all = true};
  }
  wire::Request::Watch place = watch;
  if (!fits) {
    place.set_next_event(0);
    place.set_from_step(std::max(watch.from_step(), heard));
  }
  Reading reading = read_from(run, place, response);
  for (const SavedStep& lowered : run.lowered_claims()) {
    for (RunEvent& event : *response.mutable_events()) {
      if (event.has_saved() && event.saved().step() == lowered.step())
        copy_claim(lowered, *event.mutable_saved());
    }
  }
  if (!fits) drop_rows_before(heard, response);
  reading.has_all = response.next_event() >= total;
  response.set_cursor_progress(progress_after(run, response.next_event()));
  return reading;
}

HistoryReader::Reading HistoryReader::read_from(const RunMetadata& run, const wire::Request::Watch& watch,
                                                wire::Response& response) {
  const Duration now = services_.loop.now();
  std::erase_if(log_segments_, [&](const auto& entry) { return now - entry.second.used > time_in_cache; });
  const History& history = run.history();
  for (int number = 0; number < history.log_segments_size(); ++number) {
    const History::LogSegment& listed = history.log_segments(number);
    if (listed.end() <= watch.next_event() || listed.latest_step() < watch.from_step()) continue;
    LogSegment* log_segment = open(listed);
    if (log_segment == nullptr || log_segment->fetching) return {};
    if (!log_segment->content) return {.lost_log_segment = number};
    copy_events(log_segment->content->events(), step_before_log_segment(run, number), listed.end(), watch,
                response);
    log_segment->is_passed = response.next_event() >= listed.end();
    return {.done = true};
  }
  copy_events(history.recent(), step_before_log_segment(run, history.log_segments_size()), events_in(history),
              watch, response);
  return {.done = true};
}

std::optional<std::string> HistoryReader::digest_of(const RunMetadata& run, const SaveId& save) {
  if (save.step == last_saved_step(run)) return run.last_saved().digest();
  if (std::string digest = replica_index_.digest_of(save); !digest.empty()) return digest;
  if (run.merged_digests().contains(save.step)) return run.merged_digests().at(save.step);
  wire::Request::Watch watch;
  watch.set_from_step(save.step);
  wire::Response response;
  if (!read_from(run, watch, response).done) return std::nullopt;
  const auto saved = std::ranges::find_if(response.events(), &RunEvent::has_saved);
  return saved != response.events().end() && saved->saved().step() == save.step ? saved->saved().digest()
                                                                                : "";
}

bool HistoryReader::makes_room_for(uint64_t bytes) {
  for (const auto& [name, cached] : log_segments_) bytes += cached.bytes;
  std::erase_if(log_segments_, [&](const auto& entry) {
    const LogSegment& cached = entry.second;
    const bool is_in_use = cached.fetching || (cached.content && !cached.is_passed &&
                                               services_.loop.now() - cached.used < time_to_ask_again);
    if (bytes <= most_cached_bytes || is_in_use) return false;
    bytes -= cached.bytes;
    return true;
  });
  return bytes <= most_cached_bytes || log_segments_.empty();
}

HistoryReader::LogSegment* HistoryReader::open(const History::LogSegment& listed) {
  Shard blob = parse_shard(view_of(listed.blob()));
  const uint64_t plain_bytes = std::max(listed.plain_bytes(), blob.bytes);
  if (!log_segments_.contains(blob.name) && !makes_room_for(plain_bytes)) return nullptr;
  LogSegment& log_segment = log_segments_[blob.name];
  log_segment.used = services_.loop.now();
  log_segment.bytes = plain_bytes;
  if (log_segment.content || log_segment.fetching || !replica_index_.locate(blob)) return &log_segment;
  log_segment.fetching = services_.order(
      &CheckpointStore::fetch_blob,
      [this, &log_segment](const RestoreResult& result, const Bytes& bytes) {
        RunEvents content;
        if (result.failure.empty() && content.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
          log_segment.content = std::move(content);
          changed_();
        }
        log_segment.fetching.reset();
      },
      blob, replica_index_.replicas_of(blob));
  return &log_segment;
}

}  // namespace halo
