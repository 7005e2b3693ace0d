// Gathers each tree's joints, wherever they lie in a saved step, in a fixed amount of memory.
//
// The joints of one chunk that hang together are a *fragment*, named by its top joint. A join finds the
// fragment of each top's parent. Each fragment then asks the one above it what is above that, which halves
// its distance from the root in each round. Two more joins give every joint its root, and bring each tree
// together. All joins go by temporary files once they are large: about 200 bytes for each agent of the chosen
// kinds.
#pragma once

#include "output/export/skeleton.hpp"

namespace halo {

/// Calls `visit`, on this thread, for each tree whose root is in the order's box, part and sample. A tree has
/// at least two joints, in no set order, and only its root has no parent.
///
/// A joint that never had a parent is a soma. One whose parent has died is a root of its own type; that can
/// be told only if the order leaves no agent out. Rings, and all that hangs on them, are no trees.
void for_each_tree(SavedRun& run, const ExportOrder& order, Workers& workers,
                   const std::function<void(std::vector<Joint>)>& visit,
                   uint64_t join_memory_bytes = uint64_t{128} << 20);

}  // namespace halo
