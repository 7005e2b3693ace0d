#include "checkpoint/server/transfer_worker.hpp"

namespace halo {

void TransferWorker::serve(const Address& client, const std::string& name,
                           const checkpoint_wire::Transfer& order, ModelPtr model, Calls::Answer answer) {
  using checkpoint_wire::Reply;
  const std::pair key(client, order.attempt());
  if (order.again() && !attempts_.contains(key))
    return answer(reply_of(Reply::SILENT, "has restarted, or has given the copy up"), {});

  Attempt& attempt = attempts_[key];
  const auto respond = [&attempt] {
    if (!attempt.answer) return;
    Reply busy = reply_of(Reply::BUSY);
    if (attempt.copy) busy.set_copied_bytes(attempt.copy->copied_bytes());
    std::exchange(attempt.answer, nullptr)(attempt.copy ? busy : attempt.outcome, {});
  };
  respond();
  attempt.answer = std::move(answer);
  if (!order.again()) {
    attempt.copy = std::make_unique<ShardCopy>(
        calls_, name, order,
        ShardCopy::Means{std::move(model), calls_.settings().shared_files, calls_.settings().make_converter},
        [&attempt, respond](Reply outcome) {
          attempt.outcome = std::move(outcome);
          attempt.copy.reset();
          respond();
        });
  }
  if (!attempt.copy) respond();

  const Duration patience = calls_.settings().patience;
  attempt.since_last_request.cancel();
  calls_.loop().after(patience / 4, attempt.since_last_request.guard(respond));
  calls_.loop().after(4 * patience, attempt.since_last_request.guard([this, key] { attempts_.erase(key); }));
}

}  // namespace halo
