#include "agents/recorded/rows.hpp"

#include <algorithm>

namespace halo {
namespace {

/// A node's loop compresses what its threads leave over, so a chunk must take well under a millisecond.
constexpr size_t recorded_chunk_bytes = size_t{192} << 10;

}  // namespace

void RecordedRows::add_event(uint32_t series, uint32_t kind, Id id, Vec3 position, ByteView row) {
  if (plan_ == nullptr) return;
  if (std::exchange(last_emitter_, id) != id) sequence_ = 0;
  std::byte* const record = begin_record(series, kind);
  store(record + RecordPlan::sequence_at, sequence_++);
  std::ranges::copy(row, record + RecordPlan::event_at);
  add(series, kind, id, position, record_);
}

void RecordedRows::add_to_lineage(uint32_t series, uint32_t kind, Id id, Vec3 position, Id parent) {
  if (!plan_->series[series].has_kind[kind]) return;
  std::byte* const record = begin_record(series, kind);
  if (parent) store(record + RecordPlan::parent_at, parent);
  add(series, kind, id, position, record_);
}

void RecordedRows::add_to_frame(uint32_t series, uint32_t kind, Id id, Vec3 position,
                                const std::byte* record) {
  std::byte* const row = begin_record(series, kind);
  for (const RecordPlan::Copy& copy : plan_->series[series].copies[kind])
    std::copy_n(record + copy.from, copy.bytes, row + copy.to);
  add(series, kind, id, position, record_);
}

std::byte* RecordedRows::begin_record(uint32_t series, uint32_t kind) {
  record_.assign(plan_->model->world.kinds[plan_->table_of(series, kind)].bytes, std::byte{});
  store(record_.data(), step_);
  return record_.data();
}

void RecordedRows::add(uint32_t series, uint32_t kind, Id id, Vec3 position, ByteView record) {
  open_.resize(plan_->series.size());
  Open& open = open_[series];
  open.kinds.resize(plan_->kinds);
  open.kinds[kind].add(id, position, record);
  const auto step = load<uint64_t>(record.data());
  open.first_step = std::min(open.first_step, step);
  open.last_step = std::max(open.last_step, step);
  open.bytes += sizeof id + sizeof position + record.size();
  if (open.bytes >= recorded_chunk_bytes) seal(series);
}

void RecordedRows::seal(uint32_t series) {
  const Open open = std::exchange(open_[series], {});
  if (open.bytes == 0) return;
  const Model& model = *plan_->model;
  ChunkView chunk{model.domain.box(), std::vector<AgentColumns>(model.world.kinds.size())};
  for (uint32_t kind = 0; kind < plan_->kinds; ++kind)
    chunk.kinds[plan_->table_of(series, kind)] = open.kinds[kind].columns();
  sealed_.push_back(compress_chunk(model.world, chunk));
  sealed_.back().box = index_box_of(series, open.first_step, open.last_step);
}

void RecordedRows::merge(RecordedRows&& other) {
  if (open_.empty() && sealed_.empty() && !other.open_.empty()) return void(*this = std::move(other));
  std::ranges::move(other.sealed_, std::back_inserter(sealed_));
  if (!other.open_.empty()) plan_ = other.plan_;
  for (uint32_t series = 0; series < other.open_.size(); ++series) {
    for (uint32_t kind = 0; kind < other.open_[series].kinds.size(); ++kind) {
      const AgentColumns rows = other.open_[series].kinds[kind].columns();
      const size_t bytes = plan_->model->world.kinds[plan_->table_of(series, kind)].bytes;
      for (size_t row = 0; row < rows.count; ++row)
        add(series, kind, rows.ids[row], rows.position(row), {rows.records + row * bytes, bytes});
    }
  }
}

std::vector<CompressedChunk> RecordedRows::take_chunks(bool with_rest) {
  for (uint32_t series = 0; with_rest && series < open_.size(); ++series) seal(series);
  return std::exchange(sealed_, {});
}

}  // namespace halo
