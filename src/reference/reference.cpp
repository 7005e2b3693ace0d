#include "reference/reference.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <tuple>

#include "agents/model_call.hpp"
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
    ++added;
  }

  uint64_t added = 0;

 private:
  Reference& reference_;
};

Reference::Reference(ModelPtr model, Seed seed, Search search)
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

void Reference::load(const ParcelView& parcel, uint64_t step) {
  ledger_.step = step;
  for (size_t kind = 0; kind < parcel.kinds.size(); ++kind) {
    const AgentColumns& agents = parcel.kinds[kind];
    for (size_t i = 0; i < agents.count; ++i) {
      if (!any_contains(part_, agents.position(i))) continue;
      kinds_[kind].add(agents.ids[i], agents.position(i), agents.records + i * kinds_[kind].record_bytes);
      ++ledger_.agents;
    }
  }
  const size_t letter_bytes = model_->world.letter_bytes();
  for (size_t at = 0; at < parcel.letters.size(); at += letter_bytes) {
    const ByteView letter = parcel.letters.subspan(at, letter_bytes);
    if (any_contains(part_, halo::load<Letter>(letter.data()).place)) letters_.append(letter);
  }
  for (const GridPart& part : parcel.grids) grids_[part.grid].load(part);
  globals_.insert(globals_.end(), parcel.globals.begin(), parcel.globals.end());
}

void Reference::step_within(const std::vector<Box>& boxes, std::span<const double> observed) {
  const World& world = model_->world;
  Feedback feedback(world, ledger_.step, globals_);
  moment_ = feedback.next_moment();
  ledger_ = {.step = ledger_.step + 1};
  observations_.clear();
  sort_letters();

  Turn turn(*this);
  for (uint32_t kind = 0; kind < kinds_.size(); ++kind) {
    for (uint32_t agent = 0; agent < kinds_[kind].size(); ++agent) {
      if (any_contains(boxes, kinds_[kind].position(agent))) turn.run_rule(kind, agent);
    }
  }
  turn.finish();

  drop_letters_to_the_dead();
  Founders newcomers(*this);
  add_agents(*model_, seed_, moment_, part_, newcomers);
  ledger_.births += newcomers.added;
  advance_substances(world, *substances_, moment_, grids_);
  for (PlainGrid& grid : grids_) grid.step(world, moment_);
  if (!world.readings.empty()) {
    feedback.observe(observed.empty() ? std::span<const double>(observations_.numbers()) : observed);
    globals_ = feedback.values();
  }
  ended_ = moment_.ends_run(world);
  for (const Population& agents : kinds_) ledger_.agents += agents.size();
}

void Reference::sort_letters() {
  const size_t letter_bytes = model_->world.letter_bytes();
  std::vector<const std::byte*> order;
  for (size_t at = 0; at < letters_.size(); at += letter_bytes) order.push_back(&letters_[at]);
  std::ranges::sort(order, {}, [](const std::byte* bytes) {
    const auto letter = halo::load<Letter>(bytes);
    return std::tuple(letter.to, letter.from, letter.sequence);
  });
  Bytes sorted;
  for (const std::byte* letter : order) sorted.append({letter, letter_bytes});
  letters_ = std::move(sorted);
}

void Reference::drop_letters_to_the_dead() {
  if (letters_.empty()) return;
  sort_letters();
  const size_t letter_bytes = model_->world.letter_bytes();
  Bytes kept;
  for (const Population& agents : kinds_) {
    for (size_t agent = 0; agent < agents.size(); ++agent) {
      const std::span<std::byte> letters = letters_to(agents.ids[agent], letters_, letter_bytes);
      for (size_t at = 0; at < letters.size(); at += letter_bytes) {
        store(&letters[at + offsetof(Letter, place)], agents.position(agent));
      }
      kept.append(letters);
    }
  }
  ledger_.letters_dropped = (letters_.size() - kept.size()) / letter_bytes;
  letters_ = std::move(kept);
}

ParcelView Reference::state() const {
  ParcelView view{.box = model_->domain.box(), .letters = letters_, .globals = globals_};
  for (const Population& agents : kinds_) view.kinds.push_back(agents.columns());
  if (part_ == std::vector{view.box}) {
    for (const PlainGrid& grid : grids_) view.grids.push_back(grid.whole());
  }
  return view;
}

}  // namespace halo
