#include "web/run_story.hpp"

#include <cmath>
#include <nlohmann/json.hpp>

namespace halo::web {
namespace {

using nlohmann::json;

template <class Item>
void add_dropping_oldest(std::deque<Item>& items, Item item) {
  items.push_back(std::move(item));
  if (items.size() > RunStory::most_marks) items.pop_front();
}

double observed(const LedgerRow& row, int index) {
  return index < row.observed_size() ? row.observed(index) : NAN;
}

template <class Read>
json column(const std::vector<LedgerRow>& rows, Read read) {
  json values = json::array();
  for (const LedgerRow& row : rows) values.push_back(std::invoke(read, row));
  return values;
}

/// A single number becomes a series over the steps, and a histogram is given as it is in the last step.
void add_observables(const SavedStep& latest, const std::vector<LedgerRow>& rows, json& story) {
  int first = 0;
  for (const SavedStep::Observable& observable : latest.observables()) {
    const int end = first + static_cast<int>(observable.numbers());
    if (observable.numbers() == 1) {
      const json values = column(rows, [&](const LedgerRow& row) { return observed(row, first); });
      story["series"].push_back({{"name", observable.name()}, {"values", values}});
    } else if (!rows.empty()) {
      json bins = json::array();
      for (int index = first; index < end; ++index) bins.push_back(observed(rows.back(), index));
      story["histograms"].push_back({{"name", observable.name()}, {"bins", bins}});
    }
    first = end;
  }
}

}  // namespace

template <class Item>
void RunStory::Thinned<Item>::add(Item item) {
  const bool last_is_off_stride = added_ != 0 && (added_ - 1) % stride_ != 0;
  if (last_is_off_stride) items_.pop_back();
  if (items_.size() == most_) {
    for (size_t index = 1; 2 * index < most_; ++index) items_[index] = std::move(items_[2 * index]);
    items_.resize((most_ + 1) / 2);
    stride_ *= 2;
  }
  items_.push_back(std::move(item));
  ++added_;
}

void RunStory::add(const SavedStep& saved) {
  ++saves_made_;
  saves_.add(saved.step());
  for (const LedgerRow& row : saved.ledger()) rows_.add(row);
  latest_ = saved;
  if (saved.ledger_size() > 1) latest_.mutable_ledger()->DeleteSubrange(0, saved.ledger_size() - 1);
}

void RunStory::add(const Rollback& recovery) {
  ++recoveries_made_;
  add_dropping_oldest(recoveries_, recovery);
}

void RunStory::note_rebalances(const RunStatus& run) {
  const uint64_t made = run.figures().rebalances();
  if (made > rebalances_made_) {
    const uint64_t after_step = std::max(rebalances_known_to_step_, run.definition().first_step());
    add_dropping_oldest(rebalances_, {after_step, run.saved_step(), made - rebalances_made_});
  }
  rebalances_made_ = made;
  rebalances_known_to_step_ = run.saved_step();
}

json RunStory::to_json() const {
  const std::vector<LedgerRow>& rows = rows_.items();
  json story = {{"steps", column(rows, &LedgerRow::step)}, {"saves", saves_.items()}};
  for (const char* list : {"series", "histograms", "recoveries", "rebalances"}) story[list] = json::array();
  story["series"].push_back({{"name", "agents"}, {"values", column(rows, &LedgerRow::agents)}});
  add_observables(latest_, rows, story);
  for (const Rollback& recovery : recoveries_)
    story["recoveries"].push_back({{"from_step", recovery.from_step()}, {"reason", recovery.reason()}});
  for (const Rebalances& some : rebalances_) {
    story["rebalances"].push_back(
        {{"after_step", some.after_step}, {"by_step", some.by_step}, {"count", some.count}});
  }
  return story;
}

}  // namespace halo::web
