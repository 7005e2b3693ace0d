#include "web/cloud_view.hpp"

#include <nlohmann/json.hpp>
#include <unordered_map>

namespace halo::web {
namespace {

/// Writes floats with no more digits than they have.
using Json = nlohmann::basic_json<std::map, std::vector, std::string, bool, int64_t, uint64_t, float>;

/// The page has a colour for each of these.
constexpr uint64_t neuron_colours = 64;

/// One point of a cloud, with all that is known of it.
struct Agent {
  const PointCloud::Point* point = nullptr;
  const float* values = nullptr;
  uint32_t kind = 0;

  Vec3 position() const { return {values[0], values[1], values[2]}; }
};

struct HashOfId {
  size_t operator()(Id id) const { return rank_of(id); }
};

bool has_trees(const PointCloud& cloud) {
  return std::ranges::any_of(cloud.kinds, &PointCloud::Kind::has_roots);
}

void add_agents(const PointCloud& cloud, const PointCloud::Section& section, uint32_t kind,
                std::vector<Agent>& agents) {
  const PointCloud::Sample& sample = section.kinds[kind];
  for (size_t index = 0; index < sample.points.size(); ++index)
    agents.push_back({&sample.points[index], &sample.values[index * cloud.kinds[kind].columns.size()], kind});
}

struct Shown {
  std::vector<Agent> agents;  ///< by rank
  uint64_t last_rank = UINT64_MAX;
};

Shown choose(const PointCloud& cloud, const PointCloud::Section& section, const CloudView& view) {
  Shown shown;
  for (uint32_t kind = 0; kind < cloud.kinds.size(); ++kind) {
    if (view.hidden_kinds.contains(cloud.kinds[kind].name)) continue;
    add_agents(cloud, section, kind, shown.agents);
    shown.last_rank = std::min(shown.last_rank, section.kinds[kind].last_rank);
  }
  const auto rank = [](const Agent& agent) { return agent.point->rank; };
  std::ranges::sort(shown.agents, {},
                    [](const Agent& agent) { return std::pair(agent.point->rank, agent.point->id); });
  if (shown.agents.size() > cloud.most_points) {
    shown.agents.resize(cloud.most_points);
    shown.last_rank = rank(shown.agents.back());
  }
  if (shown.last_rank == UINT64_MAX || !has_trees(cloud)) return shown;
  // The last tree has gaps. It is left out unless it is most of the picture.
  const auto last_tree = std::ranges::lower_bound(shown.agents, shown.last_rank & ~rank_in_tree, {}, rank);
  if (last_tree - shown.agents.begin() > shown.agents.end() - last_tree)
    shown.agents.erase(last_tree, shown.agents.end());
  return shown;
}

/// A link that passes through a periodic wall is left out, as is one too long to be between neighbours.
std::vector<int64_t> parents_of(const std::vector<Agent>& agents, const World& world) {
  std::vector<int64_t> parents(agents.size(), -1);
  if (std::ranges::none_of(agents, [](const Agent& agent) { return !!agent.point->parent; })) return parents;
  std::unordered_map<Id, int64_t, HashOfId> indices(agents.size());
  for (const Agent& agent : agents) indices.emplace(agent.point->id, &agent - agents.data());
  for (size_t index = 0; index < agents.size(); ++index) {
    const auto parent = indices.find(agents[index].point->parent);
    if (parent == indices.end()) continue;
    const Vec3 link = agents[parent->second].position() - agents[index].position();
    if (length(link) <= 2 * world.radius) parents[index] = parent->second;
  }
  return parents;
}

std::vector<std::string> colours_of(const PointCloud& cloud) {
  std::vector<std::string> names{"kind"};
  if (has_trees(cloud)) names.insert(names.begin(), "neuron");
  if (cloud.layout) names.emplace_back("owner");
  std::set<std::string> columns;
  for (const PointCloud::Kind& kind : cloud.kinds) columns.insert(kind.columns.begin(), kind.columns.end());
  for (const std::string& name : names) columns.erase(name);
  names.insert(names.end(), columns.begin(), columns.end());
  return names;
}

std::vector<float> column_of(const PointCloud& cloud, const PointCloud::Section& section,
                             const std::vector<Agent>& agents, const std::string& name) {
  std::vector<std::optional<size_t>> column_in_kind;
  for (const PointCloud::Kind& kind : cloud.kinds) {
    const auto found = std::ranges::find(kind.columns, name);
    column_in_kind.emplace_back();
    if (found != kind.columns.end()) column_in_kind.back() = found - kind.columns.begin();
  }
  // A root may be hidden, or lie outside the section.
  std::vector<Agent> roots;
  for (uint32_t kind = 0; kind < cloud.kinds.size(); ++kind) {
    if (!column_in_kind[kind] || cloud.kinds[kind].has_roots) continue;
    for (const PointCloud::Section* part : {&cloud.sections.front(), &section})
      add_agents(cloud, *part, kind, roots);
  }
  std::unordered_map<Id, float, HashOfId> of_root;
  if (has_trees(cloud)) {
    for (const Agent& root : roots) of_root[root.point->id] = root.values[*column_in_kind[root.kind]];
  }
  std::vector<float> values;
  for (const Agent& agent : agents) {
    const std::optional<size_t> column = column_in_kind[agent.kind];
    const auto root = column ? of_root.end() : of_root.find(agent.point->root);
    values.push_back(column ? agent.values[*column] : root == of_root.end() ? NAN : root->second);
  }
  return values;
}

Json values_of(const PointCloud& cloud, const PointCloud::Section& section, const std::vector<Agent>& agents,
               const std::string& colour) {
  const bool by_neuron = colour == "neuron" && has_trees(cloud);
  const bool by_owner = colour == "owner" && cloud.layout;
  if (!by_neuron && !by_owner && colour != "kind") return column_of(cloud, section, agents, colour);
  Json values = Json::array();
  for (const Agent& agent : agents) {
    if (by_neuron) {
      const Id root = agent.point->root ? agent.point->root : agent.point->id;
      values.push_back(rank_of(root) / (rank_in_tree + 1) % neuron_colours);
    } else {
      values.push_back(by_owner ? cloud.layout->owner(agent.position()) : agent.kind);
    }
  }
  return values;
}

Json json_of(Vec3 vector) { return {vector.x, vector.y, vector.z}; }

/// Across the cut. With no cut, across a flat world, or else upright.
Json slice_of(const PointCloud& cloud, const PointCloud::Section& section, const std::string& grid) {
  const World& world = cloud.model->world;
  const size_t flat_or_upright = world.size.z == 0 ? 2 : world.size.x == 0 ? 0 : 1;
  const size_t axis = section.cut.empty() ? flat_or_upright : section.cut[0] - 'x';
  for (const PointCloud::Slice& slice : cloud.slices) {
    if (slice.axis == axis && world.grids[slice.voxels.grid].name == grid)
      return {{"grid", grid}, {"axis", axis}, {"counts", slice.counts}, {"values", slice.values}};
  }
  return nullptr;
}

/// What the page offers to choose from.
void add_choices(const PointCloud& cloud, Json& all) {
  for (const char* list : {"kinds", "cuts", "grids"}) all[list] = Json::array();
  for (const PointCloud::Kind& kind : cloud.kinds) all["kinds"].push_back(kind.name);
  for (const PointCloud::Section& section : cloud.sections) all["cuts"].push_back(section.cut);
  for (const GridSettings& grid : cloud.model->world.grids) all["grids"].push_back(grid.name);
  all["columns"] = colours_of(cloud);
}

Json regions_of(const PointCloud& cloud) {
  Json regions = Json::array();
  if (!cloud.layout) return regions;
  for (const BoxTree::Branch& branch : cloud.layout->tree.branches()) {
    if (!branch.leaf()) continue;
    regions.push_back(
        {{"low", json_of(branch.box.low)}, {"high", json_of(branch.box.high)}, {"owner", branch.value}});
  }
  return regions;
}

/// Of the chosen kinds' agents in the section. The last rank tells it only if many ranks are independent, and
/// a tree's are not. Null if it is not known.
Json share_shown(const PointCloud& cloud, const PointCloud::Section& section, const CloudView& view,
                 const Shown& shown) {
  constexpr size_t enough_trees = 100;
  const double by_rank = cloud.recorded_share * static_cast<double>(shown.last_rank) * 0x1p-64;
  if (shown.last_rank == UINT64_MAX || !has_trees(cloud)) return by_rank;
  uint64_t chosen = cloud.agents;
  bool is_counted = section.cut.empty();
  for (uint32_t kind = 0; kind < cloud.kinds.size(); ++kind) {
    if (!view.hidden_kinds.contains(cloud.kinds[kind].name)) continue;
    chosen -= section.kinds[kind].points.size();
    is_counted &= section.kinds[kind].last_rank == UINT64_MAX;
  }
  if (is_counted)
    return cloud.recorded_share * static_cast<double>(shown.agents.size()) / static_cast<double>(chosen);
  std::set<uint64_t> trees;
  for (const Agent& agent : shown.agents) trees.insert(agent.point->rank & ~rank_in_tree);
  return trees.size() >= enough_trees ? Json(by_rank) : Json();
}

}  // namespace

std::string to_json(const PointCloud& cloud, const CloudView& view) {
  const World& world = cloud.model->world;
  const auto cut = std::ranges::find(cloud.sections, view.cut, &PointCloud::Section::cut);
  const PointCloud::Section& section = cut == cloud.sections.end() ? cloud.sections.front() : *cut;
  const Box box = intersection(section.box, cloud.model->domain.box());
  const std::vector<std::string> colours = colours_of(cloud);
  const std::string colour = std::ranges::count(colours, view.colour) != 0 ? view.colour : colours.front();
  const Shown shown = choose(cloud, section, view);
  const std::vector<Agent>& agents = shown.agents;

  Json all = {{"run", cloud.run},        {"step", cloud.step},
              {"agents", cloud.agents},  {"world_size", json_of(world.size)},
              {"cut", section.cut},      {"share", share_shown(cloud, section, view, shown)},
              {"low", json_of(box.low)}, {"high", json_of(box.high)},
              {"owners", cloud.owners},  {"colour", colour}};
  all["film"] = cloud.film;
  add_choices(cloud, all);
  all["regions"] = regions_of(cloud);
  all["slice"] = slice_of(cloud, section, view.grid);
  all["values"] = values_of(cloud, section, agents, colour);
  all["parents"] = parents_of(agents, world);
  for (size_t axis = 0; axis < 3; ++axis) {
    Json& places = all[std::string(1, "xyz"[axis])] = Json::array();
    for (const Agent& agent : agents) places.push_back(agent.values[axis]);
  }
  Json& diameters = all["diameters"] = Json::array();
  for (const Agent& agent : agents) diameters.push_back(agent.point->diameter);
  return all.dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace halo::web
