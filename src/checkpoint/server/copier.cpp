#include "checkpoint/server/copier.hpp"

namespace halo {
namespace {

using vault_wire::Reply;

Holder holder_of(const vault_wire::Copy::Source& source) {
  return {source.name(), source.address(), source.machine(), source.rack()};
}

}  // namespace

void Copier::copy(const std::string& name, const vault_wire::Copy& order, Calls::Answer answer) {
  if (const auto known = copyings_.find(name); known != copyings_.end() && known->second.outcome) {
    if (order.again()) return answer(*known->second.outcome, {});
    copyings_.erase(known);
  }
  Copying& copying = copyings_[name];
  if (!copying.upload) start(copying, name, order);
  if (order.hurry()) copying.upload->hurry();
  copying.askers[++asks_] = std::move(answer);
  calls_.loop().after(calls_.settings().patience / 8, copying.lifetime.guard([&copying, ask = asks_] {
    if (const auto asker = copying.askers.extract(ask)) asker.mapped()(reply_of(Reply::BUSY), {});
  }));
}

void Copier::start(Copying& copying, const std::string& name, const vault_wire::Copy& order) {
  const VaultSettings& settings = calls_.settings();
  const Upload::Flow flow{settings.window_chunks,
                          order.bytes_per_second() >= 1 ? order.bytes_per_second() : paced(settings, 0)};
  copying.upload = std::make_unique<Upload>(
      calls_, name, order.bytes(), Holders{calls_.self()}, flow,
      [this, name, seal = order.seal()](const Upload::Result& result) {
        const bool synced = !result.piece.holders.empty() && result.piece.seal == seal;
        end(name,
            synced ? reply_of(Reply::DONE) : reply_of(Reply::REFUSED, "could not copy it: " + result.reason));
      });

  Piece piece{name, order.bytes(), order.seal()};
  auto sources = std::make_shared<Holders>();
  for (const vault_wire::Copy::Source& source : order.sources()) {
    piece.holders.push_back(source.name());
    sources->push_back(holder_of(source));
  }
  sources->push_back(holder_of(order.target()));
  const auto deliver = [&copying](Fetch::Item item, std::function<void()> freed) {
    copying.early[item.number] = {StoredEntry{item.entry, std::move(item.bytes)}, std::move(freed)};
    while (auto next = copying.early.extract(copying.next_entry)) {
      copying.upload->add(std::move(next.mapped().first), std::move(next.mapped().second));
      ++copying.next_entry;
    }
  };
  copying.fetch = std::make_unique<Fetch>(
      calls_,
      Fetch::Order{.pieces = {piece}, .holders = sources, .want = Fetch::Want::stored, .deliver = deliver},
      [this, piece, &copying](const Fetch::Result& result) {
        if (result.failure.empty()) return copying.upload->finish();
        if (!result.lost) return end(piece.name, reply_of(Reply::REFUSED, result.failure));
        shelf_.copy_from_neighbour(piece, copying.lifetime.guard([this, piece, result](bool is_held) {
          end(piece.name, is_held ? reply_of(Reply::DONE) : reply_of(Reply::MISSING, result.failure));
        }));
      });
}

void Copier::end(const std::string& name, const Reply& outcome) {
  Copying& copying = copyings_.at(name);
  copying.outcome = outcome;
  for (const auto& [ask, answer] : std::exchange(copying.askers, {})) answer(outcome, {});
  copying.early.clear();
  copying.fetch.reset();
  copying.upload.reset();
  calls_.loop().after(calls_.settings().patience,
                      copying.lifetime.guard([this, name] { copyings_.erase(name); }));
}

}  // namespace halo
