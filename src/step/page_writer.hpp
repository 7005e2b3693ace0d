// Where a step writes the next generation of one kind's positions and visible fields, page after page.
//
// A large kind has left the caches before anybody reads it again, and with all cores busy the memory limits
// the step. So each of its pages is made in a buffer, and is *streamed* to the columns during the next page,
// which spares reading the bytes that it replaces (journal/streamed-generations.md).
#pragma once

#include "base/write_behind.hpp"
#include "step/slot_store.hpp"

namespace halo {

/// The columns are complete once it has been destroyed. A thread has one at a time.
class PageWriter {
 public:
  struct alignas(WriteBehind::line_bytes) Line : std::array<std::byte, WriteBehind::line_bytes> {};

  /// If `stream` is null, pages are made in place.
  PageWriter(const SlotColumns& columns, WriteBehind::Kernel stream, Array<Line>& buffers);
  PageWriter(const PageWriter&) = delete;
  ~PageWriter();

  /// Ends the last page. Of the columns that it returns, only the page from `first` may be used, and only its
  /// first `count` slots are sure to be kept. They begin with any bytes.
  SlotColumns begin_page(Slot first, size_t count);
  /// Where the next begin_page(first, ...) will put the visible fields of `first`.
  std::byte* next_visible(Slot first) const {
    return stream_ != nullptr ? other_buffer_ : columns_.visible_at(first);
  }

 private:
  void end_page();

  const SlotColumns columns_;
  const WriteBehind::Kernel stream_;
  /// Each has a page's visible fields, and then its positions.
  std::byte *buffer_ = nullptr, *other_buffer_ = nullptr;
  std::array<WriteBehind::Copy, 2> page_{};
};

}  // namespace halo
