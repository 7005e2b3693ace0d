#include "cluster/node/node.hpp"
#include "model/load.hpp"

namespace halo {

NodeOptions with_defaults(NodeOptions options, Loop& loop, const Network& network) {
  if (options.name.empty()) options.name = network.address();
  if (options.machine.empty()) options.machine = options.name;
  if (!options.load_model) {
    options.load_model = [](ByteView plugin, const Settings& settings) {
      return load_model(plugin, settings);
    };
  }
  if (!options.run_load) {
    options.run_load = [&loop](Loop::Task work, Loop::Task done) {
      loop.post(std::move(work));
      loop.post(std::move(done));
    };
  }
  if (!options.make_coordinator_loop)
    options.make_coordinator_loop = [&loop] { return std::make_unique<ModelledSideLoop>(loop); };
  options.checkpoint_store.name = options.name;
  return options;
}

}  // namespace halo
