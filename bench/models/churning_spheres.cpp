// `spheres` in which every visible field is drawn afresh in each step: ghosts that no delta can shrink.
#include "../../models/spheres/sphere_box.hpp"

struct ChurningSphere {
  Words words{};
  HALO_VISIBLE(words)
};

struct ChurningSpheres : SphereBox<ChurningSphere> {
  void step(halo::Self<ChurningSphere> self) const {
    self.move_by(jostle(self));
    self->words = random_words(self);
  }
};

HALO_MODEL(ChurningSpheres, ChurningSphere)
