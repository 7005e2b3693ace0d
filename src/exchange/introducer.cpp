#include "exchange/introducer.hpp"

#include "step/rows.hpp"

namespace halo {

Introducer::Introducer(const StepRules& rules, std::shared_ptr<const Layout> layout)
    : rules_(rules), layout_(std::move(layout)), region_(layout_->region(rules.self)) {}

void Introducer::add(const ChunkView& chunk) {
  if (region_.empty() || intersection(chunk.box, region_) == chunk.box) return;
  const Model& model = *rules_.model;
  Bytes visible;
  for (uint32_t kind = 0; kind < chunk.kinds.size(); ++kind) {
    const RowFormat& format = rules_.formats[kind];
    const AgentColumns& agents = chunk.kinds[kind];
    visible.resize(format.visible_bytes);
    for (size_t index = 0; format.has_ghosts && index < agents.count; ++index) {
      const Vec3 at = agents.position(index);
      if (region_.contains(at) || !model.domain.near(region_, {at, at}, model.domain.radius())) continue;
      model.rules->show(kind, agents.records + index * format.record_bytes, 1, visible.data());
      Bytes& rows = ghosts_[{layout_->owner(at), kind}];
      format.write_ghost(rows.extend(format.ghost_bytes), agents.ids[index], at, visible.data());
    }
  }
}

Bytes Introducer::take_frame(NodeIndex peer, uint64_t state) {
  Bytes frame = new_frame();
  for (uint32_t kind = 0; kind < rules_.formats.size(); ++kind) {
    if (const auto rows = ghosts_.extract({peer, kind}))
      add_section(frame, SectionType::loose_ghosts, kind, rows.mapped());
  }
  seal_frame({.round = Round::introduce, .sender = peer, .step = state}, frame);
  return frame;
}

}  // namespace halo
