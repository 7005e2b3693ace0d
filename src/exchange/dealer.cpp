#include "exchange/dealer.hpp"

#include "exchange/ghost_sender.hpp"
#include "exchange/packed_migrants.hpp"

namespace halo {

Dealer::Dealer(const StepRules& rules, const Cast& cast)
    : rules_(rules),
      domain_(rules.model->domain),
      cast_(cast),
      stand_ins_(cast.stand_ins_of(rules.self)),
      cells_(cast.role_of(rules.self).cells.regions()) {}

std::vector<Bytes> Dealer::deal(ByteView frame) {
  const FrameHeader header = peek_frame(frame);
  const Cast::Scene &before = cast_.scene_before(header.step), &after = cast_.scene(header.step);
  hands_.clear();
  for (const NodeIndex node : stand_ins_)
    hands_.push_back({before.regions[node], after.regions[node], extents_of(rules_, after.regions[node])});

  for (const Section& section : sections_of(frame, rules_.formats.size())) {
    if (section.type == SectionType::ghosts) {
      deal_table(section);
    } else if (section.type == SectionType::voxels) {
      deal_voxels(section, before.run_regions[header.sender], after.run_regions[rules_.self]);
    } else if (section.type == SectionType::migrants) {
      deal_migrants(section.kind, section.bytes);
    } else if (section.type == SectionType::packed_migrants) {
      deal_migrants(section.kind, unpack_migrants(*rules_.model, section.kind, section.bytes));
    } else if (section.type != SectionType::witness) {
      deal_rows(section);
    }
  }
  std::vector<Bytes> frames;
  for (Hand& hand : hands_) frames.push_back(std::move(hand.frame));
  return frames;
}

bool Dealer::sees(const Hand& hand, const Vec3& at) const {
  return !hand.after.empty() && domain_.near(hand.after, {at, at}, domain_.radius());
}

void Dealer::deal_table(const Section& section) {
  std::vector<size_t>& readers = readers_[section.key];
  if (Reader in(section.bytes); in.get<GhostSection>().rows_before == 0) {
    const auto block = in.get<Box>();
    readers.clear();
    for (size_t cell = 0; cell < cells_.size(); ++cell) {
      if (!cells_[cell].empty() && domain_.near(block, cells_[cell], domain_.radius()))
        readers.push_back(cell);
    }
  }
  for (const size_t cell : readers)
    add_section(hands_[cell].frame, section.type, section.kind, section.bytes, section.key);
}

void Dealer::deal_voxels(const Section& section, const Box& owner, const Box& holder) {
  if (owner.empty() || holder.empty()) return;
  // Pages of it that no margin touches take no memory.
  if (!voxels_ || voxels_->box() != holder) voxels_.emplace(rules_.grids, holder);
  const std::vector<Extent> owned = extents_of(rules_, owner);
  voxels_->read_margin(owned, extents_of(rules_, holder), 0, section.bytes);
  for (Hand& hand : hands_) voxels_->write_margin(owned, hand.extents, 0, hand.rows);
  add_rows(SectionType::voxels, 0);
}

/// The sender made no ghosts of them for the lost node, which got them whole.
void Dealer::deal_migrants(uint32_t kind, ByteView rows) {
  const RowFormat& format = rules_.formats[kind];
  Bytes visible(format.visible_bytes);
  for_each_row(rows, format.migrant_bytes, [&](const std::byte* row) {
    const Vec3 at = RowFormat::migrant_position(row);
    for (Hand& hand : hands_) {
      if (hand.after.contains(at)) {
        hand.rows.append({row, format.migrant_bytes});
      } else if (format.has_ghosts && sees(hand, at)) {
        rules_.model->rules->show(kind, row + RowFormat::record_at, 1, visible.data());
        format.write_ghost(hand.ghosts.extend(format.ghost_bytes), load<Id>(row), at, visible.data());
      }
    }
  });
  add_rows(SectionType::migrants, kind);
}

void Dealer::deal_rows(const Section& section) {
  const auto deal_if = [&](size_t row_bytes, const auto& concerns) {
    for_each_row(section.bytes, row_bytes, [&](const std::byte* row) {
      for (Hand& hand : hands_) {
        if (concerns(hand, row)) hand.rows.append({row, row_bytes});
      }
    });
  };
  const RowFormat& format = rules_.formats[section.kind];
  if (section.type == SectionType::loose_ghosts) {
    deal_if(format.ghost_bytes,
            [&](const Hand& hand, const std::byte* row) { return sees(hand, format.ghost_position(row)); });
  } else if (section.type == SectionType::agent_messages) {
    // Whoever had the recipient forwards the message, if that goes far.
    deal_if(rules_.model->world.agent_message_bytes(), [&](const Hand& hand, const std::byte* row) {
      const Vec3 place = load<AgentMessage>(row).place;
      return hand.before.contains(place) ||
             (!hand.after.empty() && domain_.near(hand.after, {place, place}, rules_.near_move));
    });
  } else {
    deal_if(sizeof(VoxelDeposit), [&](const Hand& hand, const std::byte* row) {
      const auto deposit = load<VoxelDeposit>(row);
      const uint32_t slot = rules_.grids.slot_of(deposit.grid);
      return slot < hand.extents.size() && hand.extents[slot].find(deposit.voxel);
    });
  }
  add_rows(section.type, section.kind);
}

void Dealer::add_rows(SectionType type, uint32_t kind) {
  for (Hand& hand : hands_) {
    if (!hand.rows.empty()) add_section(hand.frame, type, kind, hand.rows);
    if (!hand.ghosts.empty()) add_section(hand.frame, SectionType::loose_ghosts, kind, hand.ghosts);
    hand.rows.clear();
    hand.ghosts.clear();
  }
}

}  // namespace halo
