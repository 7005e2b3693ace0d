#include "exchange/frame.hpp"

#include <fmt/format.h>

#include "base/checksum.hpp"

namespace halo {
namespace {

uint64_t checksum_of(ByteView frame) { return checksum(frame.subspan(sizeof(FrameHeader::checksum))); }

struct SectionHeader {
  SectionType type;
  uint16_t kind;
  uint32_t key;
  uint64_t bytes;
};

}  // namespace

FrameHeader peek_frame(ByteView frame) {
  const auto header = Reader(frame).get<FrameHeader>();
  if (header.version != FrameHeader::current_version) {
    throw Corrupt(
        fmt::format("a frame is of version {}, not {}", header.version, FrameHeader::current_version));
  }
  if (header.round > Round::account) throw Corrupt("a frame is of no known round");
  return header;
}

void seal_frame(FrameHeader header, Bytes& frame) {
  store(frame.data(), header);
  store(frame.data(), checksum_of(frame));
}

ByteView frame_body(ByteView frame) {
  if (peek_frame(frame).checksum != checksum_of(frame)) throw Corrupt("a frame's checksum is wrong");
  return frame.subspan(sizeof(FrameHeader));
}

size_t begin_section(Bytes& out) {
  out.extend(sizeof(SectionHeader));
  return out.size();
}

void end_section(Bytes& out, size_t begin, SectionType type, uint32_t kind, uint32_t key) {
  store(out.data() + begin - sizeof(SectionHeader),
        SectionHeader{type, static_cast<uint16_t>(kind), key, out.size() - begin});
  pad_to_word(out);
}

void add_section(Bytes& out, SectionType type, uint32_t kind, ByteView bytes, uint32_t key) {
  const size_t begin = begin_section(out);
  out.append(bytes);
  end_section(out, begin, type, kind, key);
}

std::vector<Section> sections_of(ByteView frame, size_t kinds) {
  std::vector<Section> sections;
  Reader in(frame);
  in.take(sizeof(FrameHeader));
  while (in.left() != 0) {
    const auto header = in.get<SectionHeader>();
    if (header.type > SectionType::witness || header.kind >= kinds)
      throw Corrupt("a frame has an unknown section");
    sections.push_back({header.type, header.kind, header.key, in.take(header.bytes)});
    in.skip_padding();
  }
  return sections;
}

}  // namespace halo
