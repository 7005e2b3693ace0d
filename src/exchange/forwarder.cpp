#include "exchange/forwarder.hpp"

#include <algorithm>

namespace halo {

Forwarder::Forwarder(const World& world, std::shared_ptr<const Layout> layout, NodeIndex self,
                     const std::vector<Outbox>& outboxes)
    : kinds_(world.kinds.size()), letter_bytes_(world.letter_bytes()), layout_(std::move(layout)) {
  Array<Departure> emigrants;
  for (const Outbox& outbox : outboxes) {
    for (const Departure& departure : outbox.departures) {
      if (layout_->owner(departure.position) != self) emigrants.push_back(departure);
    }
    for (const auto& [node, shipment] : outbox.shipments) {
      const bool has_migrants = !std::ranges::all_of(shipment.migrants, &Bytes::empty);
      if (node != self && has_migrants) letters_.try_emplace(node);
    }
  }
  emigrants_ = AddressBook(std::move(emigrants));
  for (const Outbox& outbox : outboxes) {
    if (const auto own = outbox.shipments.find(self); own != outbox.shipments.end())
      sift(own->second.letters);
  }
}

void Forwarder::sift(ByteView letters) {
  for (Reader in(letters); in.left() != 0;) {
    const ByteView row = in.take(letter_bytes_);
    const auto letter = load<Letter>(row.data());
    const Vec3 place = emigrants_.place_of(letter);
    const auto taker = letters_.find(layout_->owner(place));
    if (taker == letters_.end()) continue;
    taker->second.append(row);
    store(taker->second.end() - letter_bytes_ + offsetof(Letter, place), place);
  }
}

std::map<NodeIndex, Bytes> Forwarder::finish(const Links::Arrived& frames) && {
  for (const auto& [sender, frame] : frames) {
    for (const Section& section : sections_of(frame, kinds_)) {
      if (section.type == SectionType::letters) sift(section.bytes);
    }
  }
  for (auto& [node, letters] : letters_) {
    Bytes frame = new_frame();
    if (!letters.empty()) add_section(frame, SectionType::letters, 0, letters);
    letters = std::move(frame);
  }
  return std::move(letters_);
}

std::vector<NodeIndex> Forwarder::senders_of_migrants(const World& world, const Links::Arrived& frames) {
  std::vector<NodeIndex> senders;
  for (const auto& [sender, frame] : frames) {
    const auto is_migrants = [](const Section& section) { return section.type == SectionType::migrants; };
    if (std::ranges::any_of(sections_of(frame, world.kinds.size()), is_migrants)) senders.push_back(sender);
  }
  return senders;
}

}  // namespace halo
