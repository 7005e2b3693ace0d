#include "keeper/protocol/witness.hpp"

#include <spdlog/spdlog.h>

#include <utility>

namespace halo::keeping {
namespace {

/// For which a disk that is only busy seldom ends no operation.
constexpr int suspicious_seconds = 5;

}  // namespace

Witness::Witness(Context& context) : context_(context) {
  saved_.set_cluster(context.file.identity);
  clear_record();
  probe_disk_later();
}

void Witness::clear_record() {
  saved_.clear_record();
  for (const auto& keeper : context_.file.keepers) {
    *saved_.mutable_record()->add_witnesses() = make_seat(keeper.address, 0);
  }
}

/// A node that has moved is known by its former address for as long as that has a seat.
void Witness::note_address() {
  if (blank() || !witnesses_of(record()).contains(saved_.address())) saved_.set_address(context_.address());
  context_.former_address = saved_.address() == context_.address() ? "" : saved_.address();
}

Bytes Witness::encoded() const {
  if (!blank()) return encode_saved(saved_);
  Saved without_record = saved_;
  without_record.clear_record();
  return encode_saved(without_record);
}

void Witness::load(std::function<void(const std::string&)> done) {
  auto loaded = [this, done = std::move(done)](std::error_code error, const Bytes& bytes) {
    if (error == std::errc::no_such_file_or_directory) return done("");
    if (error) {
      constexpr Duration pause = 5s;
      context_.loop.after(pause, lifetime_.guard([this, done] { load(done); }));
      return done(fmt::format(
          "this node cannot read its file {}: {}; make it readable, or remove it if it is lost for good",
          saved_path, error.message()));
    }
    try {
      Saved found = decode_saved(bytes);
      if (found.cluster() != saved_.cluster()) {
        return done("this node's data folder belongs to another cluster: use that file or an empty folder");
      }
      if (!found.record().has_version()) *found.mutable_record() = record();
      saved_ = std::move(found);
      if (!record().anchor().value().empty()) saved_.set_founded(record().lineage());
      context_.founded = saved_.founded();
      note_address();
      dirty_ = true;  // What a killed process left behind may be readable without being durable.
    } catch (const Corrupt& damage) {
      spdlog::warn("{}; this node will catch up as if its disk were empty", damage.what());
    }
    done("");
  };
  context_.disk.read(saved_path, 0, max_message_bytes, lifetime_.guard(std::move(loaded)));
}

bool Witness::promise(const Ballot& ballot) {
  if (ballot > promised()) {
    *saved_.mutable_promised() = ballot;
    dirty_ = true;
  }
  return ballot == promised();
}

bool Witness::accept(const Record& offered) {
  if (offered.version() <= record().version() || !promise(offered.version().ballot())) return false;
  *saved_.mutable_record() = offered;
  if (witnesses_of(offered).contains(context_.address())) saved_.clear_address();
  note_address();
  dirty_ = true;
  if (context_.founded == 0 && !offered.anchor().value().empty()) commit_to(offered.lineage());
  return true;
}

bool Witness::commit_to(uint64_t lineage) {
  context_.founded = lineage;
  saved_.set_founded(lineage);
  dirty_ = true;
  if (blank() || record().lineage() == lineage) return false;
  clear_record();
  context_.seat.set_incarnation(context_.draw());
  return true;
}

void Witness::sync(Loop::Task done) {
  if (!dirty_ && !writing_) return done();
  constexpr size_t max_waiting = 64;  // Whoever waits for a hung disk asks again.
  if (waiting_.size() < max_waiting) waiting_.push_back(std::move(done));
  if (!writing_) write();
}

void Witness::write() {
  writing_ = true;
  hang_watch_.began();
  dirty_ = false;
  auto written = [this, version = record().version()](std::error_code error) {
    writing_ = false;
    hang_watch_.ended();
    if (error && !disk_failed_) spdlog::warn("cannot write {}: {}", saved_path, error.message());
    disk_failed_ = static_cast<bool>(error);
    if (error) {
      dirty_ = true;
      return waiting_.clear();
    }
    synced_ = version;
    if (dirty_) return write();
    for (const Loop::Task& task : std::exchange(waiting_, {})) task();
  };
  context_.disk.replace(saved_path, encoded(), lifetime_.guard(std::move(written)));
}

bool Witness::disk_failed() const {
  const bool hangs_for_all = silent_seconds_elsewhere_ >= HangWatch::most_silent_seconds &&
                             hang_watch_.silent_seconds() >= suspicious_seconds;
  return disk_failed_ || hang_watch_.hangs() || hangs_for_all;
}

void Witness::note_silence_elsewhere(int seconds) {
  const int before = std::exchange(silent_seconds_elsewhere_, seconds);
  if (seconds / suspicious_seconds > before / suspicious_seconds) probe_disk();
}

/// An error is passed over: what was synced before still stands.
void Witness::probe_disk() {
  if (blank() || dirty_ || writing_ || std::exchange(probing_, true)) return;
  hang_watch_.began();
  context_.disk.replace(saved_path, encoded(), lifetime_.guard([this](std::error_code) {
    probing_ = false;
    hang_watch_.ended();
  }));
}

/// A disk that hangs while the record is at rest must be found out before another witness is lost.
void Witness::probe_disk_later() {
  constexpr Duration probe_period = 30s;
  context_.loop.after(probe_period, lifetime_.guard([this] {
    probe_disk();
    probe_disk_later();
  }));
}

}  // namespace halo::keeping
