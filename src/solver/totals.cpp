#include "solver/totals.hpp"

#include <algorithm>

namespace halo {
namespace {

void write(const Totals& totals, Bytes& out) {
  for (const ExactTotal& sum : totals.sums) sum.write(out);
  put(out, totals.maxima);
}

void read(Reader& in, Totals& totals) {
  for (ExactTotal& sum : totals.sums) sum = ExactTotal::read(in);
  totals.maxima = in.get<decltype(totals.maxima)>();
}

void write(const Findings& findings, Bytes& out) { put(out, findings.maxima); }
void read(Reader& in, Findings& findings) { findings.maxima = in.get<decltype(findings.maxima)>(); }

void write(const Dose& dose, Bytes& out) {
  dose.in_fixed.write(out);
  dose.in_others.write(out);
}
void read(Reader& in, Dose& dose) { dose = {ExactTotal::read(in), ExactTotal::read(in)}; }

void write(const Greatest& greatest, Bytes& out) { put(out, greatest.value); }
void read(Reader& in, Greatest& greatest) { greatest.value = in.get<double>(); }

/// One round of the reduction, for one node.
struct Exchange {
  std::vector<NodeIndex> to, from;
  bool replaces = false;  ///< what arrives is the whole, and not a part
};

std::vector<Exchange> plan(const std::vector<NodeIndex>& nodes, size_t rank, size_t fan_out) {
  // The other members of our group, among the nodes whose rank is a multiple of `stride`.
  const auto group = [&](size_t stride) {
    std::vector<NodeIndex> members;
    const size_t first = rank - rank % (stride * fan_out);
    for (size_t other = first; other < std::min(nodes.size(), first + stride * fan_out); other += stride) {
      if (other != rank && rank % stride == 0) members.push_back(nodes[other]);
    }
    return members;
  };
  std::vector<Exchange> rounds;
  size_t stride = 1;
  for (; stride * fan_out < nodes.size(); stride *= fan_out) {
    Exchange& up = rounds.emplace_back();
    if (rank % (stride * fan_out) == 0) {
      up.from = group(stride);
    } else if (rank % stride == 0) {
      up.to = {group(stride).front()};
    }
  }
  const size_t levels = rounds.size();
  rounds.push_back({group(stride), group(stride)});
  for (size_t level = levels; level-- > 0;) rounds.push_back({rounds[level].from, rounds[level].to, true});
  return rounds;
}

}  // namespace

void Totals::merge(const Totals& other) {
  for (size_t i = 0; i < sums.size(); ++i) sums[i].add(other.sums[i]);
  for (size_t i = 0; i < maxima.size(); ++i) maxima[i] = std::max(maxima[i], other.maxima[i]);
}

void Findings::merge(const Findings& other) {
  for (size_t i = 0; i < maxima.size(); ++i) maxima[i] = std::max(maxima[i], other.maxima[i]);
}

void Dose::merge(const Dose& other) {
  in_fixed.add(other.in_fixed);
  in_others.add(other.in_others);
}

void Greatest::merge(const Greatest& other) { value = std::max(value, other.value); }

template <class Numbers>
Task all_reduce(Mail& mail, const std::vector<NodeIndex>& nodes, size_t fan_out, Numbers& numbers) {
  const std::vector<Exchange> rounds =
      plan(nodes, std::ranges::lower_bound(nodes, mail.self()) - nodes.begin(), fan_out);
  for (const Exchange& round : rounds) {
    for (const NodeIndex node : round.to) write(numbers, mail.to(node));
    for (const NodeIndex node : round.from) mail.expect(node);
    co_yield next_round;
    for (const NodeIndex node : round.from) {
      Numbers theirs;
      read(mail.from(node), theirs);
      if (round.replaces) numbers = {};
      numbers.merge(theirs);
    }
  }
}

template Task all_reduce(Mail&, const std::vector<NodeIndex>&, size_t, Totals&);
template Task all_reduce(Mail&, const std::vector<NodeIndex>&, size_t, Findings&);
template Task all_reduce(Mail&, const std::vector<NodeIndex>&, size_t, Dose&);
template Task all_reduce(Mail&, const std::vector<NodeIndex>&, size_t, Greatest&);

}  // namespace halo
