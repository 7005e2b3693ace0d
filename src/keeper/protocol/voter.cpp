#include "keeper/protocol/voter.hpp"

#include <spdlog/spdlog.h>

#include <utility>

namespace halo::keeping {
namespace {

/// For which a disk that is only busy seldom ends no operation.
constexpr int suspicious_seconds = 5;

}  // namespace

Voter::Voter(Context& context) : context_(context) {
  saved_.set_cluster(context.file.identity);
  clear_register_state();
  probe_disk_later();
}

void Voter::clear_register_state() {
  saved_.clear_register_state();
  for (const auto& keeper : context_.file.keepers) {
    *saved_.mutable_register_state()->add_voters() = make_voter_id(keeper.address, 0);
  }
}

/// A node that has moved is known by its former address for as long as that has a seat.
void Voter::note_address() {
  if (blank() || !voters_of(register_state()).contains(saved_.address()))
    saved_.set_address(context_.address());
  context_.former_address = saved_.address() == context_.address() ? "" : saved_.address();
}

Bytes Voter::encoded() const {
  if (!blank()) return encode_saved(saved_);
  Saved without_register_state = saved_;
  without_register_state.clear_register_state();
  return encode_saved(without_register_state);
}

void Voter::load(std::function<void(const std::string&)> done) {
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
      if (!found.register_state().has_version()) *found.mutable_register_state() = register_state();
      saved_ = std::move(found);
      if (!register_state().committed_value().value().empty())
        saved_.set_bootstrapped(register_state().cluster_id());
      context_.bootstrapped = saved_.bootstrapped();
      note_address();
      dirty_ = true;  // What a killed process left behind may be readable without being durable.
    } catch (const Corrupt& damage) {
      spdlog::warn("{}; this node will catch up as if its disk were empty", damage.what());
    }
    done("");
  };
  context_.disk.read(saved_path, 0, max_message_bytes, lifetime_.guard(std::move(loaded)));
}

bool Voter::promise(const Ballot& ballot) {
  if (ballot > promised()) {
    *saved_.mutable_promised() = ballot;
    dirty_ = true;
  }
  return ballot == promised();
}

bool Voter::accept(const RegisterState& offered) {
  if (offered.version() <= register_state().version() || !promise(offered.version().ballot())) return false;
  *saved_.mutable_register_state() = offered;
  if (voters_of(offered).contains(context_.address())) saved_.clear_address();
  note_address();
  dirty_ = true;
  if (context_.bootstrapped == 0 && !offered.committed_value().value().empty())
    commit_to(offered.cluster_id());
  return true;
}

bool Voter::commit_to(uint64_t cluster_id) {
  context_.bootstrapped = cluster_id;
  saved_.set_bootstrapped(cluster_id);
  dirty_ = true;
  if (blank() || register_state().cluster_id() == cluster_id) return false;
  clear_register_state();
  context_.voter_id.set_incarnation(context_.draw());
  return true;
}

void Voter::sync(Loop::Task done) {
  if (!dirty_ && !writing_) return done();
  constexpr size_t max_waiting = 64;  // Whoever waits for a hung disk asks again.
  if (waiting_.size() < max_waiting) waiting_.push_back(std::move(done));
  if (!writing_) write();
}

void Voter::write() {
  writing_ = true;
  hang_watch_.began();
  dirty_ = false;
  auto written = [this, version = register_state().version()](std::error_code error) {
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

bool Voter::disk_failed() const {
  const bool hangs_for_all = silent_seconds_elsewhere_ >= HangWatch::most_silent_seconds &&
                             hang_watch_.silent_seconds() >= suspicious_seconds;
  return disk_failed_ || hang_watch_.hangs() || hangs_for_all;
}

void Voter::note_silence_elsewhere(int seconds) {
  const int before = std::exchange(silent_seconds_elsewhere_, seconds);
  if (seconds / suspicious_seconds > before / suspicious_seconds) probe_disk();
}

/// An error is passed over: what was synced before still stands.
void Voter::probe_disk() {
  if (blank() || dirty_ || writing_ || std::exchange(probing_, true)) return;
  hang_watch_.began();
  context_.disk.replace(saved_path, encoded(), lifetime_.guard([this](std::error_code) {
    probing_ = false;
    hang_watch_.ended();
  }));
}

/// A disk that hangs while the register state is at rest must be found out before another voter is lost.
void Voter::probe_disk_later() {
  constexpr Duration probe_period = 30s;
  context_.loop.after(probe_period, lifetime_.guard([this] {
    probe_disk();
    probe_disk_later();
  }));
}

}  // namespace halo::keeping
