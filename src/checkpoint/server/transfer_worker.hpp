// A node's side of a transfer (transfer/order.hpp): copies the shards that clients give it.
#pragma once

#include "checkpoint/transfer/shard_copy.hpp"

namespace halo {

class TransferWorker {
 public:
  explicit TransferWorker(Calls& calls) : calls_(calls) {}

  /// Answers when the copy ends or, before the client tires, BUSY. A copy of which the client has long not
  /// asked again is dropped, whether it has ended or not. `model` may be null.
  void serve(const Address& client, const std::string& name, const checkpoint_wire::Transfer& order,
             ModelPtr model, Calls::Answer answer);

 private:
  struct Attempt {
    std::unique_ptr<ShardCopy> copy;  ///< null once there is an outcome
    checkpoint_wire::Reply outcome;
    Calls::Answer answer;  ///< that is owed, if any
    Lifetime since_last_request;
  };

  Calls& calls_;
  std::map<std::pair<Address, uint64_t>, Attempt> attempts_;
};

}  // namespace halo
