// A run's saved steps, wherever they are: on a cluster, in data folders or in an archive.
// Every call waits for its answer, and throws std::runtime_error if no copy can give it.
#pragma once

#include <deque>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>

#include "checkpoint/vault.hpp"
#include "cluster/record.hpp"
#include "platform/real/real_loop.hpp"

namespace halo {

class SavedRun {
 public:
  /// How the pieces are reached.
  struct Access {
    std::shared_ptr<void> owner;  ///< keeps the next two alive
    RealLoop* loop = nullptr;
    Vault* vault = nullptr;
    HoldersPtr holders;
    bool reaches_new_holders = false;  ///< a cluster's vault does, and that of some folders does not
  };

  /// The record's pieces must list their holders.
  SavedRun(Access access, RunRecord record);
  /// Looks for each piece in every folder. The last saved step stays readable while the run goes on.
  static SavedRun in_folders(const std::vector<std::filesystem::path>& folders, RunRecord record);

  const RunRecord& record() const { return record_; }
  const RunDefinition& definition() const { return record_.definition(); }
  const RunFiles& files() const { return files_; }
  const Holders& holders() const { return *access_.holders; }

  /// A plug-in that is read if no copy of the run's own can be, provided that it has the same hash.
  void set_spare_model(std::filesystem::path plugin) { spare_model_ = std::move(plugin); }
  /// How to open the same run as it is by then. A run that goes on merges short chapters of its history, and
  /// deletes them. They are then read from the chapter that has replaced them. Likewise a piece is read from
  /// the nodes to which its copies have moved.
  void set_reopen(std::function<std::shared_ptr<SavedRun>()> reopen) { reopen_ = std::move(reopen); }
  /// What to tell a user, after a failure to read a save.
  void set_remedy(std::string remedy) { remedy_ = std::move(remedy); }
  const std::string& remedy() const { return remedy_; }
  /// The run as it is now, if it no longer lists one of `chapters`. Otherwise null.
  std::shared_ptr<SavedRun> reopen_without(std::span<const Piece> chapters) const;
  /// The plug-in with its description: see model/description.hpp.
  const Bytes& stored_model();
  /// For a migration: from now on this object, and nothing that is stored, has that model, and any `salt`.
  void amend(Bytes model, std::optional<uint64_t> salt);
  bool is_amended() const { return is_amended_; }
  /// From the stored schema, so no code is loaded: see model_to_read.
  const ModelPtr& model();
  /// The states that are held, by rising step: an imported one, and the saves.
  std::vector<const Manifest*> states() const;
  /// The last one unless a step is given. Throws BadInput, listing those that are held.
  const Manifest& state(std::optional<uint64_t> step = {}) const;

  Bytes blob(const Piece& piece);
  /// The whole history, in order.
  void for_each_announcement(const std::function<void(const Announcement&)>& visit);
  /// Calls `visit` for every step that was ever announced as saved, in order.
  void for_each_saved_step(const std::function<void(const SavedStep&)>& visit);
  /// Has every copy read. The pieces are of one state, or all blobs.
  CheckResult verify(const std::vector<Piece>& pieces);

  /// The copies that reading has had to pass over.
  const std::vector<CopyFault>& faults() const { return faults_; }

 private:
  friend class ParcelStream;
  void follow_copies(Vault::Job& fetch);
  void learn_holders();
  void take(const RestoreResult& result);
  Announcements read_chapter(const Piece& piece);

  Access access_;
  RunRecord record_;
  RunFiles files_;
  Bytes stored_model_;
  bool is_amended_ = false;
  ModelPtr model_;
  std::filesystem::path spare_model_;
  std::function<std::shared_ptr<SavedRun>()> reopen_;
  std::string remedy_;
  std::vector<CopyFault> faults_;
};

/// The parcels of some pieces, in no set order. It reads only a little ahead.
class ParcelStream {
 public:
  /// Leaves out parcels that do not touch `region`. The others may hold things outside it.
  /// `thinning` is as in RestoreOrder.
  ParcelStream(SavedRun& run, std::vector<Piece> pieces, std::vector<Box> region = {everywhere},
               std::function<Thinning()> thinning = {});
  ParcelStream(const ParcelStream&) = delete;

  /// No bytes at the end.
  Bytes next();

 private:
  SavedRun& run_;
  std::deque<std::pair<Bytes, std::function<void()>>> arrived_;
  bool ended_ = false;
  Vault::JobPtr job_;
};

}  // namespace halo
