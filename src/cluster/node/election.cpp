#include "cluster/node/election.hpp"

#include <fmt/format.h>

#include "base/checksum.hpp"
#include "cluster/coordinator/facts/registry.hpp"

namespace halo {
namespace {

constexpr Duration lease_time = 5s;
constexpr Duration renewal_period = 1s;
/// Longer than the lease: a store that has no leader for a while extends every lease afterwards.
constexpr Duration longest_without_renewal = 10s;
/// Longer than the lease too, so that a dead coordinator does not draw a complaint from every node.
constexpr Duration time_to_complain = 8s;
constexpr Duration head_start_of_others = 3s;

const std::string complaint_prefix = "unheard/";

}  // namespace

Election::Election(Loop& loop, Store& store, uint64_t lineage, uint64_t generation, Address self, Hooks hooks)
    : loop_(loop),
      store_(store),
      lineage_(lineage),
      generation_(generation),
      self_(std::move(self)),
      hooks_(std::move(hooks)) {
  seen_since_ = loop_.now();
  look();
}

void Election::doubt() {
  if (office_ || in_doubt_) return;
  in_doubt_ = true;
  looks_ = 0;
  seen_since_ = loop_.now();
  if (!std::exchange(looking_, true)) look_later();
}

void Election::trust(size_t nodes) {
  nodes_ = nodes;
  in_doubt_ = false;
}

void Election::resign() {
  if (!office_) return;
  store_.revoke(office_->lease, [](std::optional<bool>) {});
  resigned_until_ = loop_.now() + head_start_of_others;
  step_down();
}

/// Spreads the nodes' visits so that the store has about a thousand a second at most.
void Election::look_later() {
  const Duration period = std::min<Duration>(++looks_ * 100ms, 500ms) + static_cast<int64_t>(nodes_) * 2ms;
  const auto share = static_cast<int64_t>(checksum(view_of(fmt::format("{} {}", self_, looks_))) % 1000);
  loop_.after(period * share / 1000, lifetime_.guard([this] { look(); }));
}

void Election::look() {
  if (office_ || !in_doubt_) {
    looking_ = false;
    return;
  }
  store_.list(coordinator_key, lifetime_.guard([this](std::optional<Store::Listing> listing) {
    listing ? consider(*listing) : look_later();
  }));
}

void Election::consider(const Store::Listing& listing) {
  const Duration now = loop_.now();
  const Store::Entry* holder = listing.entries.empty() ? nullptr : &listing.entries.front();
  const Store::Revision term = holder ? holder->revision : 0;
  if (std::exchange(seen_term_, term) != term) seen_since_ = now;
  if (holder && holder->value != self_) {
    hooks_.found(term_at(term), holder->value);
    if (in_doubt_ && now - seen_since_ > time_to_complain) complain(term);
    return look_later();
  }
  // A key with our own address is left from an earlier life or attempt, and need not be waited out.
  const bool yields = now < resigned_until_ || (standing_back_ && now - seen_since_ < head_start_of_others);
  yields ? look_later() : stand(term);
}

void Election::complain(Store::Revision term) {
  if (std::exchange(complained_of_, term) == term) return;
  store_.commit({.puts = {{complaint_prefix + self_, std::to_string(term)}}},
                lifetime_.guard([this](std::optional<Store::Outcome> outcome) {
                  if (!outcome) complained_of_ = 0;
                }));
}

void Election::stand(Store::Revision replaced) {
  store_.grant(lease_time, lifetime_.guard([this, replaced](std::optional<Store::LeaseId> lease) {
    if (!lease) return look_later();
    store_.commit({.conditions = {{coordinator_key, replaced}}, .puts = {{coordinator_key, self_, *lease}}},
                  lifetime_.guard([this, lease](std::optional<Store::Outcome> outcome) {
                    if (!outcome) return look_later();
                    outcome->applied ? lead(*lease, outcome->revision) : look();
                  }));
  }));
}

void Election::lead(Store::LeaseId lease, Store::Revision revision) {
  looking_ = in_doubt_ = false;
  office_ = std::make_unique<Office>();
  Office& office = *office_;
  office.lease = lease;
  office.revision = revision;
  office.renewed = loop_.now();
  office.ticker = std::make_unique<Ticker>(loop_, renewal_period, [this] { renew(); });
  office.watch =
      store_.watch(complaint_prefix, office.lifetime.guard([this] { office_->new_complaints = true; }));
  hooks_.won(term_at(revision));
}

void Election::renew() {
  if (loop_.now() - office_->renewed > longest_without_renewal) return step_down();
  store_.renew(office_->lease, office_->lifetime.guard([this](std::optional<bool> alive) {
    if (!alive) return;
    if (!*alive) return step_down();
    office_->renewed = loop_.now();
  }));
  if (std::exchange(office_->new_complaints, false)) read_complaints();
}

void Election::read_complaints() {
  store_.list(complaint_prefix, office_->lifetime.guard([this](std::optional<Store::Listing> listing) {
    if (!listing) {
      office_->new_complaints = true;
      return;
    }
    complainants_.clear();
    for (const Store::Entry& entry : listing->entries) {
      if (entry.value != std::to_string(office_->revision)) continue;
      complainants_.push_back(entry.key.substr(complaint_prefix.size()));
    }
  }));
}

void Election::step_down() {
  office_.reset();
  complainants_.clear();
  hooks_.lost();
  doubt();
}

wire::Term Election::term_at(Store::Revision revision) const {
  wire::Term term;
  term.set_lineage(lineage_);
  term.set_generation(generation_);
  term.set_revision(revision);
  return term;
}

}  // namespace halo
