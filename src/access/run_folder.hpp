// The folder of a run on one machine.
//
//   run.json       the definition: model, settings, seed, steps, the compiler and halo's version
//   model.so       the model as it was run, with its description: see model/description.hpp
//   halo-format    the stamp
//   respelt-parameters   only if a command that reused the run has set other parameters than its first
//   cluster.toml   the nodes' addresses, and keys/, both made anew at each start
//   nodes/<i>/     the data folder of the node named node<i>
//   logs/          one file for each node
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <vector>

#include "cluster/client/client.hpp"
#include "cluster/identity.hpp"

namespace halo {

class FolderLock;

/// Is in the folder of a run that has stopped only because the program that began it was gone. halosim, if it
/// has followed such a run, goes on with it.
inline constexpr const char* abandoned_mark = "abandoned-by-its-reader";

class RunFolder {
 public:
  /// These throw BadInput if the folder holds no run, or does hold one. Neither changes anything.
  static RunFolder existing(const std::filesystem::path& path);
  static RunFolder unused(const std::filesystem::path& path);
  static bool holds_run(const std::filesystem::path& path);

  /// The folder in `parent` that is named after this run. It is new, or holds the same run.
  static std::filesystem::path named_after(const Submission& wanted, const std::filesystem::path& parent);

  const std::filesystem::path& path() const { return path_; }
  std::filesystem::path cluster_file() const { return path_ / "cluster.toml"; }
  std::filesystem::path plugin() const { return path_ / "model.so"; }
  std::filesystem::path data_folder(size_t node) const { return path_ / "nodes" / std::to_string(node); }
  std::filesystem::path log_file(size_t node) const;

  /// Those of nodes 0, 1, 2 and so on, up to the last that exists, and of at least `nodes` nodes.
  std::vector<std::filesystem::path> data_folders(size_t nodes = 0) const;

  /// Whether `halo run` or `halo resume` is at work here.
  bool in_use() const;
  /// Also if only a node's folder does, as one that was away when the others were migrated.
  bool needs_migration() const;

  /// What the nodes' disks say was agreed, also while they run. Nothing if the run was never submitted.
  /// Throws BadInput if any of them cannot be read, or if they are not all of the run in run.json.
  std::optional<RunMetadata> metadata() const;
  /// For a folder that has no metadata. Throws BadInput if starting anew would delete a saved step.
  void refuse_if_saved_without_metadata() const;
  /// Of a run that is not going on. One that was killed counts as stopped.
  RunStatus status_at_rest() const;

  /// Calls `change` with the folder that `lock` holds, whatever has come to have its path. Every change to
  /// the folder goes through this. Errors name the folder by its path.
  void change(const FolderLock& lock, const std::function<void(const RunFolder&)>& change) const;

  void write_definition(const Submission& submission) const;
  /// Has no imported state. Throws BadInput.
  Submission read_definition() const;

  /// A sentence on what can be done with the run. It names `halo resume` only where that would help.
  std::string advice() const;
  /// Whether the run that is here has, or will have, the same states as `wanted`, and keeps the same ones.
  bool holds_same(const Submission& wanted) const;
  /// For a run that answers for `wanted`, and may be going on: see RunDefinition::respelt. Throws if there is
  /// something to note, and the folder cannot be written.
  void note_spelling(const RunMetadata& run, const RunDefinition& wanted) const;
  /// Throws BadInput that says how `wanted` differs from the run that is here, if it does.
  [[noreturn]] void refuse(const Submission& wanted) const;

  /// Makes the nodes' copies of the model anew from model.so, if that is the run's and none of them is sound.
  /// No node may be running.
  void restore_model() const;

  /// Moves the saved files of later nodes to the first `nodes`, and removes their folders. Where a
  /// copy is damaged, a sound one takes its place first.
  /// No node may be running, and the keepers' metadata must have been moved already.
  void shrink_to(size_t nodes) const;
  /// Gives the saved files the copies that they lack on so many nodes, since the run may end before the nodes
  /// have made them. No node may be running.
  void complete_copies(size_t nodes) const;

  /// Throws BadInput unless `halo run` has made the folder, so that its cluster's files may be replaced.
  void expect_local_run() const;
  /// Removes all that is listed above, and nothing that a user has put beside it.
  void remove_files() const;
  /// Does so, and removes the folder if that leaves it empty.
  void clear(const FolderLock& lock) const;

  /// Renames the run's files, so that they outlive a run that is to replace it and is then refused.
  void set_aside() const;
  void remove_what_is_aside() const;
  /// Ends what set_aside began, however far that had got: deletes those files if the new run has been
  /// accepted, and otherwise puts them back and returns true. Takes the lock only if there are any.
  static bool settle(const std::filesystem::path& path);
  bool settle(const FolderLock& lock) const;

 private:
  explicit RunFolder(const std::filesystem::path& path) : path_(std::filesystem::absolute(path)) {}
  void require_one_run(const Metadata& metadata) const;
  Likeness likeness_to(const Submission& wanted) const;
  /// The run's files and its nodes' folders, with run.json first: those that exist with this suffix.
  std::vector<std::filesystem::path> own_files(const std::string& suffix = "") const;
  std::string definition_text() const;
  std::filesystem::path definition_file() const { return path_ / "run.json"; }

  std::filesystem::path path_;
};

}  // namespace halo
