// Whatever reads as observations can be merged, evaluated and written.
#include "agents/observations.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  halo::World world;
  world.count("count");
  world.sum("sum");
  world.min("min");
  world.histogram("bins", 0, 1, 5);
  try {
    halo::Reader in(std::as_bytes(std::span(data, size)));
    const halo::Observations read = halo::Observations::read(world, in);
    halo::Observations twice = read;
    twice.merge(read);
    HALO_CHECK(twice.values().size() == world.observables.size());
    halo::Bytes out;
    twice.write(out);
  } catch (const halo::Corrupt&) {
  }
  return 0;
}
