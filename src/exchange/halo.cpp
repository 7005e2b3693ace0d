#include "exchange/halo.hpp"

#include <algorithm>
#include <cmath>
#include <set>

#include "agents/bools.hpp"

namespace halo {
namespace {

SectionType section_type(Delivery::Type type) {
  if (type == Delivery::Type::migrants) return SectionType::migrants;
  return type == Delivery::Type::ghosts ? SectionType::loose_ghosts : SectionType::letters;
}

void add_deliveries(const std::vector<Section>& sections, std::vector<Delivery>& deliveries) {
  for (const Section& section : sections) {
    for (const auto type : {Delivery::Type::migrants, Delivery::Type::ghosts, Delivery::Type::letters}) {
      if (section.type == section_type(type)) deliveries.push_back({type, section.kind, section.bytes});
    }
  }
}

void check_values(const World& world, const RowFormat& format, const Delivery& delivery) {
  const Schema& schema = world.kinds[delivery.kind];
  switch (delivery.type) {
    case Delivery::Type::migrants:
      return Bools::of_record(schema, RowFormat::record_at).check(delivery.rows, format.migrant_bytes);
    case Delivery::Type::ghosts:
      return Bools::of_visible(schema, format.visible_at).check(delivery.rows, format.ghost_bytes);
    case Delivery::Type::letters:
      return check_letters(world, delivery.rows);
  }
}

}  // namespace

std::vector<NodeIndex> peers_of(const Model& model, const Layout& layout, NodeIndex self) {
  double reach = BlockSet::reach(model);
  if (std::isinf(reach)) reach = std::max(model.domain.radius(), GridSet::reach(model.world));
  std::vector<NodeIndex> peers = layout.owners_near(model.domain, layout.region(self), reach);
  std::erase(peers, self);
  return peers;
}

std::vector<NodeIndex> overlapping(const Domain& domain, const Layout& mine, const Layout& theirs,
                                   NodeIndex self) {
  std::set<NodeIndex> nodes;
  for (const Box& box : mine.region(self)) {
    theirs.tree.for_each_near(domain, box, 0, [&](const BoxTree::Branch& leaf) {
      if (leaf.value != self && !intersection(box, leaf.box).empty()) nodes.insert(leaf.value);
    });
  }
  return {nodes.begin(), nodes.end()};
}

Halo::Halo(Region& region, Workers& workers, const RegionSettings& settings, HaloCodec codec)
    : region_(region),
      workers_(workers),
      self_(settings.self),
      clock_seconds_(settings.clock_seconds),
      formats_(row_formats(region.model())),
      peers_(peers_of(region.model(), region.layout(), self_)),
      sender_(region.model(), self_, codec, kernels_for(settings.simd).simd, clock_seconds_) {
  for (const NodeIndex peer : peers_) receivers_[peer];
}

void Halo::encode(const Block& block) {
  const double began = clock_seconds_();
  sender_.encode(block);
  codec_seconds_ += clock_seconds_() - began;
}

std::map<NodeIndex, Bytes> Halo::introduce() {
  sender_.prepare(region_.blocks(), region_.layout());
  const auto& blocks = region_.blocks().all();
  workers_.for_each(blocks.size(), [&](size_t index, size_t) {
    if (blocks[index]->border) encode(*blocks[index]);
  });
  return write_frames();
}

std::map<NodeIndex, Bytes> Halo::step_border() {
  sender_.prepare(region_.blocks(), region_.layout());
  region_.step_border([this](const Block& block) { encode(block); });
  return region_.abandoned() ? std::map<NodeIndex, Bytes>() : write_frames();
}

std::map<NodeIndex, Bytes> Halo::write_frames() {
  std::map<NodeIndex, Bytes> frames;
  for (const NodeIndex peer : peers_) frames[peer];
  for (const Outbox& outbox : region_.border_outboxes()) {
    for (const auto& entry : outbox.shipments) {
      if (entry.first != self_)
        for_each_delivery(entry.second, [&](const Delivery&) { frames[entry.first]; });
    }
  }
  std::vector<std::pair<const NodeIndex, Bytes>*> list;
  list.reserve(frames.size());
  for (auto& entry : frames) list.push_back(&entry);
  workers_.for_each(list.size(),
                    [&](size_t index, size_t) { write_frame(list[index]->first, list[index]->second); });
  return frames;
}

void Halo::write_frame(NodeIndex node, Bytes& frame) {
  const double began = clock_seconds_();
  frame = new_frame();
  ghosts_sent_ += sender_.write_for(node, frame);
  for (const Outbox& outbox : region_.border_outboxes()) {
    const auto shipment = outbox.shipments.find(node);
    if (shipment == outbox.shipments.end()) continue;
    for_each_delivery(shipment->second, [&](const Delivery& delivery) {
      add_section(frame, section_type(delivery.type), delivery.kind, delivery.rows);
      if (delivery.type == Delivery::Type::ghosts)
        ghosts_sent_ += delivery.rows.size() / formats_[delivery.kind].ghost_bytes;
    });
  }
  if (!region_.model().world.grids.empty() && receivers_.contains(node)) {
    const size_t begin = begin_section(frame);
    region_.grids().write_for(node, frame);
    end_section(frame, begin, SectionType::voxels);
  }
  codec_seconds_ += clock_seconds_() - began;
}

Tally Halo::settle(Links::Arrived frames, const Links::Arrived& forwarded) {
  struct Opened {
    NodeIndex sender;
    std::shared_ptr<const Bytes> frame;
    std::vector<Section> sections;
  };
  std::vector<Opened> opened;
  for (auto& [sender, frame] : frames)
    opened.push_back({sender, std::make_shared<const Bytes>(std::move(frame))});
  workers_.for_each(opened.size(), [&](size_t index, size_t) {
    const double began = clock_seconds_();
    Opened& one = opened[index];
    one.sections = sections_of(*one.frame, formats_.size());
    const auto receiver = receivers_.find(one.sender);
    if (receiver != receivers_.end())
      receiver->second.update(region_.model().world, formats_, one.frame, one.sections);
    codec_seconds_ += clock_seconds_() - began;
  });

  std::vector<Delivery> deliveries;
  for (const Opened& one : opened) {
    add_deliveries(one.sections, deliveries);
    for (const Section& section : one.sections) {
      if (section.type == SectionType::voxels) region_.grids().read_from(one.sender, section.bytes);
    }
  }
  for (const auto& [sender, frame] : forwarded)
    add_deliveries(sections_of(frame, formats_.size()), deliveries);
  for (const Delivery& delivery : deliveries)
    check_values(region_.model().world, formats_[delivery.kind], delivery);
  Tally tally = region_.settle(std::move(deliveries));
  for (auto& [peer, receiver] : receivers_)
    receiver.show_to(region_.blocks(), region_.model().domain.radius());
  return tally;
}

}  // namespace halo
