// `spheres` with all 256 bytes visible: the widest ghosts, of which one word changes in a step.
#include "../../models/spheres/sphere_box.hpp"

struct WideSphere {
  float diameter = 1;
  Words words{};
  HALO_VISIBLE(diameter, words)
};

struct WideSpheres : SphereBox<WideSphere> {
  void step(halo::Self<WideSphere> self) const { self.move_by(jostle(self)); }
};

HALO_MODEL(WideSpheres, WideSphere)
