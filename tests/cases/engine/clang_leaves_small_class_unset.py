"""A constructor leaves a flag of a class of a few bytes unset; with clang++, one that is made in a vector
or an optional has the flag of the last one there, and with g++ it has 0, both with exit code 0.

Class: wrong answer
Promise: P179 ("members that a constructor leaves unset are zero")
Cause: LlvmZeroing::zero_this leaves out every class of under 10 bytes whose alignment is 1.
"""

from _lib import CONTROL, bug, model, no_case, ok, run

source = model(
    """
#include <halo/halo.hpp>
struct Person {};
struct Contact {
  explicit Contact(bool close) : is_close(close) {}
  bool is_close;
  %s is_traced;
};
struct Tracing {
  halo::Observable traced;
  void setup(halo::World& world) { world.size = {4, 4, 4}; traced = world.sum("traced"); }
  void populate(halo::Plot& plot) const {
    for (auto n = plot.share(100); n > 0; --n) plot.add(Person{}, plot.random_position());
  }
  void step(halo::Self<Person> self) const {
    std::vector<Contact> contacts;
    std::optional<Contact> latest;
    for (int day = 0; day < 3; ++day) {
      contacts.clear();
      contacts.emplace_back(self.chance(0.5));
      latest.emplace(true);
      self.observe(traced, contacts[0].is_traced + latest->is_traced);
      contacts[0].is_traced = latest->is_traced = true;
    }
  }
};
HALO_MODEL(Tracing, Person)
"""
    % ("int" if CONTROL else "bool")
)
result = run(source, 1, HALO_CXX="clang++")
if result.code != 0:
    no_case(result)
if result.last("traced"):
    bug(f"{result.last('traced'):.0f} of 600 unset members are not zero")
ok("all unset members are zero")
