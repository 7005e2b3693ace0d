#include "checkpoint/repair.hpp"

#include <fmt/format.h>

namespace halo {
namespace {

using vault_wire::Reply;

/// Each copy under way takes memory on its new holder, and they may all have the same one.
size_t most_under_way(const Holders& holders) { return std::clamp<size_t>(holders.size(), 4, 64); }

void describe(const Holder& holder, vault_wire::Copy::Source& source) {
  source.set_name(holder.name);
  source.set_address(holder.address);
  source.set_machine(holder.machine);
  source.set_rack(holder.rack);
}

}  // namespace

Repair::Repair(Calls& calls, std::vector<Piece> pieces, HoldersPtr holders, Redundancy redundancy,
               std::vector<std::string> shunned, double bytes_per_second, Vault::Done<RepairResult> done,
               Sources sources)
    : VaultJobOf(calls),
      holders_(std::move(holders)),
      redundancy_(redundancy),
      shunned_(std::move(shunned)),
      bytes_per_second_(bytes_per_second),
      sources_(sources),
      done_(std::move(done)),
      result_{.pieces = std::move(pieces)} {
  pump();
}

void Repair::hurry() {
  hurried_ = true;
  if (under_way_ != 0) pump();
}

void Repair::pump() {
  const size_t most = hurried_ || bytes_per_second_ == 0 ? most_under_way(*holders_) : 1;
  while (under_way_ < most && next_piece_ < result_.pieces.size()) {
    ++under_way_;
    Work work{.piece = next_piece_++, .refused = shunned_};
    if (sources_ == Sources::damaged) work.damaged.swap(result_.pieces[work.piece].holders);
    advance(std::move(work));
  }
  if (under_way_ == 0) tell(std::move(done_), std::move(result_));
}

void Repair::advance(Work work) {
  const Piece& piece = result_.pieces[work.piece];
  Holders present;
  for (const std::string& name : piece.holders) {
    if (const Holder* holder = find_holder(*holders_, name)) present.push_back(*holder);
  }
  if (count_copies({piece}, present).meets(redundancy_)) return end(work, true);
  if (present.empty() && work.damaged.empty()) {
    work.reason = "none of its holders is there";
    return end(work, false);
  }
  const Holder* target = place_copy(piece, *holders_, redundancy_, turn_++, work.refused);
  if (target != nullptr) return ask(work, *target, false);
  if (work.refused.empty() || work.last_round) return end(work, false);
  work.last_round = true;
  work.refused.clear();
  advance(std::move(work));
}

void Repair::ask(const Work& work, const Holder& target, bool again) {
  const Piece& piece = result_.pieces[work.piece];
  vault_wire::Request request;
  request.set_piece(piece.name);
  vault_wire::Copy& copy = *request.mutable_copy();
  copy.set_bytes(piece.bytes);
  copy.set_seal(piece.seal);
  copy.set_again(again);
  copy.set_hurry(hurried_);
  copy.set_bytes_per_second(bytes_per_second_);
  describe(target, *copy.mutable_target());
  for (const std::string& name : work.damaged.empty() ? piece.holders : work.damaged) {
    if (const Holder* holder = find_holder(*holders_, name)) describe(*holder, *copy.add_sources());
  }
  calls_.call(
      target, request, {},
      lifetime_.guard([this, work = work, &target](const Reply& reply, const Bytes&) mutable {
        if (reply.status() == Reply::BUSY) return ask(work, target, true);
        if (reply.status() == Reply::DONE) {
          result_.pieces[work.piece].holders.push_back(target.name);
        } else if (reply.status() == Reply::MISSING) {  // the sources failed, as they would for any target
          work.reason = reply.reason();
          end(work, false);
          return pump();
        } else {
          work.refused.push_back(target.name);
          work.reason = target.name + " " + reply.reason();
          if (reply.status() == Reply::SILENT) shunned_.push_back(target.name);
        }
        advance(std::move(work));
        pump();
      }));
}

void Repair::end(const Work& work, bool met) {
  --under_way_;
  Piece& piece = result_.pieces[work.piece];
  if (met) {
    std::erase_if(piece.holders, [&](const std::string& name) {
      const Holder* holder = find_holder(*holders_, name);
      return holder == nullptr || holder->leaving;
    });
  } else if (result_.failure.empty()) {
    result_.failure =
        fmt::format("cannot keep {} on {} {}: {}", piece.name, redundancy_.copies,
                    redundancy_.share_machines ? "nodes" : "machines",
                    work.reason.empty() ? "too few are there with room on their disks" : work.reason);
  }
}

}  // namespace halo
