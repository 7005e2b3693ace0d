"""A rule initialises a static landscape from `self.seed()`, and some class of the model has an accessor
`seed()`; the run fails, and says that the static uses its caller's object.

Class: broken promise
Promise: docs/repeatable.md: "A `static` may still be initialised when it is first reached ... from constants,
  the model's members and the seed"
Cause: has_own_seed_ in src/model/initialisation.cpp ends the exemption of `self.seed()` for the whole model.
"""

from _lib import CONTROL, colony, must_run

must_run(
    colony(
        "static const Noise noise{self.seed()}; self->value = noise.at(self.position().x);",
        before="""class Noise {
 public:
  explicit Noise(uint64_t from) : seed_(from) {}
  uint64_t %s() const { return seed_; }
  double at(double x) const { return halo::sin(x + double(seed_)); }

 private:
  uint64_t seed_;
};"""
        % ("get_seed" if CONTROL else "seed"),
    ),
    2,
)
