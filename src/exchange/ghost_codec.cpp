#include "exchange/ghost_codec.hpp"

#include "agents/bools.hpp"

namespace halo {

GhostCodec::GhostCodec(const Model& model, Simd) : model_(model) {}

void GhostCodec::encode(const GhostRows& rows, GhostHistory&, DeltaTrial*, Bytes& out) {
  const SlotColumns& now = rows.now;
  for (const Slot slot : rows.slots.subspan(rows.kept)) put(out, now.ids[slot]);
  for (const Slot slot : rows.slots) out.append({now.position_at(slot), now.position_bytes / 4 * 3});
  for (const Slot slot : rows.slots) out.append({now.visible_at(slot), now.visible_bytes});
}

void GhostCodec::decode(const GhostRows& rows, GhostHistory&, ByteView bytes) {
  const SlotColumns& now = rows.now;
  Reader in(bytes);
  for (const Slot slot : rows.slots.subspan(rows.kept)) now.ids[slot] = in.get<Id>();
  for (const size_t width = now.position_bytes / 4 * 3; const Slot slot : rows.slots) {
    now.set_position(slot, {});
    copy_small(now.position_at(slot), in.take(width).data(), width);
  }
  const ByteView visible = in.take(rows.slots.size(), now.visible_bytes);
  Bools::of_visible(model_.world.kinds[rows.kind]).check(visible, now.visible_bytes);
  for (size_t row = 0; row < rows.slots.size(); ++row)
    copy_small(now.visible_at(rows.slots[row]), visible.data() + row * now.visible_bytes, now.visible_bytes);
  if (in.left() != 0) throw Corrupt("a table of ghosts is too long");
}

}  // namespace halo
