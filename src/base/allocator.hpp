// How a node wants its memory handed out.
#pragma once

namespace halo {

/// Gives each large array pages of its own, so that it grows without a copy and leaves no hole when it
/// goes. Without this a node holds a third more than it uses: see journal/data-layout.md.
void map_large_arrays();

}  // namespace halo
