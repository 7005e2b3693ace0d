#include "exchange/ghost_sender.hpp"

#include <algorithm>

#include "exchange/delta.hpp"
#include "exchange/frame.hpp"

namespace halo {
namespace {

/// The parts of `block` within a radius of `other` or of its periodic images, faces included.
std::vector<Box> parts_in_sight(const Domain& domain, const Box& block, const Box& other) {
  const double reach = domain.radius() + domain.slack();
  std::vector<Box> parts{block};
  for (size_t axis = 0; axis < 3; ++axis) {
    std::vector<Box> narrowed;
    for (const int image : {0, -1, 1}) {
      if (image != 0 && !domain.periodic(axis)) break;
      const double shift = image * domain.size()[axis];
      for (Box part : parts) {
        part.low[axis] = std::max(part.low[axis], other.low[axis] + shift - reach);
        part.high[axis] = std::min(part.high[axis], other.high[axis] + shift + reach);
        if (part.low[axis] <= part.high[axis]) narrowed.push_back(part);
      }
    }
    parts = std::move(narrowed);
  }
  return parts;
}

void mark_inside(const AgentColumns agents, const Box box, uint8_t* __restrict marks) {
  for (size_t i = 0; i < agents.count; ++i) {
    marks[i] |= int{agents.x[i] >= box.low.x} & int{agents.x[i] <= box.high.x} &
                int{agents.y[i] >= box.low.y} & int{agents.y[i] <= box.high.y} &
                int{agents.z[i] >= box.low.z} & int{agents.z[i] <= box.high.z};
  }
}

}  // namespace

GhostSender::GhostSender(const Model& model, NodeIndex self, HaloCodec codec, Simd simd,
                         std::function<double()> clock_seconds)
    : model_(model), self_(self), codec_(codec), simd_(simd), clock_seconds_(std::move(clock_seconds)) {}

GhostSender::Links GhostSender::links_of(const Block& block, const Layout& layout) const {
  Links links;
  layout.tree.for_each_near(
      model_.domain, block.box, model_.domain.radius(), [&](const BoxTree::Branch& leaf) {
        if (leaf.value == self_) return;
        for (const Box& part : parts_in_sight(model_.domain, block.box, leaf.box)) {
          Link& link = links.try_emplace(leaf.value, Link{.bounds = part}).first->second;
          link.kinds.resize(block.kinds.size());
          link.in_sight.push_back(part);
          for (size_t axis = 0; axis < 3; ++axis) {
            link.bounds.low[axis] = std::min(link.bounds.low[axis], part.low[axis]);
            link.bounds.high[axis] = std::max(link.bounds.high[axis], part.high[axis]);
          }
        }
      });
  return links;
}

void GhostSender::prepare(const BlockSet& blocks, const Layout& layout) {
  if (std::exchange(blocks_version_, blocks.version()) == blocks.version()) return;
  std::map<uint64_t, Links> old = std::exchange(blocks_, {});
  for (auto& [node, peer] : peers_) peer.links.clear();
  for (const auto& block : blocks.all()) {
    if (!block->border) continue;
    const auto known = old.find(block->serial);
    Links& links = blocks_[block->serial] =
        known != old.end() ? std::move(known->second) : links_of(*block, layout);
    for (auto& [node, link] : links) {
      peers_.try_emplace(node, Peer{CodecChoice(codec_)}).first->second.links.push_back(&link);
    }
  }
}

void GhostSender::update_rows(const AgentTable& agents, const Link& link, Table& table, Bytes& rows) const {
  thread_local Array<uint8_t> scratch_marks;
  thread_local Array<uint32_t> holes;
  const AgentColumns columns = agents.columns(0, agents.size());
  scratch_marks.assign(columns.count + 1, 0);
  uint8_t* const marks = scratch_marks.data();
  for (const Box& box : link.in_sight) detail::with_simd(simd_, [&] { mark_inside(columns, box, marks); });

  const RowFormat format = agents.format;
  Array<uint32_t>& owners = table.agents;
  holes.clear();
  for (uint32_t row = 0; row < owners.size(); ++row) {
    const uint32_t agent = owners[row];
    if (agent < columns.count && marks[agent] != 0 &&
        columns.ids[agent] == load<Id>(table.rows.data() + row * format.ghost_bytes)) {
      marks[agent] = 0;
    } else {
      holes.push_back(row);
    }
  }

  // Newcomers fill the holes, and the last rows fill those that are left.
  size_t filled = 0;
  for (uint8_t* mark = marks;
       (mark = static_cast<uint8_t*>(std::memchr(mark, 1, marks + columns.count - mark))) != nullptr;
       ++mark) {
    (filled < holes.size() ? owners[holes[filled++]] : *owners.extend(1)) =
        static_cast<uint32_t>(mark - marks);
  }
  for (size_t hole = holes.size(); hole > filled; --hole) {
    owners[holes[hole - 1]] = owners.back();
    owners.resize(owners.size() - 1);
  }

  rows.resize(owners.size() * format.ghost_bytes);
  std::byte* row = rows.data();
  const std::byte* const visible = agents.visible.data();
  for (const uint32_t agent : owners) {
    format.write_ghost(row, columns.ids[agent], columns.position(agent),
                       visible + agent * format.visible_bytes);
    row += format.ghost_bytes;
  }
}

void GhostSender::encode(const Block& block) {
  thread_local Bytes rows;
  const auto key = static_cast<uint32_t>(block.serial);
  for (auto& [node, link] : blocks_.at(block.serial)) {
    for (uint32_t kind = 0; kind < link.kinds.size(); ++kind) {
      const AgentTable& agents = block.kinds[kind].agents;
      Table& table = link.kinds[kind];
      update_rows(agents, link, table, rows);
      Bytes& out = table.section;
      out.clear();
      if (!rows.empty()) {
        const size_t begin = begin_section(out);
        bool delta = !table.rows.empty() && peers_.at(node).choice.use_delta();
        if (delta) {
          const double began = clock_seconds_();
          encode_delta(agents.format.ghost_bytes, table.rows, rows, out);
          link.trial += {rows.size(), out.size() - begin, clock_seconds_() - began};
          delta = out.size() - begin < sizeof(Box) + rows.size();
        }
        if (!delta) {
          out.resize(begin);
          put(out, link.bounds);
          out.append(rows);
        }
        end_section(out, begin, delta ? SectionType::delta_ghosts : SectionType::raw_ghosts, kind, key);
      }
      table.rows.clear();
      table.rows.append(rows);
    }
  }
}

uint64_t GhostSender::write_for(NodeIndex node, Bytes& frame) {
  const auto peer = peers_.find(node);
  if (peer == peers_.end()) return 0;
  size_t bytes = frame.size();
  for (const Link* link : peer->second.links) {
    for (const Table& table : link->kinds) bytes += table.section.size();
  }
  frame.reserve(bytes);
  uint64_t ghosts = 0;
  DeltaTrial trial;
  for (Link* link : peer->second.links) {
    trial += std::exchange(link->trial, {});
    for (const Table& table : link->kinds) {
      frame.append(table.section);
      ghosts += table.agents.size();
    }
  }
  peer->second.choice.end_step(trial);
  return ghosts;
}

}  // namespace halo
