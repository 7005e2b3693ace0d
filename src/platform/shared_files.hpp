// Files outside a node's data folder, which a client names by absolute paths: archives, on a file system that
// client and nodes share.
//
// Nothing here creates, renames or removes a file. The only files that can be written are *drafts*: regular
// files of this process's own user whose names end in ".partial". A client makes an empty draft under a
// random name, so a node that finds it sees the client's folder, and has no rights there that the client
// lacks. The client ends a node's right to write by renaming or removing the draft.
//
// Operations run off the loop, side by side, and call back on the loop. They may hang for good.
#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <system_error>

#include "base/bytes.hpp"

namespace halo {

class SharedFiles {
 public:
  using Done = std::function<void(std::error_code)>;
  static constexpr std::string_view draft_ending = ".partial";
  virtual ~SharedFiles() = default;

  /// Reads up to `count` bytes of a regular file; fewer if it ends.
  virtual void read(const std::string& path, uint64_t offset, uint64_t count,
                    std::function<void(std::error_code, Bytes)> done) = 0;
  /// Fails unless the draft is `offset` bytes long, so no byte is ever overwritten.
  virtual void append(const std::string& draft, uint64_t offset, Bytes bytes, Done done) = 0;
  /// For a library that writes its files itself: calls `work` off the loop, with a path that leads to the
  /// draft for as long as the call lasts. `done` gets the text of what that threw, or of an error, or "".
  virtual void work_on(const std::string& draft, std::function<void(const std::string& path)> work,
                       std::function<void(std::string failure)> done) = 0;
  /// Makes the draft's content durable. Its name is the client's concern.
  virtual void sync(const std::string& draft, Done done) = 0;
};

}  // namespace halo
