// Times a region's step with no cluster round it, in CPU time, so that two builds can share one core.
//   step_timer MODEL.so STEPS [KEY=VALUE...]
// B sets the agents in a block, and S the instructions (0 scalar, 1 AVX2, 2 AVX-512). OUT names a file for
// the last state, and IN one to start from. Link with libhalo_{step,model,balance,grid,agents,space,base}.a.
#include <cstdio>
#include <ctime>
#include <fstream>

#include "agents/digest.hpp"
#include "balance/first_layout.hpp"
#include "base/allocator.hpp"
#include "model/load.hpp"
#include "step/region.hpp"

using namespace halo;

double cpu_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }
size_t setting(const char* name, size_t usual) { return getenv(name) ? std::stoul(getenv(name)) : usual; }

void fill(Region& region) {
  uint64_t state = 0;
  if (getenv("IN")) {
    std::ifstream in(getenv("IN"));
    in >> state;
    for (size_t size = 0; in >> size && in.get() == ' ';) {
      Bytes parcel(size);
      in.read(reinterpret_cast<char*>(parcel.data()), size);
      region.load(unpack(region.model().world, parcel));
    }
  } else {
    region.grids().generate();
    region.populate();
  }
  region.begin_at(state);
  region.settle({});
}

int main(int count, char** arguments) {
  Settings settings;
  for (const std::string pair : std::span(arguments + 3, count - 3)) {
    settings[pair.substr(0, pair.find('='))] = pair.substr(pair.find('=') + 1);
  }
  map_large_arrays();
  const ModelPtr model = load_model(std::filesystem::path(arguments[1]), settings);
  Workers workers(1);
  Region region(model, std::make_shared<Layout>(equal_boxes(model->domain, 1)), workers,
                {1, 0, setting("B", 0), static_cast<Simd>(setting("S", 2)), [] { return 0.0; }});
  fill(region);

  const double began = cpu_seconds();
  double updates = 0;
  for (int left = std::stoi(arguments[2]); left > 0; --left) {
    updates += region.blocks().agents();
    region.step_border([](const Block&) {});
    region.step_interior();
    region.settle({});
  }
  const double seconds = cpu_seconds() - began;

  Digest digest;
  std::ofstream out(getenv("OUT") ? getenv("OUT") : "/dev/null");
  out << region.state();
  for (const Bytes& parcel : region.capture()) {
    digest += digest_of(model->world, unpack(model->world, parcel));
    out << ' ' << parcel.size() << ' ';
    out.write(reinterpret_cast<const char*>(parcel.data()), parcel.size());
  }
  std::printf("%.1f ns per update, digest %s\n", 1e9 * seconds / updates, digest.hex().c_str());
}
