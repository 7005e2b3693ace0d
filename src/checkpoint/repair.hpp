// Gives pieces more copies. The leader only chooses and asks; each new holder fetches for itself.
#pragma once

#include <map>

#include "checkpoint/fetch.hpp"
#include "checkpoint/upload.hpp"

namespace halo {

/// The leader's side.
class Repair : public VaultJob {
 public:
  /// Holders that are `shunned` are asked only when no other is left.
  Repair(Calls& calls, std::vector<Piece> pieces, HoldersPtr holders, Redundancy redundancy,
         std::vector<std::string> shunned, Vault::Done<RepairResult> done);
  void hurry() override { hurried_ = true; }

 private:
  struct Work {
    size_t piece = 0;
    std::vector<std::string> refused;
    bool last_round = false;  ///< those who refused have been given a second chance
    std::string reason;
  };

  void pump();
  void advance(Work work);
  void ask(const Work& work, const Holder& target, bool again);
  void end(const Work& work, bool met);

  HoldersPtr holders_;
  Redundancy redundancy_;
  std::vector<std::string> shunned_;
  Vault::Done<RepairResult> done_;
  RepairResult result_;
  size_t next_piece_ = 0, under_way_ = 0;
  uint32_t turn_ = 0;
  bool hurried_ = false;
};

/// The new holders' side.
class Copier {
 public:
  explicit Copier(Calls& calls) : calls_(calls) {}

  /// Starts the copy unless it is under way, and answers when it ends or, before the asker tires, BUSY.
  void copy(const std::string& name, const vault_wire::Copy& order, Calls::Answer answer);

 private:
  struct Copying {
    std::unique_ptr<Fetch> fetch;
    std::unique_ptr<Upload> upload;
    std::map<size_t, std::pair<StoredEntry, std::function<void()>>> early;  ///< by their number
    size_t next_entry = 0;
    std::map<uint64_t, Calls::Answer> askers;
    std::optional<vault_wire::Reply> outcome;  ///< kept a while, for an asker who is between two calls
    Lifetime lifetime;
  };

  void start(Copying& copying, const std::string& name, const vault_wire::Copy& order);
  void end(const std::string& name, const vault_wire::Reply& outcome);

  Calls& calls_;
  std::map<std::string, Copying> copyings_;
  uint64_t asks_ = 0;
};

}  // namespace halo
