#include "output/export/trees.hpp"

#include "output/spill.hpp"

namespace halo {
namespace {

constexpr int32_t soma_type = 1;

enum class Fate : uint8_t { unknown, chosen, left_out };

/// Where a fragment hangs. `above` is its root once its fate is known, and until then some fragment above it.
struct Attachment {
  Id fragment, above;
  Fate fate = Fate::unknown;
};

/// The index of each joint's top. A ring is cut anywhere, so its top's parent is in the same fragment.
std::vector<uint32_t> tops_of(std::span<const Joint> sorted_by_id) {
  constexpr uint32_t unseen = UINT32_MAX, on_path = UINT32_MAX - 1;
  std::vector<uint32_t> tops(sorted_by_id.size(), unseen), path;
  for (uint32_t start = 0; start < tops.size(); ++start) {
    uint32_t at = start;
    for (path.clear(); tops[at] == unseen;) {
      tops[path.emplace_back(at)] = on_path;
      const Id wanted = sorted_by_id[at].parent;
      const auto parent = std::ranges::lower_bound(sorted_by_id, wanted, {}, &Joint::id);
      if (parent != sorted_by_id.end() && parent->id == wanted)
        at = static_cast<uint32_t>(parent - sorted_by_id.begin());
    }
    const uint32_t top = tops[at] == on_path ? at : tops[at];
    for (const uint32_t joint : path) tops[joint] = top;
  }
  return tops;
}

class TreeFinder {
 public:
  TreeFinder(SavedRun& run, const ExportOrder& order, Workers& workers, uint64_t memory_bytes)
      : run_(run),
        order_(order),
        workers_(workers),
        agents_(order.states.at(0)->agents),
        memory_bytes_(memory_bytes),
        box_(box_of_part(run.model()->world, order.selection)),
        by_id_(agents_ + agents_ / 4, memory_bytes),
        by_fragment_(agents_ + agents_ / 4, memory_bytes) {}

  void for_each_tree(const std::function<void(std::vector<Joint>)>& visit) {
    read_fragments();
    Spill<Climb> climbs = find_parents();
    while (climb(climbs)) continue;
    climbs.for_each_key(workers_, [&](std::span<const Climb> same) {
      for (const auto& [key, attachment, is_question] : same) {
        if (attachment.fate == Fate::chosen) by_fragment_.add({key, {.parent = attachment.above}});
      }
    });
    gather().for_each_key(workers_, [&](std::span<const Member> members) {
      std::vector<Joint> tree;
      for (const auto& [root, joint] : members) {
        if (tree.emplace_back(joint).id != root) continue;
        if (!joint.parent || joint.parent == root) tree.back().type = soma_type;
        tree.back().parent = {};
      }
      if (tree.size() > 1) visit(std::move(tree));
    });
  }

 private:
  /// The joint `key` is in `fragment`; or, as a question, it is the parent of that fragment's top.
  struct Place {
    Id key, fragment;
    bool is_question = false;
    Fate fate_as_root = Fate::unknown;
  };
  /// The attachment of the fragment `key`; or, as a question, that of a fragment which has `key` above it.
  struct Climb {
    Id key;
    Attachment attachment;
    bool is_question = false;
  };
  /// A joint of the fragment or tree `key`. One with no id only names, as its parent, the fragment's root.
  struct Member {
    Id key;
    Joint joint;
  };

  void read_fragments() {
    ExportOrder all = order_;
    all.selection = {.kinds = order_.selection.kinds};
    scan_joints(run_, *order_.states.at(0), all, workers_, [&](std::vector<Joint> joints) {
      std::ranges::sort(joints, {}, &Joint::id);
      std::vector<uint32_t> tops = tops_of(joints);
      return [this, joints = std::move(joints), tops = std::move(tops)] {
        for (size_t index = 0; index < joints.size(); ++index) add(joints[index], joints[tops[index]].id);
      };
    });
  }

  void add(const Joint& joint, Id top) {
    ++joints_;
    by_id_.add({joint.id, top});
    by_fragment_.add({top, joint});
    if (joint.id != top) return;
    ++fragments_;
    const bool is_chosen = box_.contains(joint.position) && in_sample(joint.id, order_.selection.sample);
    // A soma asks for itself.
    by_id_.add({joint.parent ? joint.parent : top, top, true, is_chosen ? Fate::chosen : Fate::left_out});
  }

  static void add(const Attachment& attachment, Spill<Climb>& climbs) {
    climbs.add({attachment.fragment, attachment});
    if (attachment.fate == Fate::unknown) climbs.add({attachment.above, attachment, true});
  }

  Spill<Climb> find_parents() {
    Spill<Climb> climbs(2 * fragments_, memory_bytes_);
    by_id_.for_each_key(workers_, [&](std::span<const Place> same) {
      const auto parent = std::ranges::find(same, false, &Place::is_question);
      for (const auto& [key, fragment, is_question, fate_as_root] : same) {
        if (!is_question) continue;
        if (parent == same.end()) {
          add({fragment, fragment, joints_ == agents_ ? fate_as_root : Fate::left_out}, climbs);
        } else {
          add({fragment, parent->fragment, key == fragment ? fate_as_root : Fate::unknown}, climbs);
        }
      }
    });
    return climbs;
  }

  /// One round. Returns whether another may settle more fates: if none was settled, only rings are left.
  bool climb(Spill<Climb>& climbs) {
    Spill<Climb> next(2 * fragments_, memory_bytes_);
    uint64_t questions = 0, settled = 0;
    climbs.for_each_key(workers_, [&](std::span<const Climb> same) {
      const Attachment& upper = std::ranges::find(same, false, &Climb::is_question)->attachment;
      for (const Climb& one : same) {
        // A fragment whose fate is unknown is carried over by the answer to its own question.
        if (one.is_question || upper.fate != Fate::unknown)
          add({one.attachment.fragment, upper.above, upper.fate}, next);
      }
      questions += same.size() - 1;
      if (upper.fate != Fate::unknown) settled += same.size() - 1;
    });
    climbs = std::move(next);
    return settled != 0 && settled != questions;
  }

  Spill<Member> gather() {
    Spill<Member> by_root(joints_, memory_bytes_);
    by_fragment_.for_each_key(workers_, [&](std::span<const Member> same) {
      const auto label = std::ranges::find_if(same, [](const Member& one) { return !one.joint.id; });
      if (label == same.end()) return;
      for (const Member& one : same) {
        if (one.joint.id) by_root.add({label->joint.parent, one.joint});
      }
    });
    return by_root;
  }

  SavedRun& run_;
  const ExportOrder& order_;
  Workers& workers_;
  const uint64_t agents_, memory_bytes_;
  const Box box_;
  Spill<Place> by_id_;
  Spill<Member> by_fragment_;
  uint64_t joints_ = 0, fragments_ = 0;
};

}  // namespace

void for_each_tree(SavedRun& run, const ExportOrder& order, Workers& workers,
                   const std::function<void(std::vector<Joint>)>& visit, uint64_t join_memory_bytes) {
  TreeFinder(run, order, workers, join_memory_bytes).for_each_tree(visit);
}

}  // namespace halo
