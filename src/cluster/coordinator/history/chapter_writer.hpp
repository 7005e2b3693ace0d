// Stores a new chapter of a run's history, and now and then merges the short chapters before it into it.
//
// The record lists every chapter, so their number must not follow the number of saves. A merged chapter is
// what one long chapter would have been. It replaces the short ones in the commit
// that announces the step, after which they are deleted: see SavedRun for readers that still list them.
#pragma once

#include <functional>

#include "cluster/coordinator/facts/custodian.hpp"

namespace halo {

class ChapterWriter {
 public:
  struct Order {
    SaveId id;
    Bytes content;  ///< Announcements
    HoldersPtr holders;
    Redundancy redundancy;
  };
  struct Result {
    std::string failure;
    Piece blob;
    uint64_t plain_bytes = 0;
    int merged = 0;  ///< how many of the run's last chapters come first in it
  };

  /// If a merge fails for any reason, the new chapter is stored alone.
  ChapterWriter(const Services& services, Custodian& custodian, const History& history, Order order,
                std::function<void()> changed);
  ChapterWriter(const ChapterWriter&) = delete;

  /// Nothing until it has ended.
  const std::optional<Result>& result() const { return result_; }

 private:
  std::vector<Piece> chapters_to_merge(const History& history);
  void store();

  const Services& services_;
  Custodian& custodian_;
  Order order_;
  std::function<void()> changed_;
  std::vector<Bytes> earlier_;  ///< the contents of the chapters that are being merged
  size_t awaited_ = 0;
  std::vector<Vault::JobPtr> jobs_;
  std::optional<Result> result_;
};

}  // namespace halo
