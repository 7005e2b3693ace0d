#include "step/outbox.hpp"

#include <algorithm>

namespace halo {

Outbox::Outbox(const Model& model, NodeIndex self)
    : observations(model.world),
      model_(model),
      self_(self),
      formats_(row_formats(model)),
      letter_bytes_(model.world.letter_bytes()) {}

Shipment& Outbox::shipment_for(NodeIndex node) {
  Shipment& shipment = shipments[node];
  shipment.migrants.resize(formats_.size());
  shipment.ghosts.resize(formats_.size());
  return shipment;
}

void Outbox::add_migrant(uint32_t kind, Id id, Vec3 position, const void* record) {
  const RowFormat& format = formats_[kind];
  const NodeIndex owner = layout_ != nullptr ? layout_->owner(position) : self_;
  format.write_migrant(shipment_for(owner).migrants[kind].extend(format.migrant_bytes), id, position, record);
  if (layout_ == nullptr) return;

  // The new owner learns of the agent too late to pass it on, so its neighbours hear from here.
  told_.assign(1, owner);
  const auto tell = [&](const BoxTree::Branch& leaf) {
    if (std::ranges::find(told_, leaf.value) != told_.end()) return;
    told_.push_back(leaf.value);
    visible_.resize(format.visible_bytes);
    model_.rules->show(kind, static_cast<const std::byte*>(record), 1, visible_.data());
    format.write_ghost(shipment_for(leaf.value).ghosts[kind].extend(format.ghost_bytes), id, position,
                       visible_.data());
  };
  layout_->tree.for_each_near(model_.domain, {position, position}, model_.domain.radius(), tell);
}

void Outbox::add_letter(const Letter& letter, ByteView fields) {
  Bytes& rows = shipment_for(layout_ != nullptr ? layout_->owner(letter.place) : self_).letters;
  const size_t end = rows.size() + letter_bytes_;
  put(rows, letter);
  rows.append(fields);
  rows.resize(end, std::byte{});
  ++letters;
}

void Outbox::clear() {
  const auto empty = [](Bytes& rows) {
    rows.trim();  // keeps what this step needed, but not what some earlier burst did
    rows.clear();
  };
  for (auto& [node, shipment] : shipments) {
    std::ranges::for_each(shipment.migrants, empty);
    std::ranges::for_each(shipment.ghosts, empty);
    empty(shipment.letters);
  }
  departures.clear();
  deposits.clear();
  observations.clear();
  births = deaths = letters = 0;
}

}  // namespace halo
