#include "platform/store_state.hpp"

#include <algorithm>

#include "base/error.hpp"

namespace halo {
namespace {

constexpr size_t max_operations = 128;
constexpr size_t max_request_bytes = size_t{3} << 19;

void check_limits(const Store::Transaction& transaction) {
  HALO_CHECK(transaction.conditions.size() <= max_operations);
  HALO_CHECK(transaction.puts.size() + transaction.removals.size() <= max_operations);
  std::set<std::string_view> keys(transaction.removals.begin(), transaction.removals.end());
  size_t bytes = 0;
  for (const auto& put : transaction.puts) {
    const bool changed_once = keys.insert(put.key).second;
    HALO_CHECK(changed_once && !put.key.empty());
    bytes += put.key.size() + put.value.size();
  }
  HALO_CHECK(bytes < max_request_bytes);
}

}  // namespace

Store::Listing StoreState::list(const std::string& prefix) const {
  Store::Listing listing{.revision = revision_};
  for (auto at = entries_.lower_bound(prefix); at != entries_.end() && at->first.starts_with(prefix); ++at) {
    listing.entries.push_back(at->second);
  }
  return listing;
}

Store::Outcome StoreState::commit(const Store::Transaction& transaction) {
  check_limits(transaction);
  const auto holds = [this](const auto& condition) {
    return condition.revision == revision_of(condition.key);
  };
  const auto lease_lives = [this](const auto& put) { return put.lease == 0 || leases_.contains(put.lease); };
  if (!std::ranges::all_of(transaction.conditions, holds)) return {.applied = false, .revision = revision_};
  if (!std::ranges::all_of(transaction.puts, lease_lives)) return {};
  std::vector<std::string> changed;
  for (const auto& put : transaction.puts) {
    erase(put.key);
    entries_[put.key] = {put.key, put.value, revision_ + 1, put.lease};
    if (put.lease != 0) leases_.at(put.lease).keys.insert(put.key);
    changed.push_back(put.key);
  }
  for (const auto& key : transaction.removals) {
    if (erase(key)) changed.push_back(key);
  }
  announce(changed);
  return {.applied = true, .revision = revision_};
}

Store::LeaseId StoreState::grant(Duration time_to_live, Duration now) {
  leases_[++last_lease_] = {.time_to_live = time_to_live, .deadline = now + time_to_live};
  return last_lease_;
}

bool StoreState::renew(Store::LeaseId lease, Duration now) {
  const auto found = leases_.find(lease);
  if (found == leases_.end()) return false;
  found->second.deadline = now + found->second.time_to_live;
  return true;
}

bool StoreState::revoke(Store::LeaseId lease) {
  const auto revoked = leases_.extract(lease);
  if (revoked.empty()) return false;
  const std::vector<std::string> keys(revoked.mapped().keys.begin(), revoked.mapped().keys.end());
  for (const auto& key : keys) entries_.erase(key);
  announce(keys);
  return true;
}

void StoreState::expire(Duration now) {
  for (const Store::LeaseId lease : leases()) {
    if (leases_.at(lease).deadline <= now) revoke(lease);
  }
}

void StoreState::renew_all(Duration now) {
  for (auto& [id, lease] : leases_) lease.deadline = now + lease.time_to_live;
}

std::vector<Store::LeaseId> StoreState::leases() const {
  std::vector<Store::LeaseId> ids;
  ids.reserve(leases_.size());
  for (const auto& [id, lease] : leases_) ids.push_back(id);
  return ids;
}

void StoreState::watch(const std::string& prefix, std::weak_ptr<Loop::Task> changed) {
  watchers_[prefix].push_back(std::move(changed));
}

Store::Revision StoreState::revision_of(const std::string& key) const {
  const auto found = entries_.find(key);
  return found == entries_.end() ? 0 : found->second.revision;
}

bool StoreState::erase(const std::string& key) {
  const auto erased = entries_.extract(key);
  if (erased.empty()) return false;
  if (erased.mapped().lease != 0) leases_.at(erased.mapped().lease).keys.erase(key);
  return true;
}

void StoreState::announce(const std::vector<std::string>& changed_keys) {
  if (changed_keys.empty()) return;
  ++revision_;
  for (auto& group : watchers_) {
    const auto is_watched = [&](const std::string& key) { return key.starts_with(group.first); };
    if (std::ranges::none_of(changed_keys, is_watched)) continue;
    std::erase_if(group.second, [](const auto& watcher) { return watcher.expired(); });
    for (const auto& watcher : group.second) (*watcher.lock())();
  }
}

}  // namespace halo
