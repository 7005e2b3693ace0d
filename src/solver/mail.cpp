#include "solver/mail.hpp"

#include <algorithm>
#include <utility>

namespace halo {

Bytes& Mail::to(NodeIndex node) {
  Bytes& message = outgoing_[node];
  if (message.empty()) {
    message.resize(header_bytes_, {});
    put(message, stamp_);
  }
  return message;
}

void Mail::expect(NodeIndex node) {
  if (node != self_) awaited_.insert(node);
}

std::map<NodeIndex, Bytes> Mail::take_outgoing() {
  for (const auto& [node, reader] : readers_) {
    if (reader.left() != 0) throw Corrupt("a solver's message is too long");
  }
  readers_.clear();
  arrived_.clear();
  arrived_.insert(outgoing_.extract(self_));
  return std::exchange(outgoing_, {});
}

void Mail::deliver(std::map<NodeIndex, Bytes> messages) {
  const auto is_from = [](NodeIndex node, const auto& message) { return message.first == node; };
  if (!std::ranges::equal(awaited_, messages, is_from))
    throw Corrupt("a solver's messages are not from the nodes that it waits for");
  awaited_.clear();
  arrived_.merge(messages);
  for (const auto& [node, message] : arrived_) {
    Reader& reader = readers_.emplace(node, message).first->second;
    reader.take(header_bytes_);
    if (reader.get<uint64_t>() != stamp_) throw Corrupt("a solver's message is of another step");
  }
}

}  // namespace halo
