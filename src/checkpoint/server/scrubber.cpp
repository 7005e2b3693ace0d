#include "checkpoint/server/scrubber.hpp"

namespace halo {
namespace {

using vault_wire::Reply;

/// A small read costs a disk as much as one of this size.
constexpr uint64_t least_bytes_charged = 64 << 10;
constexpr uint64_t bytes_in_one_read = 1 << 20;

}  // namespace

Scrubber::Scrubber(Calls& calls, Shelf& shelf) : calls_(calls), shelf_(shelf) { next_piece(); }

/// Leaves out what has come since the last pass began: most saves are soon replaced.
void Scrubber::begin_pass() {
  const std::set<std::string> old = std::exchange(seen_, {});
  for (Piece& piece : shelf_.held_or_damaged()) {
    seen_.insert(piece.name);
    if (old.contains(piece.name)) to_read_.push_back(std::move(piece));
  }
  next_piece();
}

void Scrubber::next_piece() {
  if (to_read_.empty())
    return calls_.loop().after(calls_.settings().scrub_rest, lifetime_.guard([this] { begin_pass(); }));
  was_damaged_ = !shelf_.holds(to_read_.back().name);
  vault_wire::ReadIndex read;
  read.set_bytes(to_read_.back().bytes);
  read.set_seal(to_read_.back().seal);
  shelf_.read_index(to_read_.back().name, read,
                    lifetime_.guard([this](const Reply& reply, const Bytes& tail) {
                      if (reply.status() != Reply::DONE) {
                        to_read_.pop_back();
                        return pause(0, &Scrubber::next_piece);
                      }
                      entries_ = PieceIndex::parse(tail).entries;
                      next_entry_ = next_offset_ = 0;
                      read_on();
                    }));
}

void Scrubber::read_on() {
  if (next_entry_ == entries_.size()) {
    if (was_damaged_) shelf_.found_sound(to_read_.back());
    to_read_.pop_back();
    return next_piece();
  }
  vault_wire::Read read;
  read.set_want(vault_wire::Read::NOTHING);
  read.set_offset(next_offset_);
  for (uint64_t plain_bytes = 0; next_entry_ < entries_.size(); ++next_entry_) {
    const IndexEntry& entry = entries_[next_entry_];
    plain_bytes += entry.plain_bytes;
    if (plain_bytes > bytes_in_one_read && !read.entries().empty()) break;
    vault_wire::Read::Entry& asked = *read.add_entries();
    asked.set_stored_bytes(entry.stored_bytes);
    asked.set_plain_bytes(entry.plain_bytes);
    asked.set_checksum(entry.checksum);
    next_offset_ += entry.stored_bytes;
  }
  const auto answer = [this, bytes = next_offset_ - read.offset()](const Reply& reply, const Bytes&) {
    if (reply.status() == Reply::DONE) return pause(bytes, &Scrubber::read_on);
    to_read_.pop_back();
    pause(bytes, &Scrubber::next_piece);
  };
  shelf_.read(to_read_.back().name, std::move(read), nullptr, lifetime_.guard(answer));
}

void Scrubber::pause(uint64_t bytes_read, void (Scrubber::*next)()) {
  const std::chrono::duration<double> time(static_cast<double>(std::max(bytes_read, least_bytes_charged)) /
                                           calls_.settings().scrub_bytes_per_second);
  calls_.loop().after(std::chrono::duration_cast<Duration>(time),
                      lifetime_.guard([this, next] { (this->*next)(); }));
}

}  // namespace halo
