#include "agents/observations.hpp"

#include <algorithm>
#include <cmath>
#include <limits>

namespace halo {
namespace {

using Spec = detail::ObservableSpec;
using Type = Spec::Type;

constexpr double not_a_number = std::numeric_limits<double>::quiet_NaN();

double more_extreme(Type type, double a, double b) {
  if (std::isnan(a) || std::isnan(b)) return not_a_number;
  const bool a_is_less = a == b ? std::signbit(a) : a < b;
  return a_is_less == (type == Type::min) ? a : b;
}

size_t bin_of(const Spec& spec, double value) {
  const double place = (value - spec.low) * spec.bins / (spec.high - spec.low);
  return place >= 1 ? static_cast<size_t>(std::min(place, spec.bins - 1.0)) : 0;
}

void write_bins(const std::vector<uint64_t>& bins, Bytes& out) {
  put(out, static_cast<uint32_t>(bins.size() - std::ranges::count(bins, 0)));
  for (uint32_t bin = 0; bin < bins.size(); ++bin) {
    if (bins[bin] == 0) continue;
    put(out, bin);
    put(out, bins[bin]);
  }
}

void read_bins(Reader& in, std::vector<uint64_t>& bins) {
  for (auto left = in.get<uint32_t>(); left > 0; --left) {
    const auto bin = in.get<uint32_t>();
    if (bin >= bins.size()) throw Corrupt("observations name a bin that does not exist");
    bins[bin] = in.get<uint64_t>();
  }
}

}  // namespace

Observations::Observations(const World& world) : world_(&world) {}

Observations::Entry& Observations::entry(uint32_t observable) {
  if (entries_.empty()) {
    entries_.resize(world_->observables.size());
    for (size_t i = 0; i < entries_.size(); ++i) {
      entries_[i].only_counts = world_->observables[i].type == Type::count;
      entries_[i].bins.resize(world_->observables[i].bins);
    }
  }
  return entries_[observable];
}

void Observations::record_value(uint32_t observable, double value) {
  const Spec& spec = world_->observables[observable];
  Entry& mine = entry(observable);
  if (spec.type == Type::sum) mine.total.add(value);
  if (spec.type == Type::histogram && !std::isnan(value)) ++mine.bins[bin_of(spec, value)];
  if (spec.type == Type::min || spec.type == Type::max) {
    mine.extreme = more_extreme(spec.type, mine.count == 0 ? value : mine.extreme, value);
  }
  ++mine.count;
}

void Observations::merge(const Observations& other) {
  if (world_ == nullptr) world_ = other.world_;
  for (uint32_t i = 0; i < other.entries_.size(); ++i) {
    const Entry& theirs = other.entries_[i];
    if (theirs.count == 0) continue;
    Entry& mine = entry(i);
    mine.extreme = more_extreme(world_->observables[i].type, mine.count == 0 ? theirs.extreme : mine.extreme,
                                theirs.extreme);
    mine.total.add(theirs.total);
    for (size_t bin = 0; bin < mine.bins.size(); ++bin) mine.bins[bin] += theirs.bins[bin];
    mine.count += theirs.count;
  }
}

void Observations::clear() {
  for (Entry& mine : entries_) {
    if (mine.count == 0) continue;
    mine.count = 0;
    mine.total = {};
    std::ranges::fill(mine.bins, 0);
  }
}

std::vector<Observations::Value> Observations::values() const {
  std::vector<Value> values;
  if (world_ == nullptr) return values;
  const Entry nothing;
  for (size_t i = 0; i < world_->observables.size(); ++i) {
    const Spec& spec = world_->observables[i];
    const Entry& mine = entries_.empty() ? nothing : entries_[i];
    std::vector<double> numbers(mine.bins.begin(), mine.bins.end());
    if (spec.type == Type::histogram) numbers.resize(spec.bins);
    if (spec.type == Type::count) numbers = {static_cast<double>(mine.count)};
    if (spec.type == Type::sum) numbers = {mine.total.rounded()};
    if (spec.type == Type::min || spec.type == Type::max) {
      numbers = {mine.count == 0 ? not_a_number : mine.extreme};
    }
    values.push_back({spec.name, std::move(numbers)});
  }
  return values;
}

std::vector<double> Observations::numbers() const {
  std::vector<double> all;
  for (const Value& value : values()) all.insert(all.end(), value.numbers.begin(), value.numbers.end());
  return all;
}

void Observations::write(Bytes& out) const {
  const auto used = std::ranges::count_if(entries_, [](const Entry& mine) { return mine.count != 0; });
  put(out, static_cast<uint32_t>(used));
  for (uint32_t i = 0; i < entries_.size(); ++i) {
    const Entry& mine = entries_[i];
    if (mine.count == 0) continue;
    const Type type = world_->observables[i].type;
    put(out, i);
    put(out, mine.count);
    if (type == Type::sum) mine.total.write(out);
    if (type == Type::histogram) write_bins(mine.bins, out);
    if (type == Type::min || type == Type::max) put(out, mine.extreme);
  }
}

Observations Observations::read(const World& world, Reader& in) {
  Observations observations(world);
  for (auto left = in.get<uint32_t>(); left > 0; --left) {
    const auto index = in.get<uint32_t>();
    if (index >= world.observables.size()) throw Corrupt("observations name an unknown observable");
    const Type type = world.observables[index].type;
    Entry& mine = observations.entry(index);
    mine.count = in.get<uint64_t>();
    if (mine.count == 0) throw Corrupt("observations hold an empty entry");
    if (type == Type::sum) mine.total = ExactTotal::read(in);
    if (type == Type::histogram) read_bins(in, mine.bins);
    if (type == Type::min || type == Type::max) mine.extreme = in.get<double>();
  }
  return observations;
}

}  // namespace halo
