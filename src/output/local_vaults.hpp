// Vaults over data folders on this machine, so that a finished run is read just as a cluster's is.
#pragma once

#include <filesystem>
#include <memory>
#include <vector>

#include "checkpoint/vault.hpp"
#include "platform/real/real_loop.hpp"

namespace halo {

/// Writes nothing in the folders, and nodes may be at work in them.
class LocalVaults {
 public:
  explicit LocalVaults(const std::vector<std::filesystem::path>& folders);
  ~LocalVaults();

  RealLoop& loop();
  /// Reaches the others.
  Vault& client();
  /// Each is named by its folder.
  HoldersPtr holders() const;

  /// Lists as the piece's holders the folders that have all of it. With `pin` these files are kept open,
  /// so that they can still be read after a node has deleted them.
  void locate(Piece& piece, bool pin);

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace halo
