#include "exchange/ghost_sender.hpp"

#include <algorithm>

#include "exchange/delta.hpp"
#include "exchange/frame.hpp"

namespace halo {
namespace {

constexpr size_t rows_read_ahead = 16;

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

/// Marks the agents of a block that lie in `part` of its `box`. Most parts are cut on one axis only.
void mark_inside(const AgentColumns agents, const Box& box, const Box part, uint8_t* __restrict marks) {
  const auto is_cut = [&](size_t axis) {
    return part.low[axis] > box.low[axis] || part.high[axis] < box.high[axis];
  };
  if (int{is_cut(0)} + int{is_cut(1)} + int{is_cut(2)} == 1) {
    const size_t axis = is_cut(0) ? 0 : is_cut(1) ? 1 : 2;
    const double* const at = std::array{agents.x, agents.y, agents.z}[axis];
    const double low = part.low[axis], high = part.high[axis];
    for (size_t i = 0; i < agents.count; ++i) marks[i] |= int{at[i] >= low} & int{at[i] <= high};
    return;
  }
  for (size_t i = 0; i < agents.count; ++i) {
    marks[i] |= int{agents.x[i] >= part.low.x} & int{agents.x[i] <= part.high.x} &
                int{agents.y[i] >= part.low.y} & int{agents.y[i] <= part.high.y} &
                int{agents.z[i] >= part.low.z} & int{agents.z[i] <= part.high.z};
  }
}

}  // namespace

void GhostSender::update_rows(const AgentTable& agents, const Box& box, std::span<const Box> in_sight,
                              Block::SentGhosts& table) {
  thread_local Array<uint8_t> scratch_marks;
  thread_local Array<uint32_t> holes;
  const AgentColumns columns = agents.columns(0, agents.size());
  scratch_marks.assign(columns.count + 1, 0);
  uint8_t* const marks = scratch_marks.data();
  for (const Box& part : in_sight) detail::with_simd(simd_, [&] { mark_inside(columns, box, part, marks); });

  const RowFormat format = agents.format;
  Array<uint32_t>& owners = table.agents;
  holes.clear();
  for (uint32_t row = 0; row < owners.size(); ++row) {
    const uint32_t agent = owners[row];
    detail::prefetch(table.rows.data(), (row + 2 * rows_read_ahead) * format.ghost_bytes, 128);
    detail::prefetch(columns.ids, owners[std::min(row + rows_read_ahead, owners.size() - 1)] * sizeof(Id));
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

  rows_.resize(owners.size() * format.ghost_bytes);
  std::byte* row = rows_.data();
  visible_.resize(format.visible_bytes);
  format.with_ghost_writer([&](auto write) {
    for (size_t done = 0; done < owners.size(); ++done, row += format.ghost_bytes) {
      agents.prefetch_ghost(owners[std::min(done + rows_read_ahead, owners.size() - 1)]);
      write(row, columns, agents.visible(owners[done], 1, visible_.data()), owners[done]);
    }
  });
}

uint64_t GhostSender::encode(Block& block, const Transition::Peer& peer, uint64_t state, DeltaTrial* trial,
                             Bytes& out) {
  if (peer.region_after.empty() || !domain_.near(block.box, peer.region_after, domain_.radius())) return 0;
  const std::vector<Box> in_sight = parts_in_sight(domain_, block.box, peer.region_after);
  uint64_t ghosts = 0;
  for (uint32_t kind = 0; kind < block.kinds.size(); ++kind) {
    const AgentTable& agents = block.kinds[kind].agents;
    if (agents.size() == 0 || !agents.format.has_ghosts) continue;
    Block::SentGhosts& table = block.kinds[kind].sent[peer.node];
    if (table.state + 1 != state) table = {};
    update_rows(agents, block.box, in_sight, table);
    if (!rows_.empty()) {
      const size_t begin = begin_section(out);
      bool delta = !table.rows.empty() && trial != nullptr;
      if (delta) {
        const ColumnSet columns = table.choice.update(agents.format.ghost_bytes, table.rows, rows_);
        table.forecast.extrapolate(agents.format.ghost_bytes, columns, table.rows);
        put(out, columns);
        encode_delta(agents.format.ghost_bytes, table.rows, rows_, out);
        *trial += {rows_.size(), out.size() - begin};
        delta = out.size() - begin < sizeof(Box) + rows_.size();
      }
      if (!delta) {
        table.forecast = {};
        table.choice = {};
        out.resize(begin);
        put(out, block.box);
        out.append(rows_);
      }
      end_section(out, begin, delta ? SectionType::delta_ghosts : SectionType::raw_ghosts, kind,
                  block.serial);
    }
    table.state = state;
    table.rows.clear();
    table.rows.append(rows_);
    ghosts += table.agents.size();
  }
  return ghosts;
}

void GhostSender::forget_others(Block& block, uint64_t state) {
  for (Block::Kind& kind : block.kinds)
    std::erase_if(kind.sent, [&](const auto& entry) { return entry.second.state != state; });
}

}  // namespace halo
