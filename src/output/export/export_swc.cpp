#include <fmt/format.h>
#include <fmt/ranges.h>

#include <cmath>
#include <map>
#include <optional>
#include <set>

#include "agents/moves.hpp"
#include "output/export/skeleton.hpp"
#include "output/output_file.hpp"
#include "output/tables/scalars.hpp"

namespace halo {
namespace {

constexpr int32_t soma_type = 1;

bool is_hexadecimal(const std::string& text, size_t digits) {
  return text.size() == digits && text.find_first_not_of("0123456789abcdef") == std::string::npos;
}

bool is_tree(const std::filesystem::path& file) {
  const std::string id = file.stem();
  return file.extension() == ".swc" &&
         is_hexadecimal(id.substr(id.starts_with(id_prefix) ? id_prefix.size() : 0), 32);
}

/// `joints` are sorted by parent.
std::span<const Joint> children_of(const Array<Joint>& joints, Id parent) {
  return {std::ranges::lower_bound(joints, parent, {}, &Joint::parent),
          std::ranges::upper_bound(joints, parent, {}, &Joint::parent)};
}

std::string why_unsized(const Table& kind, const LinkFields& links) {
  std::vector<std::string> names;
  for (const Field* field : thickness_fields(kind, links)) names.push_back(field->name);
  if (names.empty()) return "has no field 'diameter' or 'radius'";
  return names.size() == 1 ? fmt::format("has a '{}' that is NaN", names[0])
                           : fmt::format("has several: {}", fmt::join(names, ", "));
}

/// The trees whose roots are in the order's box. Only agents within some margin of the box are held, and it
/// is doubled until no tree crosses it.
class Forest {
 public:
  Forest(SavedRun& run, ExportOrder order, Workers& workers)
      : run_(run), order_(std::move(order)), workers_(workers), box_(order_.selection.box) {
    order_.selection.box = everywhere;
    const Box world = run.model()->domain.box();
    const Box within = intersection(box_, world);
    if (within.empty()) return;
    const auto longest = [](Vec3 size) { return std::max({size.x, size.y, size.z}); };
    double margin = std::max(longest(within.size()), longest(world.size()) / most_growth);
    const auto is_near = [&](const Joint& joint) {
      return run.model()->domain.near(within, {joint.position, joint.position}, margin);
    };
    while (!gather(is_near)) margin *= 2;
  }

  Array<Joint> joints;                         ///< sorted by parent, which is none in a root
  std::vector<const Joint*> roots;             ///< of the trees
  std::map<std::string, std::string> unsized;  ///< for each kind that has an agent of no known size: why

  void for_each_point(const std::function<void(const Joint&)>& visit) const {
    for (std::vector<const Joint*> open = roots; !open.empty();) {
      const Joint& joint = *open.back();
      open.pop_back();
      visit(joint);
      for (const Joint& child : children_of(joints, joint.id)) open.push_back(&child);
    }
  }

 private:
  static constexpr double most_growth = 256;  ///< of the margin, which bounds the number of scans

  /// False if an agent that is not near is the child of a tree's point, or the parent of what seems a root.
  bool gather(const std::function<bool(const Joint&)>& is_near) {
    const Manifest& state = *order_.states.at(0);
    uint64_t chosen = 0;
    joints.clear();
    for_each_joint(run_, state, order_, workers_, [&](const Joint& joint, const Table& kind) {
      ++chosen;
      if (!is_near(joint)) return;
      joints.push_back(joint);
      if (std::isnan(joint.diameter) && !unsized.contains(kind.name))
        unsized[kind.name] = why_unsized(kind, order_.links);
    });
    const std::set<Id> dead = find_roots(chosen == state.agents);
    if (joints.size() == chosen) return true;

    std::vector<Id> points;
    for (const Joint& root : children_of(joints, Id{})) {
      if (box_.contains(root.position)) points.push_back(root.id);
    }
    for_each_point([&](const Joint& joint) { points.push_back(joint.id); });
    std::ranges::sort(points);
    bool is_whole = true;
    for_each_joint(run_, state, order_, workers_, [&](const Joint& joint, const Table&) {
      if (is_whole && !is_near(joint))
        is_whole = !dead.contains(joint.id) && !std::ranges::binary_search(points, joint.parent);
    });
    return is_whole;
  }

  /// A joint that never had a parent is a soma. One whose parent has died keeps its type, and can be told
  /// only if no kind is left out. Returns the parents that were taken for dead.
  std::set<Id> find_roots(bool has_every_kind) {
    std::set<Id> dead;
    std::ranges::sort(joints, {}, &Joint::id);
    for (Joint& joint : joints) {
      if (joint.parent == Id{} || joint.parent == joint.id) {
        joint.parent = {};
        joint.type = soma_type;
      } else if (has_every_kind && box_.contains(joint.position) &&
                 !std::ranges::binary_search(joints, joint.parent, {}, &Joint::id)) {
        dead.insert(std::exchange(joint.parent, {}));
      }
    }
    std::ranges::sort(joints, {}, [](const Joint& joint) { return std::pair(joint.parent, joint.id); });
    roots.clear();
    for (const Joint& root : children_of(joints, Id{})) {
      if (box_.contains(root.position) && !children_of(joints, root.id).empty()) roots.push_back(&root);
    }
    return dead;
  }

  SavedRun& run_;
  ExportOrder order_;
  Workers& workers_;
  Box box_;
};

/// Lists a tree depth first. It is unwrapped at periodic walls, so it may reach outside the world.
std::string swc_of(const Array<Joint>& joints, const Joint& root, const Domain& domain) {
  struct Visit {
    const Joint* joint;
    Vec3 place;
    int64_t parent_line;
  };
  std::string text;
  int64_t line = 0;
  for (std::vector<Visit> open{{&root, root.position, -1}}; !open.empty();) {
    const auto [joint, place, parent_line] = open.back();
    open.pop_back();
    fmt::format_to(std::back_inserter(text), "{} {} {} {} {} {} {}\n", ++line, joint->type, place.x, place.y,
                   place.z, joint->diameter / 2, parent_line);
    for (const Joint& child : children_of(joints, joint->id)) {
      open.push_back({&child, place + domain.offset(joint->position, child.position), line});
    }
  }
  return text;
}

}  // namespace

Written export_swc(SavedRun& run, const ExportOrder& order, Workers& workers) {
  const Model& model = *run.model();
  if (!has_links(model.world, order.links)) {
    throw BadInput(fmt::format(
        "no kind has an Id field '{}'; name the link to the parent with --parent-field", order.links.parent));
  }
  if (order.selection.parts != 1 || order.selection.sample < 1) {
    throw BadInput("--part and --sample would cut trees apart; --box chooses whole trees, by their roots");
  }
  const Manifest& state = *order.states.at(0);
  const Forest forest(run, order, workers);
  const std::vector<const Joint*>& roots = forest.roots;
  bool has_unsized_point = false;
  if (!forest.unsized.empty())
    forest.for_each_point([&](const Joint& joint) { has_unsized_point |= std::isnan(joint.diameter); });
  if (has_unsized_point) {
    std::string reasons;
    for (const auto& [kind, why] : forest.unsized) reasons += fmt::format("{} {}. ", kind, why);
    throw BadInput(
        "SWC needs a radius for every point. " + reasons +
        "Give --diameter-field or --radius-field, or one --diameter for the kinds without such a field");
  }

  make_folder_for(order.out / "");
  std::set<std::string> names;
  for (const Joint* root : roots) names.insert(text_of_id(root->id));
  for (const std::filesystem::path& file : std::filesystem::directory_iterator(order.out)) {
    if (is_tree(file) && !names.contains(file.stem())) refuse_leftover(file);
    const std::filesystem::path draft = file.stem();  // of an export that was killed
    if (file.extension() == ".partial" && is_tree(draft.stem()) &&
        is_hexadecimal(draft.extension().string().substr(1), 16))
      std::filesystem::remove(file);
  }

  std::vector<std::optional<OutputFile>> files(roots.size());
  std::vector<PendingPath*> pending(roots.size());
  workers.for_each(roots.size(), [&](size_t index, size_t) {
    OutputFile& file = files[index].emplace(order.out / (text_of_id(roots[index]->id) + ".swc"));
    file.write(fmt::format("# halo: {}, seed {}, step {}\n", run.definition().model_name(),
                           run.definition().seed(), state.id.step));
    file.write(swc_of(forest.joints, *roots[index], model.domain));
    pending[index] = &file.close();
  });
  PendingPath::make_way(pending, pending);  // so that no tree is ever found beside one of another step
  Written written(roots.size());
  workers.for_each(roots.size(), [&](size_t index, size_t) { written[index] = pending[index]->commit(); });
  return written;
}

}  // namespace halo
