// Lets a transfer write a shard's chunks in a file format of which this layer knows nothing.
#pragma once

#include <functional>

#include "agents/model.hpp"
#include "base/bytes.hpp"

namespace halo {

/// Its calls, and its destruction, come off the loop and one at a time. The calls may block, and throw.
class ChunkConverter {
 public:
  virtual ~ChunkConverter() = default;

  /// `file` is empty, and the path is good only during this call.
  virtual void begin(const std::string& file) = 0;
  virtual void add(Bytes chunk) = 0;
  /// Closes the file.
  virtual void finish() = 0;
};

/// Must neither block nor throw. `conversion` comes from a client.
using MakeConverter = std::function<std::shared_ptr<ChunkConverter>(ModelPtr model, std::string conversion)>;

struct Conversion {
  std::string bytes;       ///< none for shards as they are
  MakeConverter make_own;  ///< for the shards that the client converts
};

}  // namespace halo
