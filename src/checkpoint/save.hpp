// Saves one node's parcels, or one blob: cuts them into pieces, and uploads these one after another.
#pragma once

#include <deque>

#include "checkpoint/repair.hpp"
#include "checkpoint/upload.hpp"

namespace halo {

class Save : public VaultJob {
 public:
  /// With no model, the order's one "parcel" is a blob.
  Save(Calls& calls, SaveOrder order, Vault::Done<SaveResult> done);
  void hurry() override;

 private:
  struct Cut {
    size_t end = 0;  ///< past its last parcel
    uint64_t bytes = 0;
  };
  struct Prepared {
    StoredEntry entry;
    uint64_t agents = 0;
    Digest digest;
  };

  static std::vector<Cut> cut_up(const std::vector<Bytes>& parcels, uint64_t least_piece_bytes);
  static Prepared prepare(Bytes parcel, const Model* model, uint64_t epoch);

  void begin_piece();
  Holders choose_targets(Piece piece, uint32_t index) const;
  void feed();
  void take(std::vector<Prepared> batch);
  void uploaded(size_t index, const Upload::Result& result);
  void top_up();
  void end(std::string failure);

  SaveOrder order_;
  Vault::Done<SaveResult> done_;
  Manifest part_;
  std::vector<Cut> cuts_;
  size_t next_parcel_ = 0;
  std::vector<std::unique_ptr<Upload>> uploads_;  ///< the last is being fed
  size_t uploads_done_ = 0;
  std::vector<std::string> failed_holders_;
  std::unique_ptr<Repair> repair_;
  bool hurried_ = false;
};

}  // namespace halo
