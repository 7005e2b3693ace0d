#include "reference/turn.hpp"

#include "agents/model_call.hpp"

#include <algorithm>
#include <tuple>

namespace halo {
namespace {

/// Whether the term of an antisymmetric pair of one kind is evaluated for `self`, and not for `other`.
bool evaluated_for(Id self, Id other, Vec3 offset) {
  if (offset == Vec3{}) return self < other;
  return std::tuple(offset.z, offset.y, offset.x) > std::tuple(0.0, 0.0, 0.0);
}

struct Member {
  const detail::Crowd& crowd;
  uint32_t index;

  Vec3 position() const { return detail::Space::point(crowd, index).vector(); }
};

std::array<int32_t, 3> evaluate(const Domain& domain, const detail::PairTerm& term, double quantum,
                                Member self, Member other) {
  const Vec3 offset = domain.offset(self.position(), other.position());
  int32_t x = 0, y = 0, z = 0;
  const auto evaluate_at = [&](auto given) {
    term.evaluate({1, self.crowd, other.crowd, &self.index, &other.index, &given.x, &given.y, &given.z,
                   1 / quantum, &x, &y, &z},
                  Simd::scalar);
  };
  term.takes_floats ? evaluate_at(narrow(offset)) : evaluate_at(offset);
  check_float_mode();
  return {x, y, z};
}

}  // namespace

std::span<std::byte> agent_messages_to(Id recipient, std::span<std::byte> agent_messages,
                                       size_t agent_message_bytes) {
  const auto to = [&](size_t index) {
    return halo::load<AgentMessage>(&agent_messages[index * agent_message_bytes]).to;
  };
  const size_t count = agent_messages.size() / agent_message_bytes;
  size_t first = 0;
  for (size_t end = count; first < end;) {
    const size_t middle = (first + end) / 2;
    if (to(middle) < recipient) {
      first = middle + 1;
    } else {
      end = middle;
    }
  }
  size_t end = first;
  while (end < count && to(end) == recipient) ++end;
  return agent_messages.subspan(first * agent_message_bytes, (end - first) * agent_message_bytes);
}

Reference::Turn::Turn(Reference& reference)
    : reference_(reference),
      model_(*reference.model_),
      key_(detail::step_key(reference.seed_.value, reference.seed_.salted(reference.ledger_.step))),
      kinds_(reference.kinds_.size()) {
  for (uint32_t index = 0; index < kinds_.size(); ++index) {
    const Population& agents = reference.kinds_[index];
    const size_t visible_bytes = model_.world.kinds[index].visible_bytes;
    Kind& kind = kinds_[index];
    kind.visible.resize(agents.size() * visible_bytes);
    model_.rules->show(index, agents.records.data(), agents.size(), kind.visible.data());
    for (size_t i = 0; i < agents.size(); ++i) kind.points.push_back({agents.x[i], agents.y[i], agents.z[i]});
    crowds_.push_back({agents.ids.data(), kind.points.data(), kind.visible.data()});
    kind.arrival.resize(agents.size());
    kind.children.record_bytes = agents.record_bytes;
    shown_.resize(std::max(shown_.size(), visible_bytes));
  }
}

void Reference::Turn::run_rule(uint32_t kind, uint32_t agent) {
  Population& agents = reference_.kinds_[kind];
  self_ = {kind, agents.ids[agent], reference_.ledger_.step};
  index_ = agent;
  position_ = agents.position(agent);
  answers_.clear();

  const auto state = inbox(0).empty() ? detail::SlotState::ordinary : detail::SlotState::has_messages;
  guesses_.assign(detail::group_slots * detail::most_guesses, detail::unknown_link);
  detail::Batch batch{
      .host = this,
      .kind = kind,
      .first = agent,
      .count = 1,
      .step = self_.step - 1,
      .key = key_,
      .seed = reference_.seed_.value,
      .readings = reference_.moment_.readings.data(),
      .met_in = reference_.moment_.met_in.data(),
      .space = {.period = period_},
      .crowds = crowds_.data(),
      .states = &state,
      .columns = {.visible = shown_.data(), .cold = agents.record(agent), .links = guesses_.data()},
      .outcomes = &outcomes_};
  try {
    const ModelCall call(model_, batch);
    model_.rules->singly().step(model_.world, batch, Simd::scalar);
    check_float_mode();
  } catch (...) {
    throw rule_threw(model_, self_);
  }
  std::optional<Vec3>& arrival = kinds_[kind].arrival[agent];
  if (outcomes_.dead[0] == 0)
    arrival = end_of_move(model_, self_, position_, {outcomes_.x[0], outcomes_.y[0], outcomes_.z[0]},
                          reference_.moment_.longest_move(model_.world, kind));
  if (arrival) return;
  ++reference_.ledger_.deaths;
  reference_.recorded_.add_death(kind, self_.id, position_);
}

void Reference::Turn::finish() {
  for (size_t index = 0; index < kinds_.size(); ++index) {
    Population& agents = reference_.kinds_[index];
    Kind& kind = kinds_[index];
    size_t alive = 0;
    for (size_t i = 0; i < agents.size(); ++i) {
      if (kind.arrival[i]) agents.set(alive++, agents.ids[i], *kind.arrival[i], agents.record(i));
    }
    agents.resize(alive);
    for (size_t i = 0; i < kind.children.size(); ++i) {
      agents.add(kind.children.ids[i], kind.children.position(i), kind.children.record(i));
    }
  }
  reference_.agent_messages_ = std::move(sent_);
}

const std::vector<CellList::Sighting>& Reference::Turn::within_radius(uint32_t kind) {
  Kind& others = kinds_[kind];
  if (!others.cells) others.cells.emplace(model_.domain, reference_.kinds_[kind], reference_.search_);
  if (others.searched_for != self_.id) others.cells->neighbours(self_.id, position_, others.near);
  others.searched_for = self_.id;
  return others.near;
}

// Always in order of id, which is what every question means.
std::span<const uint32_t> Reference::Turn::neighbours(size_t /*agent*/, detail::Sought sought, double range,
                                                      detail::Order /*order*/) {
  const World& world = model_.world;
  const auto is_sought = [&](size_t other) {
    if (sought.subpopulation == detail::Sought::whole_kind) return true;
    uint16_t member = 0;
    world.subpopulations[sought.subpopulation].members(
        crowds_[sought.kind].visible + other * world.kinds[sought.kind].visible_bytes, 1, &member);
    return member != 0;
  };
  std::vector<uint32_t>& answer = answers_.emplace_back();
  for (const CellList::Sighting& seen : within_radius(sought.kind)) {
    if (dot(seen.offset, seen.offset) < range * range && is_sought(seen.index)) answer.push_back(seen.index);
  }
  return answer;
}

uint32_t Reference::Turn::find(size_t /*agent*/, uint32_t kind, Id id) {
  for (const CellList::Sighting& seen : within_radius(kind)) {
    if (crowds_[kind].ids[seen.index] == id) return seen.index;
  }
  return detail::no_slot;
}

void Reference::Turn::draw(std::span<const Id> ids, uint64_t key, detail::RandomWords* words) {
  for (const Id id : ids) *words++ = detail::philox(id, key);
}

const detail::ExactSum* Reference::Turn::pair_sums(uint32_t sum) {
  const detail::PairSumSpec& spec = model_.world.pair_sums[sum];
  sums_[sum] = {};
  for (const detail::PairTerm& term : spec.terms) {
    if (term.self_kind == self_.kind) {
      add_terms(spec, term, term.other_kind, sums_[sum]);
    } else if (term.other_kind == self_.kind && spec.antisymmetric) {
      add_terms(spec, term, term.self_kind, sums_[sum]);
    }
  }
  return &sums_[sum];
}

void Reference::Turn::add_terms(const detail::PairSumSpec& spec, const detail::PairTerm& term,
                                uint32_t other_kind, detail::ExactSum& total) {
  const double range = term.range.value_or(model_.world.radius);
  const Member self{crowds_[self_.kind], index_};
  for (const CellList::Sighting& seen : within_radius(other_kind)) {
    if (!(dot(seen.offset, seen.offset) < range * range)) continue;
    const Member other{crowds_[other_kind], seen.index};
    const bool forward = spec.antisymmetric && other_kind == self_.kind
                             ? evaluated_for(self_.id, other.crowd.ids[other.index], seen.offset)
                             : term.self_kind == self_.kind;
    const auto [x, y, z] = forward ? evaluate(model_.domain, term, spec.quantum, self, other)
                                   : evaluate(model_.domain, term, spec.quantum, other, self);
    if (x == detail::no_term) continue;
    const int64_t sign = forward ? 1 : -1;
    total.x += sign * x;
    total.y += sign * y;
    total.z += sign * z;
    total.terms += x == detail::bad_term ? 1 - (int64_t{1} << 40) : 1;
  }
}

std::span<const std::byte> Reference::Turn::inbox(size_t /*agent*/) {
  return agent_messages_to(self_.id, reference_.agent_messages_, model_.world.agent_message_bytes());
}

void Reference::Turn::send(const AgentMessage& agent_message, std::span<const std::byte> fields) {
  const size_t end = sent_.size() + model_.world.agent_message_bytes();
  put(sent_, agent_message);
  sent_.append(fields);
  sent_.resize(end, std::byte{});
  ++reference_.ledger_.agent_messages_sent;
}

void Reference::Turn::give_birth(size_t /*agent*/, uint32_t kind, Id child, Vec3 target, const void* record) {
  ++reference_.ledger_.births;
  if (const std::optional<Vec3> placed = end_of_move(
          model_, self_, position_, target, reference_.moment_.longest_move(model_.world, self_.kind))) {
    kinds_[kind].children.add(child, *placed, record);
    reference_.recorded_.add_birth(kind, child, *placed, self_.id);
  } else {
    ++reference_.ledger_.deaths;
    reference_.recorded_.add_birth(kind, child, position_, self_.id);
    reference_.recorded_.add_death(kind, child, position_);
  }
}

void Reference::Turn::record(size_t /*agent*/, uint32_t table, ByteView row) {
  reference_.recorded_.add_event(table, self_.kind, self_.id, position_, row);
}

double Reference::Turn::concentration(uint32_t grid, const Vec3& position) {
  if (!model_.domain.box().contains(position))
    throw std::out_of_range("a meter names a place where its agent has not just been");
  return reference_.grids_[grid].concentration(position);
}

Vec3 Reference::Turn::gradient(uint32_t grid, const Vec3& position) {
  return reference_.grids_[grid].gradient(position);
}

void Reference::Turn::deposit(uint32_t grid, const Vec3& position, double amount, double uptake) {
  reference_.grids_[grid].deposit(position, amount, uptake);
}

void Reference::Turn::observe(uint32_t observable, double value) {
  reference_.observations_.record(observable, value);
}

}  // namespace halo
