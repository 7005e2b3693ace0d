#include "pretended_nodes.hpp"

#include "balance/first_layout.hpp"
#include "checkpoint/shard_format.hpp"
#include "checkpoint/wire.hpp"

namespace halo::bench {
namespace {

constexpr uint64_t shard_bytes = 300'000'000, bytes_of_an_agent = 300;
constexpr Duration step_time = 30ms;

std::string name_of(uint32_t node) { return fmt::format("{:05}.ib.cluster.example.org:7400", node); }
uint32_t number_of(const std::string& name) { return static_cast<uint32_t>(std::stoul(name)); }

}  // namespace

PretendedNodes::PretendedNodes(Loop& loop, ModelPtr model, uint32_t count)
    : loop_(loop), model_(std::move(model)), nodes_(count) {
  for (uint32_t node = 0; node < count; ++node) {
    nodes_[node].metadata_files.set_version(1);
    loop_.after(heartbeat_interval(count) * node / count, [this, node] { keep_beating(node); });
  }
}

void PretendedNodes::follow(CoordinatorHost& host, const wire::Term& term) {
  host_ = &host;
  term_ = term;
  for (Node& node : nodes_) node.heard.Clear();
}

void PretendedNodes::to_coordinator(const Address& from, const Bytes& message) {
  host_->with_coordinator([from, opened = wire::open(message)](Coordinator& coordinator) mutable {
    coordinator.receive(from, std::move(opened));
  });
}

void PretendedNodes::keep_beating(uint32_t node) {
  beat(node);
  loop_.after(heartbeat_interval(nodes_.size()), [this, node] { keep_beating(node); });
}

void PretendedNodes::beat(uint32_t node) {
  const Node& own = nodes_[node];
  if (own.is_dead || host_ == nullptr) return;
  wire::Heartbeat heartbeat;
  *heartbeat.mutable_term() = term_;
  heartbeat.set_roll_call(own.heard.roll_call());
  heartbeat.set_housekeeping(own.housekeeping);
  heartbeat.set_padding(own.heard.padding());
  heartbeat.set_folder_id(new_folder_id(node));
  heartbeat.set_loaded_run(begin_.run());
  heartbeat.set_epoch(begin_.epoch());
  heartbeat.set_busy(true);
  NodeStatus& status = *heartbeat.mutable_status();
  status.set_name(name_of(node));
  status.set_address(name_of(node));
  status.set_machine(name_of(node));
  status.set_threads(16);
  status.set_memory_limit_bytes(uint64_t{64} << 30);
  status.set_free_disk_bytes(uint64_t{1} << 43);
  if (own.heard.metadata_files() != own.metadata_files.version())
    *heartbeat.mutable_metadata_files() = own.metadata_files;
  if (own.heard.inventory() != own.files.size() + 1) {
    wire::Heartbeat::Inventory& inventory = *heartbeat.mutable_inventory();
    inventory.set_version(own.files.size() + 1);
    inventory.set_since(own.heard.inventory());
    for (const uint32_t file : std::span(own.files).subspan(std::max<uint64_t>(inventory.since(), 1) - 1)) {
      wire::Heartbeat::Copy& copy = *inventory.add_copies();
      copy.set_name(files_[file].name);
      copy.set_bytes(files_[file].bytes);
      copy.set_index_checksum(files_[file].index_checksum);
    }
  }
  to_coordinator(name_of(node), wire::seal(std::move(heartbeat)));
}

void PretendedNodes::hold(const Shard& file, const std::vector<uint32_t>& nodes) {
  for (const uint32_t node : nodes) nodes_[node].files.push_back(static_cast<uint32_t>(files_.size()));
  files_.push_back({file.name, file.bytes, file.index_checksum});
}

Shard PretendedNodes::store_blob(const std::string& name, const Bytes& content) {
  Shard blob{name, content.size(), 1, everywhere};
  blobs_[name] = content;
  hold(blob, {0, 1, 2});
  return blob;
}

std::pair<Manifest, Shard> PretendedNodes::store_import(uint64_t run) {
  const auto count = static_cast<uint32_t>(nodes_.size());
  const std::vector<Box> boxes = equal_boxes(model_->domain, count).regions();
  Manifest import{{run}, uint64_t{count} * most_shards_of_part * agents_of_a_shard};
  for (uint32_t part = 0; part < count * most_shards_of_part; ++part) {
    import.shards.push_back({shard_name(import.id, part, 0), shard_bytes + random_() % shard_bytes / 10,
                             static_cast<uint32_t>(random_()), boxes[part / most_shards_of_part]});
    hold(import.shards.back(), {part % count, (part + 1) % count, (part + 2) % count});
  }
  const Bytes content = manifest_blob(import);
  return {import, store_blob(manifest_name(import.id, content), content)};
}

void PretendedNodes::send(const Address& to, Lane lane, Bytes message) {
  loop_.after(100us, [this, to, lane, message = std::move(message)] {
    if (to == "client") return answered(wire::open(message).response());
    if (nodes_[number_of(to)].is_dead) return;
    lane == Lane::bulk ? receive_bulk(to, message) : receive(number_of(to), wire::open(message));
  });
}

void PretendedNodes::receive(uint32_t node, const wire::Envelope& message) {
  if (message.has_heartbeat_reply()) {
    nodes_[node].heard = message.heartbeat_reply();
    if (nodes_[node].heard.has_housekeeping())
      nodes_[node].housekeeping = nodes_[node].heard.housekeeping().version();
    if (nodes_[node].heard.answer_now()) beat(node);
  } else if (message.has_store_metadata_file()) {
    const MetadataFileHead& head = message.store_metadata_file().metadata_file().head();
    std::vector<uint32_t> nodes{node};
    for (const Address& other : message.store_metadata_file().forward_to()) nodes.push_back(number_of(other));
    for (const uint32_t one : nodes) {
      wire::MetadataFileList& list = nodes_[one].metadata_files;
      list.set_version(list.version() + 1);
      wire::MetadataFileList::Item& item = list.items().empty() ? *list.add_items() : *list.mutable_items(0);
      *item.mutable_head() = head;
      item.set_synced(true);
      item.set_synced_progress(head.progress());
      beat(one);
    }
  } else if (message.has_fetch_manifest()) {
    wire::FetchManifest answer = message.fetch_manifest();
    answer.set_content(string_of(blobs_.at(parse_shard(view_of(answer.blob())).name)));
    to_coordinator(name_of(node), wire::seal(std::move(answer)));
  } else if (message.has_begin() && message.begin().epoch() != begin_.epoch()) {
    begin_ = message.begin();
    regions_ = Layout::parse(view_of(begin_.layout())).regions();
    next_step_ = begin_.step();
    snapshots_.clear();
    load_reports_.clear();
    follow(begin_.plan());
  } else if (message.has_plan() && message.plan().serial() == next_plan_) {
    follow(message.plan());
  }
}

void PretendedNodes::receive_bulk(const Address& node, Bytes bytes) {
  const checkpoint_wire::Message message = checkpoint_wire::decode(std::move(bytes));
  const checkpoint_wire::Request& request = message.envelope.request();
  if (request.has_copy())
    hold({request.shard(), request.copy().bytes(), request.copy().index_checksum()}, {number_of(node)});
  if (request.write().last()) {
    const ShardIndex index = ShardIndex::parse(message.payload);
    blobs_[request.shard()] = to_plain(std::move(arriving_.extract({node, request.shard()}).mapped()),
                                       index.entries.at(0).plain_bytes);
    hold({request.shard(), index.file_bytes(), index.index_checksum()}, {number_of(node)});
  } else if (request.has_write()) {
    arriving_[{node, request.shard()}].append(message.payload);
  }
  checkpoint_wire::Envelope reply;
  reply.mutable_reply()->set_request(message.checksum);
  reply.mutable_reply()->set_status(checkpoint_wire::Reply::DONE);
  bulk_listener_.received(node, checkpoint_wire::encode(reply, {}));
}

/// Each child of the coordinator reports for an equal share of the nodes.
void PretendedNodes::follow(const wire::Plan& plan) {
  next_plan_ = plan.serial() + 1;
  snapshots_.insert(plan.snapshots().begin(), plan.snapshots().end());
  load_reports_.insert(plan.load_reports().begin(), plan.load_reports().end());
  if (!plan.layouts().empty()) regions_ = Layout::parse(view_of(plan.layouts().rbegin()->layout())).regions();
  const uint64_t agents = nodes_.size() * most_shards_of_part * agents_of_a_shard / fan_out;
  Bytes observations;
  Observations(model_->world).write(observations);
  for (; next_step_ <= plan.through_step(); ++next_step_) {
    for (uint32_t child = 0; child < fan_out; ++child) {
      wire::Report report;
      report.set_epoch(begin_.epoch());
      report.set_sender(child);
      wire::StepSum& sum = *report.add_steps();
      sum.set_step(next_step_);
      sum.set_agents(agents);
      sum.set_memory_bytes(agents * bytes_of_an_agent);
      sum.mutable_seconds()->set_total(seconds_of(step_time) * static_cast<double>(regions_.size()) /
                                       fan_out);
      sum.mutable_seconds()->set_compute(0.9 * sum.seconds().total());
      sum.set_observations(string_of(observations));
      for (uint32_t place = child; place < regions_.size(); place += fan_out) {
        if (snapshots_.contains(next_step_)) add_part(report, place, next_step_);
        if (load_reports_.contains(next_step_)) add_load(report, place, next_step_);
      }
      loop_.after(step_time, [this, sealed = wire::seal(std::move(report))] { to_coordinator("", sealed); });
    }
  }
}

void PretendedNodes::add_part(wire::Report& report, uint32_t place, uint64_t step) {
  const auto count = static_cast<uint32_t>(regions_.size());
  Manifest part{{begin_.run(), step, begin_.epoch()},
                place == 0 ? nodes_.size() * most_shards_of_part * agents_of_a_shard : 0,
                {random_(), random_()}};
  const auto parity = static_cast<uint32_t>(step / begin_.definition().keep_every() % 2);
  for (uint32_t index = 0; index < most_shards_of(begin_.definition(), step, count); ++index) {
    const uint32_t partner = (place + 1 + index + parity * most_shards_of_part) % count;
    const std::vector replicas{begin_.replicas(static_cast<int>(place)).name(),
                               begin_.replicas(static_cast<int>(partner)).name()};
    part.shards.push_back({shard_name(part.id, place, index), shard_bytes + random_() % shard_bytes / 10,
                           static_cast<uint32_t>(random_()), regions_[place], replicas});
    hold(part.shards.back(), {number_of(replicas[0]), number_of(replicas[1])});
  }
  wire::Report::SavePart& added = *report.add_parts();
  added.set_node(place);
  added.set_manifest(string_of(part.serialise()));
  added.set_memory_bytes(most_shards_of_part * agents_of_a_shard * bytes_of_an_agent);
}

/// A region has eight blocks, whose work differs by up to a fifth.
void PretendedNodes::add_load(wire::Report& report, uint32_t place, uint64_t step) {
  const Box region = intersection(regions_[place], model_->domain.box());
  std::vector<BlockLoad> blocks(8);
  for (size_t octant = 0; BlockLoad & block : blocks) {
    block.box = region;
    for (size_t axis = 0; axis < 3; ++axis) {
      ((octant >> axis) % 2 == 0 ? block.box.high : block.box.low)[axis] =
          (region.low[axis] + region.high[axis]) / 2;
      block.spread[axis].fill(1.0F / BlockLoad::slices);
    }
    block.agents = most_shards_of_part * agents_of_a_shard / blocks.size();
    block.bytes = block.agents * bytes_of_an_agent;
    block.seconds = 2 * seconds_of(step_time) * std::uniform_real_distribution(0.8, 1.0)(random_);
    ++octant;
  }
  wire::Report::LoadReport& added = *report.add_load_reports();
  added.set_node(place);
  added.set_step(step);
  added.set_summary(string_of(summarise(blocks, regions_.size()).serialise()));
}

}  // namespace halo::bench
