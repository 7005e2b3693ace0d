// Whatever is done to the messages of a solver's step, it refuses them, fails the model, or ends.
#include "solver/solver.hpp"

namespace {

using namespace halo;

ModelPtr make_model() {
  World world{.size = {12, 2, 0}, .walls = Wall::periodic};
  world.substance({.name = "oxygen",
                   .voxels = {12, 2, 1},
                   .diffusion = 50,
                   .walls = GridWall::periodic,
                   .initial = [](Vec3) { return 1.0; }});
  world.grid({.name = "cue", .voxels = {12, 1, 1}, .sub_steps = 5});
  return std::make_shared<const Model>(Model{.world = world, .domain = Domain(world)});
}

/// The input is a list of patches of five bytes: which message, where in it, and a byte to put there.
void patch(Bytes& message, size_t number, ByteView input) {
  for (Reader in(input); in.left() >= 5;) {
    const auto which = in.get<uint8_t>();
    const auto place = in.get<uint16_t>();
    const auto value = in.get<std::byte>();
    const bool cuts = in.get<uint8_t>() == 0;
    if (which != number) continue;
    if (cuts || place >= message.size()) message.resize(place + 1, value);
    message[place] = value;
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const ModelPtr model = make_model();
  Layout layout{BoxTree(model->domain.box()), 2};
  layout.tree.set(layout.tree.split(BoxTree::root, 0, 5), 1);
  Workers workers(1);
  std::array solvers{Solver(model, layout, 0, {workers, Simd::scalar}),
                     Solver(model, layout, 1, {workers, Simd::scalar})};
  std::array<Solver::Round, 2> rounds;
  std::array<std::vector<Bytes>, 2> inboxes;
  size_t sent = 0;
  const auto run = [&](const auto& begin) {
    const auto post = [&](NodeIndex node, Solver::Round round) {
      for (auto& [to, message] : round.send)
        patch(inboxes[to].emplace_back(std::move(message)), sent++, std::as_bytes(std::span(data, size)));
      rounds[node] = std::move(round);
    };
    for (const NodeIndex node : {0, 1}) post(node, begin(node));
    for (NodeIndex node = 0, idle = 0; idle < 2; node = 1 - node) {
      const bool waits = !rounds[node].await.empty();
      idle = rounds[node].last || (waits && inboxes[node].empty()) ? idle + 1 : 0;
      if (idle != 0) continue;
      std::map<NodeIndex, Bytes> received;
      if (waits) {
        received[1 - node] = std::move(inboxes[node].front());
        inboxes[node].erase(inboxes[node].begin());
      }
      post(node, solvers[node].resume(std::move(received)));
    }
  };
  try {
    for (Solver& solver : solvers) solver.generate();
    run([&](NodeIndex node) { return solvers[node].introduce(0); });
    std::array<StripedDeposits, 2> deposits;
    for (const uint32_t grid : {0, 1})
      solvers[0].values()->note(grid, {4.5, 1, 0}, 0.001, 0.002, deposits[0]);
    run([&](NodeIndex node) { return solvers[node].begin({0}, layout, layout, deposits[node]); });
  } catch (const Corrupt&) {
  } catch (const ModelFailure&) {
  }
  return 0;
}
