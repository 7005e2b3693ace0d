#include "reference/reference.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <tuple>

#include "agents/model_call.hpp"
#include "agents/recorded/sample.hpp"
#include "agents/thrown.hpp"
#include "reference/plain_substances.hpp"
#include "reference/turn.hpp"

namespace halo {

/// Takes the agents that `populate` or an addition makes.
class Reference::Founders final : public detail::Nursery {
 public:
  explicit Founders(Reference& reference) : reference_(reference) {}

  void add(uint32_t kind, Id id, Vec3 position, const void* record) override {
    const std::optional<Vec3> placed = reference_.model_->domain.place(position);
    if (!placed || !any_contains(reference_.part_, *placed)) return;
    reference_.kinds_[kind].add(id, *placed, record);
    reference_.recorded_.add_birth(kind, id, *placed, {});
    ++added;
  }

  uint64_t added = 0;

 private:
  Reference& reference_;
};

Reference::Reference(ModelPtr model, Seed seed, PlainSearch search)
    : Reference(model, seed, std::vector{model->domain.box()}) {
  search_ = search;
}

Reference::Reference(ModelPtr model, Seed seed, std::vector<Box> part)
    : model_(std::move(model)), seed_(seed), part_(std::move(part)), observations_(model_->world) {
  const World& world = model_->world;
  for (const Schema& schema : world.kinds) kinds_.push_back({.record_bytes = schema.bytes});
  substances_ = std::make_shared<const std::vector<SubstanceRule>>(substance_rules(world));
  for (uint32_t grid = 0; grid < world.grids.size(); ++grid)
    grids_.emplace_back(world, grid, part_, substance_of(*substances_, grid));
}

void Reference::generate(bool agents, uint64_t most_agents) {
  for (PlainGrid& grid : grids_) grid.generate();
  if (!agents) return;
  const Model& model = *model_;
  Founders founders(*this);
  for (uint64_t plot = 0; plot < model.world.plots().count() && ledger_.agents <= most_agents; ++plot) {
    const Box box = model.world.plots().box(plot);
    const auto touches = [&](const Box& held) {
      return model.domain.near(box, held, model.domain.resolution());
    };
    if (!std::ranges::any_of(part_, touches)) continue;
    try {
      const ModelCall call(model, 0, plot);
      model.rules->populate(model.world, seed_.value, plot, founders);
      check_float_mode();
    } catch (const std::bad_alloc&) {
      throw;
    } catch (...) {
      throw ModelFailure(fmt::format("step 0: populate threw in plot {}: {}", plot, thrown_text()));
    }
    ledger_.agents += std::exchange(founders.added, 0);
  }
}

void Reference::load(const ChunkView& chunk, uint64_t step) {
  ledger_.step = step;
  for (size_t kind = 0; kind < chunk.kinds.size(); ++kind) {
    const AgentColumns& agents = chunk.kinds[kind];
    for (size_t i = 0; i < agents.count; ++i) {
      if (!any_contains(part_, agents.position(i))) continue;
      kinds_[kind].add(agents.ids[i], agents.position(i), agents.records + i * kinds_[kind].record_bytes);
      ++ledger_.agents;
    }
  }
  const size_t agent_message_bytes = model_->world.agent_message_bytes();
  for (size_t at = 0; at < chunk.agent_messages.size(); at += agent_message_bytes) {
    const ByteView agent_message = chunk.agent_messages.subspan(at, agent_message_bytes);
    if (any_contains(part_, halo::load<AgentMessage>(agent_message.data()).place))
      agent_messages_.append(agent_message);
  }
  for (const GridPart& part : chunk.grids) grids_[part.grid].load(part);
  globals_.insert(globals_.end(), chunk.globals.begin(), chunk.globals.end());
}

void Reference::step_within(const std::vector<Box>& boxes, std::span<const double> observed) {
  const World& world = model_->world;
  Feedback feedback(world, ledger_.step, globals_);
  moment_ = feedback.next_moment();
  ledger_ = {.step = ledger_.step + 1};
  observations_.clear();
  recorded_ = RecordedRows(plan_.get(), ledger_.step);
  sort_agent_messages();

  Turn turn(*this);
  for (uint32_t kind = 0; kind < kinds_.size(); ++kind) {
    for (uint32_t agent = 0; agent < kinds_[kind].size(); ++agent) {
      if (any_contains(boxes, kinds_[kind].position(agent))) turn.run_rule(kind, agent);
    }
  }
  turn.finish();

  drop_agent_messages_to_the_dead();
  Founders newcomers(*this);
  add_agents(*model_, seed_, moment_, part_, newcomers);
  ledger_.births += newcomers.added;
  if (part_ == std::vector{model_->domain.box()}) advance_substances(world, *substances_, moment_, grids_);
  for (PlainGrid& grid : grids_) grid.step(world, moment_);
  if (!world.readings.empty()) {
    feedback.observe(observed.empty() ? std::span<const double>(observations_.numbers()) : observed);
    globals_ = feedback.values();
  }
  ended_ = moment_.ends_run(world);
  for (const Population& agents : kinds_) ledger_.agents += agents.size();
}

RecordedRows Reference::take_recorded() {
  RecordedRows rows(plan_.get(), ledger_.step);
  for (uint32_t number = 0; plan_ && number < plan_->series.size(); ++number) {
    const RecordPlan::Series& series = plan_->series[number];
    if (series.every == 0 || ledger_.step % series.every != 0) continue;
    for (uint32_t kind = 0; kind < kinds_.size(); ++kind) {
      Population& agents = kinds_[kind];
      for (size_t agent = 0; series.has_kind[kind] && agent < agents.size(); ++agent) {
        if (in_sample(agents.ids[agent], series.sample))
          rows.add_to_frame(number, kind, agents.ids[agent], agents.position(agent), agents.record(agent));
      }
    }
  }
  rows.merge(std::exchange(recorded_, {}));
  return rows;
}

void Reference::sort_agent_messages() {
  const size_t agent_message_bytes = model_->world.agent_message_bytes();
  struct Place {
    Id to, from;
    decltype(AgentMessage::sequence) sequence;
    size_t at;
    auto operator<=>(const Place&) const = default;
  };
  std::vector<Place> order;
  for (size_t at = 0; at < agent_messages_.size(); at += agent_message_bytes) {
    const auto agent_message = halo::load<AgentMessage>(&agent_messages_[at]);
    order.push_back({agent_message.to, agent_message.from, agent_message.sequence, at});
  }
  std::ranges::sort(order);
  Bytes sorted;
  sorted.reserve(agent_messages_.size());
  for (const auto& [to, from, sequence, at] : order)
    sorted.append({&agent_messages_[at], agent_message_bytes});
  agent_messages_ = std::move(sorted);
}

void Reference::drop_agent_messages_to_the_dead() {
  if (agent_messages_.empty()) return;
  sort_agent_messages();
  const size_t agent_message_bytes = model_->world.agent_message_bytes();
  Bytes kept;
  kept.reserve(agent_messages_.size());
  for (const Population& agents : kinds_) {
    for (size_t agent = 0; agent < agents.size(); ++agent) {
      const std::span<std::byte> agent_messages =
          agent_messages_to(agents.ids[agent], agent_messages_, agent_message_bytes);
      for (size_t at = 0; at < agent_messages.size(); at += agent_message_bytes) {
        store(&agent_messages[at + offsetof(AgentMessage, place)], agents.position(agent));
      }
      kept.append(agent_messages);
    }
  }
  ledger_.agent_messages_dropped = (agent_messages_.size() - kept.size()) / agent_message_bytes;
  agent_messages_ = std::move(kept);
}

ChunkView Reference::state() const {
  ChunkView view{.box = model_->domain.box(), .agent_messages = agent_messages_, .globals = globals_};
  for (const Population& agents : kinds_) view.kinds.push_back(agents.columns());
  if (part_ == std::vector{view.box}) {
    for (const PlainGrid& grid : grids_) view.grids.push_back(grid.whole());
  }
  return view;
}

}  // namespace halo
