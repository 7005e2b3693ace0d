#include "checkpoint/check.hpp"

#include <algorithm>

namespace halo {

Check::Check(Calls& calls, Fetch::Order order, Vault::Done<CheckResult> done)
    : VaultJobOf(calls), order_(std::move(order)), done_(std::move(done)) {
  pump();
}

void Check::pump() {
  const size_t most_looks = std::clamp<size_t>(2 * order_.holders->size(), 1, 32);
  while (looks_.size() < most_looks && next_piece_ < order_.pieces.size()) {
    look_at_next_copy(looks_.insert(looks_.end(), {&order_.pieces[next_piece_++]}));
  }
  if (looks_.empty()) tell(std::move(done_), std::move(result_));
}

void Check::look_at_next_copy(Looks::iterator look) {
  const Piece& piece = *look->piece;
  while (look->next_holder < piece.holders.size() && silent_.contains(piece.holders[look->next_holder])) {
    result_.faults.push_back({piece.name, piece.holders[look->next_holder++], CopyFault::Kind::silent});
  }
  if (look->next_holder < piece.holders.size()) {
    return read(*look, {piece.holders[look->next_holder++]}, [this, look](const Fetch::Result& result) {
      if (result.failure.empty() && !look->sound) look->sound = result;
      for (const CopyFault& fault : result.faults) {
        if (fault.kind == CopyFault::Kind::silent) silent_.insert(fault.holder);
        result_.faults.push_back(fault);
      }
      look_at_next_copy(look);
    });
  }
  if (look->sound) return tell([this, look] { end(look); });
  // The copies may be damaged in different places.
  std::vector<std::string> holders = piece.holders;
  std::erase_if(holders, [&](const std::string& name) { return silent_.contains(name); });
  read(*look, std::move(holders), [this, look](const Fetch::Result& result) {
    if (result.failure.empty()) look->sound = result;
    end(look);
  });
}

void Check::read(Look& look, std::vector<std::string> holders, Vault::Done<Fetch::Result> done) {
  Fetch::Order one{
      .pieces = {*look.piece}, .holders = order_.holders, .want = order_.want, .model = order_.model};
  one.pieces[0].holders = std::move(holders);
  look.fetch = std::make_unique<Fetch>(calls_, std::move(one), std::move(done));
}

void Check::end(Looks::iterator look) {
  if (look->sound) {
    result_.agents += look->sound->agents;
    result_.digest += look->sound->digest;
  } else {
    result_.unreadable.push_back(look->piece->name);
  }
  looks_.erase(look);
  pump();
}

}  // namespace halo
