#include "space/layout.hpp"

#include <utility>

namespace halo {

std::vector<Box> Layout::regions() const {
  std::vector<Box> boxes(nodes);
  for (const BoxTree::Branch& branch : tree.branches()) {
    if (branch.leaf() && !std::exchange(boxes[branch.value], branch.box).empty())
      throw Corrupt("a layout gives a node two boxes");
  }
  return boxes;
}

Bytes Layout::serialise() const {
  Bytes out;
  put(out, nodes);
  tree.write(out);
  return out;
}

Layout Layout::parse(ByteView bytes) {
  Reader in(bytes);
  const auto nodes = in.get<uint32_t>();
  Layout layout{BoxTree::read(in, nodes), nodes};
  if (in.left() != 0) throw Corrupt("a layout is followed by stray bytes");
  return layout;
}

}  // namespace halo
