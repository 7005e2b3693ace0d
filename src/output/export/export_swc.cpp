#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/resource.h>

#include <atomic>
#include <cmath>
#include <deque>
#include <fstream>
#include <optional>
#include <set>

#include "agents/moves.hpp"
#include "base/checksum.hpp"
#include "output/export/trees.hpp"
#include "output/output_file.hpp"
#include "output/tables/scalars.hpp"

namespace halo {
namespace {

constexpr size_t joints_in_a_batch = 500'000;

bool is_hexadecimal(const std::string& text, size_t digits) {
  return text.size() == digits && text.find_first_not_of("0123456789abcdef") == std::string::npos;
}

bool is_tree(const std::filesystem::path& file) {
  const std::string id = file.stem();
  return file.extension() == ".swc" &&
         is_hexadecimal(id.substr(id.starts_with(id_prefix) ? id_prefix.size() : 0), 32);
}

constexpr std::string_view start_of_heading = "# halo: ";

/// The second line, by which a later export knows whether the tree has been edited.
std::string seal_of(const std::string& points) {
  return fmt::format("# checksum {:016x}\n", checksum(view_of(points)));
}

void require_exported_if_there(const std::filesystem::path& tree) {
  if (std::error_code absent; !std::filesystem::is_regular_file(end_of_links(tree), absent)) return;
  std::ifstream file(tree);
  std::string heading, seal;
  std::getline(std::getline(file, heading), seal);
  const std::string points(std::istreambuf_iterator<char>(file), {});
  const bool is_sound =
      seal.starts_with('#') ? seal + '\n' == seal_of(points) : seal.starts_with("1 ");  // as 0.2.0 wrote it
  if (!heading.starts_with(start_of_heading) || !is_sound) refuse_to_replace(tree);
}

/// `joints` are sorted by parent.
std::span<const Joint> children_of(std::span<const Joint> joints, Id parent) {
  return {std::ranges::lower_bound(joints, parent, {}, &Joint::parent),
          std::ranges::upper_bound(joints, parent, {}, &Joint::parent)};
}

[[noreturn]] void refuse_unsized(const World& world, const ExportOrder& order) {
  std::string reasons;
  for (const Table& kind :
       chosen_tables(world, {.kinds = order.selection.kinds, .groups = {Table::Group::agents}})) {
    std::vector<std::string> names;
    for (const Field* field : thickness_fields(kind, order.links)) names.push_back(field->name);
    if (names.size() == 1 || order.links.other_diameter) continue;
    reasons += names.empty() ? fmt::format("{} has no field 'diameter' or 'radius'. ", kind.name)
                             : fmt::format("{} has several: {}. ", kind.name, fmt::join(names, ", "));
  }
  throw BadInput(
      "SWC needs a radius for every point. " + (reasons.empty() ? "That of an agent is NaN. " : reasons) +
      "Give --diameter-field or --radius-field, or one --diameter for the kinds without such a field");
}

/// Lists a tree depth first. It is unwrapped at periodic walls, so it may reach outside the world.
/// `joints` are sorted by parent, so the root is the first.
std::string swc_of(std::span<const Joint> joints, const Domain& domain) {
  const Joint& root = joints.front();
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

/// Each has a file open. Nameless files may take half of those that are allowed, and the run's shards more.
size_t writers_among(const Workers& workers) {
  rlimit most_open{};
  getrlimit(RLIMIT_NOFILE, &most_open);
  return std::clamp<rlim_t>(most_open.rlim_cur / 8, 1, workers.threads());
}

class TreeFile {
 public:
  /// Leaves only the naming to be done.
  PendingPath& write(const std::filesystem::path& path, const std::string& text) {
    PendingPath& nameless = nameless_.emplace(path);
    if (nameless.write_nameless(text)) return nameless;
    nameless_.reset();
    OutputFile& file = named_.emplace(path);
    file.write(text);
    PendingPath& written = file.close();
    written.sync();
    return written;
  }

 private:
  std::optional<PendingPath> nameless_;
  std::optional<OutputFile> named_;
};

}  // namespace

Written export_swc(SavedRun& run, const ExportOrder& order, Workers& workers) {
  const Model& model = *run.model();
  if (!has_links(model.world, order.links)) {
    throw BadInput(fmt::format(
        "no kind has an Id field '{}'; name the link to the parent with --parent-field", order.links.parent));
  }
  make_folder_for(order.out / "");
  std::set<std::filesystem::path> leftovers;
  for (const std::filesystem::path& file : std::filesystem::directory_iterator(order.out)) {
    if (is_tree(file)) leftovers.insert(file);
    if (is_tree(drafted_by(file).filename())) std::filesystem::remove(file);  // of an export that was killed
  }

  const std::string heading =
      fmt::format("{}{}, seed {}, step {}\n", start_of_heading, run.definition().model_name(),
                  run.definition().seed(), order.states.at(0)->id.step);
  const auto path_of = [&](const std::vector<Joint>& tree) {
    return order.out / (text_of_id(tree[0].id) + ".swc");
  };
  std::deque<TreeFile> files;
  std::vector<PendingPath*> pending;
  std::vector<std::vector<Joint>> batch;
  size_t batch_joints = 0;
  const auto write_batch = [&] {
    const size_t first = files.size();
    files.resize(first + batch.size());
    pending.resize(files.size());
    const auto write_tree = [&](size_t index) {
      std::vector<Joint>& tree = batch[index];
      if (std::ranges::any_of(tree, [](const Joint& joint) { return std::isnan(joint.diameter); }))
        refuse_unsized(model.world, order);
      std::ranges::sort(tree, {}, [](const Joint& joint) { return std::pair(joint.parent, joint.id); });
      require_exported_if_there(path_of(tree));
      const std::string points = swc_of(tree, model.domain);
      pending[first + index] = &files[first + index].write(path_of(tree), heading + seal_of(points) + points);
    };
    std::atomic<size_t> next = 0;
    workers.for_each(writers_among(workers), [&](size_t, size_t) {
      for (size_t index = next++; index < batch.size(); index = next++) write_tree(index);
    });
    for (const std::vector<Joint>& tree : std::exchange(batch, {})) leftovers.erase(path_of(tree));
    batch_joints = 0;
  };
  for_each_tree(run, order, workers, [&](std::vector<Joint> tree) {
    batch_joints += batch.emplace_back(std::move(tree)).size();
    if (batch_joints >= joints_in_a_batch) write_batch();
  });
  write_batch();
  if (!leftovers.empty()) refuse_leftover(*leftovers.begin());

  PendingPath::make_way(pending);  // so that no tree is ever found beside one of another step
  Written written;
  for (PendingPath* file : pending) written.push_back(file->commit(/*syncs_folder=*/file == pending.back()));
  return written;
}

}  // namespace halo
