#include "keeper/protocol/directory.hpp"

#include <algorithm>
#include <utility>

namespace halo::keeping {
namespace {

constexpr int max_listed = 4096;
constexpr Duration write_interval = 10s;
constexpr Duration absence = 30s;

}  // namespace

void Directory::heard(const Address& from, const Status& status) {
  const auto note = [&](const Address& address) {
    if (heard_at_.insert_or_assign(address, context_.loop.now()).second) unplanned_.push_back(address);
  };
  note(from);
  std::ranges::for_each(status.followers(), note);
}

bool Directory::plan(Record& record, bool is_changed) {
  if (!is_changed && context_.since(planned_at_) < write_interval) return false;
  planned_at_ = context_.loop.now();
  bool added = false;
  for (const Address& address : std::exchange(unplanned_, {})) {
    if (std::ranges::count(record.nodes(), address) > 0) continue;
    if (record.nodes_size() == max_listed) record.mutable_nodes()->erase(record.nodes().begin());
    record.add_nodes(address);
    added = true;
  }
  return added;
}

std::optional<Address> Directory::next_absent(const Record& record) {
  for (int tried = 0; tried < record.nodes_size(); ++tried) {
    const Address& address = record.nodes(static_cast<int>(turn_++ % record.nodes_size()));
    const auto heard = heard_at_.find(address);
    if (heard == heard_at_.end() || context_.since(heard->second) > absence) return address;
  }
  return std::nullopt;
}

}  // namespace halo::keeping
