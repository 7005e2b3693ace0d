// The cluster's metadata, a run's metadata file, and messages on the control lane, which are fed to three
// nodes in mid-run.
#include <spdlog/spdlog.h>

#include "cluster/client/client.hpp"
#include "cluster/metadata_merge.hpp"
#include "cluster/node/node.hpp"
#include "cluster/wire.hpp"
#include "keeper/fixed_keeper.hpp"
#include "model/load.hpp"
#include "platform/sim/sim_world.hpp"

using namespace halo;
using namespace std::chrono_literals;

namespace {

void read_as_metadata(ByteView input) {
  try {
    Metadata metadata;
    if (!metadata.ParseFromArray(input.data(), static_cast<int>(input.size())))
      metadata = decode_metadata(string_of(input));
    for (const RunMetadata& run : metadata.runs()) {
      status_of(run);
      RunFiles::of(run);
    }
  } catch (const Corrupt&) {
  }
}

void read_as_metadata_file(ByteView input) {
  try {
    MetadataFile metadata_file;
    if (!metadata_file.ParseFromArray(input.data(), static_cast<int>(input.size())))
      metadata_file = decode_metadata_file(input);
    Metadata metadata;
    std::mt19937_64 random(input.size());
    merge_metadata_files(
        metadata, {&metadata_file, 1},
        [](const SaveId&) {
          return StateOnNodes{true, ""};
        },
        random);
  } catch (const Corrupt&) {
  }
}

bool is_message(ByteView input) {
  try {
    return wire::open(input).what_case() != wire::Envelope::WHAT_NOT_SET;
  } catch (const Corrupt&) {
    return false;
  }
}

ModelPtr load_gossips(ByteView, const Settings&) {
  static const ModelPtr model =
      load_model(std::filesystem::path(HALO_BUILD_DIR "/lib/halo/test_models/gossips.so"),
                 {{"side", "6"}, {"agents", "6"}, {"scent", "0"}});
  return model;
}

void send_to_cluster(ByteView input) {
  const std::vector<Address> nodes = {"a:1", "b:1", "c:1"};
  sim::SimWorld world(1);
  for (const Address& address : nodes) {
    sim::Process& process = world.add_machine(address).process();
    process.emplace<Node>(process.loop(), process.network(), process.disk(),
                          process.emplace<FixedKeeper>(process.loop(), process.store()),
                          NodeOptions{.expected_nodes = 3, .load_model = load_gossips});
  }
  sim::Process& user = world.add_client("user").process();
  Submission submission{.plugin = bytes_of("gossips")};
  submission.definition.set_steps(12);
  user.emplace<Client>(user.loop(), user.network(), ClientOptions{nodes}).submit(submission, [](const auto&) {
  });
  world.run_for(120ms);
  Network& intruder = world.add_client("intruder").process().network();
  for (const Address& address : nodes) intruder.send(address, Lane::control, Bytes(input));
  world.run_for(300ms);
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  spdlog::set_level(spdlog::level::off);
  google::protobuf::SetLogHandler(nullptr);
  const ByteView input = std::as_bytes(std::span(data, size));
  read_as_metadata(input);
  read_as_metadata_file(input);
  if (is_message(input)) send_to_cluster(input);
  return 0;
}
