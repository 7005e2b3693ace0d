#include "space/layout.hpp"

#include <algorithm>

namespace halo {

std::vector<Box> Layout::region(NodeIndex node) const {
  std::vector<Box> boxes;
  for (const BoxTree::Branch& branch : tree.branches()) {
    if (branch.leaf() && branch.value == node) boxes.push_back(branch.box);
  }
  return boxes;
}

std::vector<NodeIndex> Layout::owners_near(const Domain& domain, const std::vector<Box>& boxes,
                                           double reach) const {
  std::vector<NodeIndex> owners;
  for (const Box& box : boxes) {
    tree.for_each_near(domain, box, reach,
                       [&](const BoxTree::Branch& leaf) { owners.push_back(leaf.value); });
  }
  std::ranges::sort(owners);
  owners.erase(std::unique(owners.begin(), owners.end()), owners.end());
  return owners;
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
