// The half of a vault that has the disk, and answers the requests of all vaults, its own included.
//
//   Intake    takes pieces in, and syncs them       Shelf     gives them out, and deletes them
//   Copier    fetches a piece from another holder   Scrubber  reads them to find damage
//   HoldList  knows what readers are reading
#pragma once

#include "checkpoint/server/copier.hpp"
#include "checkpoint/server/hold_list.hpp"
#include "checkpoint/server/intake.hpp"
#include "checkpoint/server/scrubber.hpp"
#include "checkpoint/server/shelf.hpp"

namespace halo {

class VaultServer {
 public:
  VaultServer(Calls& calls, Disk& disk);

  void serve(const Address& from, vault_wire::Request request, Bytes payload, Calls::Answer answer);
  const Shelf& shelf() const { return shelf_; }
  const Intake& intake() const { return intake_; }
  const HoldList& holds() const { return holds_; }

  /// For these, see Vault.
  void set_model(uint64_t run, ModelPtr model);
  void inventory(Vault::Done<std::vector<Piece>> done);
  void keep_only(KeepOrder order, std::function<void()> done);
  void forget(const std::function<bool(uint64_t run)>& unwanted, std::function<void()> done);

 private:
  Shelf shelf_;
  Copier copier_;
  Intake intake_;
  Scrubber scrubber_;
  HoldList holds_;
  uint64_t model_run_ = 0;
  ModelPtr model_;
};

}  // namespace halo
