// All that the keepers' protocol does to etcd, so that it can also run without the real one.
#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "keeper/keeping.pb.h"
#include "platform/store.hpp"

namespace halo::keeping {

/// How long a member's stream to a peer may go unacknowledged, where Health says that this is enforced.
/// A member writes on connections that its peers opened, and etcd 3.4 has no such setting for them.
constexpr std::chrono::seconds stream_timeout{3};

class Etcd {
 public:
  /// A client of one generation, which no other generation answers.
  struct Client {
    virtual ~Client() = default;
    virtual Store& store() = 0;
    virtual void set_endpoints(std::vector<std::string> endpoints) = 0;
  };
  /// A change to etcd's list of members.
  struct Change {
    enum class Kind : uint8_t { add_learner, promote, remove } kind;
    uint64_t store_id = 0;
    Listed member;  ///< only the URL if it is to be added
  };
  virtual ~Etcd() = default;

  /// Where this node's next member could listen.
  virtual Urls offer() = 0;

  /// Stops this node's member, and starts another on an empty folder.
  /// Calls `ended` if it ends without having been stopped.
  virtual void start(const Member& member, uint64_t token,
                     std::function<void(const std::string& why)> ended) = 0;
  virtual void stop() = 0;

  /// Answers, unless the member is stopped first: with nothing unless it has just committed something.
  virtual void probe(Store::Reply<Health> reply) = 0;

  /// Answers, unless another change is begun first: false if the change was refused, or may not have been
  /// made.
  virtual void change(const std::string& endpoint, const Change& change, std::function<void(bool)> done) = 0;

  virtual std::unique_ptr<Client> connect(const View& view) = 0;
};

}  // namespace halo::keeping
