// Gives pieces more copies. The leader only chooses and asks; each new holder fetches for itself,
// with server/copier.hpp.
#pragma once

#include "checkpoint/calls.hpp"

namespace halo {

class Repair : public VaultJob {
 public:
  /// Damaged copies are read, but do not count.
  enum class Sources : uint8_t { sound, damaged };

  /// Holders that are `shunned` are asked only when no other is left. Unless hurried, pieces go one after
  /// another at `bytes_per_second`, so that no step meets the bursts of several. If that is 0, many go at the
  /// gentle pace.
  Repair(Calls& calls, std::vector<Piece> pieces, HoldersPtr holders, Redundancy redundancy,
         std::vector<std::string> shunned, double bytes_per_second, Vault::Done<RepairResult> done,
         Sources sources = Sources::sound);
  void hurry() override;

 private:
  struct Work {
    size_t piece = 0;
    std::vector<std::string> damaged;  ///< holders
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
  double bytes_per_second_;
  Sources sources_;
  Vault::Done<RepairResult> done_;
  RepairResult result_;
  size_t next_piece_ = 0, under_way_ = 0;
  uint32_t turn_ = 0;
  bool hurried_ = false;
};

}  // namespace halo
