#include "step/page_writer.hpp"

#include <hwy/cache_control.h>

namespace halo {

PageWriter::PageWriter(const SlotColumns& columns, WriteBehind::Kernel stream, Array<Line>& buffers)
    : columns_(columns), stream_(stream) {
  if (stream == nullptr) return;
  const size_t lines = page_slots * (columns.visible_bytes + columns.position_bytes) / sizeof(Line);
  buffers.resize(2 * lines + detail::column_overrun / sizeof(Line));
  buffer_ = buffers[0].data();
  other_buffer_ = buffers[lines].data();
}

PageWriter::~PageWriter() {
  if (stream_ == nullptr) return;
  end_page();
  WriteBehind::of_this_thread().finish();
  hwy::FlushStream();
}

void PageWriter::end_page() {
  WriteBehind::of_this_thread().begin(stream_, page_, page_slots / detail::group_slots);
}

SlotColumns PageWriter::begin_page(Slot first, size_t count) {
  if (stream_ == nullptr) return columns_;
  end_page();
  std::swap(buffer_, other_buffer_);
  const auto redirect = [&](std::byte*& column, size_t row_bytes, std::byte* rows) {
    const WriteBehind::Copy copy{column + first * row_bytes, rows,
                                 round_up(count * row_bytes, sizeof(Line)) / sizeof(Line)};
    // NOLINTNEXTLINE(performance-no-int-to-ptr): slot 0 would lie before the buffer
    column = reinterpret_cast<std::byte*>(reinterpret_cast<uintptr_t>(rows) - first * row_bytes);
    return copy;
  };
  SlotColumns buffered = columns_;
  page_ = {
      redirect(buffered.visible, buffered.visible_bytes, buffer_),
      redirect(buffered.positions, buffered.position_bytes, buffer_ + page_slots * buffered.visible_bytes)};
  return buffered;
}

}  // namespace halo
