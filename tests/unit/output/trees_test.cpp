#include "output/export/trees.hpp"

#include <random>

#include "unit/output/archived.hpp"

namespace halo {
namespace {

using Forest = std::map<Id, std::set<Id>>;  ///< the joints of each tree, by its root

/// Cells that lie anywhere, so that nearly every link leaves its chunk. Some chains are long, some mothers
/// are dead, and some are in rings.
class RandomTrees {
 public:
  static constexpr uint64_t cells = 1500;

  RandomTrees(uint64_t seed, size_t chunks) {
    std::mt19937_64 random(seed);
    std::vector<AgentRows> rows(chunks);
    for (uint64_t number = 1; number <= cells; ++number) {
      const std::array<uint64_t, 5> odd_mothers{0, number, cells + number, number + 2, 1 + random() % cells};
      const size_t draw = random() % 200;
      const sample::Cell cell{.mother = {0, draw < odd_mothers.size() ? odd_mothers[draw] : number - 1}};
      const Id id{0, number};
      mothers_[id] = cell.mother;
      places_[id] = {static_cast<double>(random() % 16), 1, 1};
      rows[random() % chunks].add(id, places_[id], sample::bytes_in(cell));
    }
    std::vector<Bytes> packed;
    for (const AgentRows& chunk : rows)
      packed.push_back(pack(model_->world, {.box = everywhere, .kinds = {chunk.columns(), {}}}));
    run_.emplace(archived_chunks(scratch_ / "archive", *model_, 0, packed));
  }

  Forest found(const Selection& selection) {
    Forest forest;
    Workers workers(2);
    const auto add = [&](const std::vector<Joint>& tree) {
      ASSERT_EQ(std::ranges::count(tree, Id{}, &Joint::parent), 1);
      std::set<Id>& joints = forest[std::ranges::find(tree, Id{}, &Joint::parent)->id];
      for (const Joint& joint : tree) EXPECT_TRUE(joints.insert(joint.id).second);
    };
    const ExportOrder order{
        .states = {&run_->state()}, .selection = selection, .links = {.parent = "mother"}};
    for_each_tree(*run_, order, workers, add, /*join_memory_bytes=*/30'000);
    return forest;
  }

  /// By walking up from each cell.
  Forest expected(const Selection& selection) const {
    Forest forest;
    for (const auto& [id, mother] : mothers_) {
      Id root = id;
      uint64_t links = 0;
      for (; links <= cells && mothers_.at(root) != root && mothers_.contains(mothers_.at(root)); ++links)
        root = mothers_.at(root);
      if (links <= cells && selection.box.contains(places_.at(root)) && in_sample(root, selection.sample))
        forest[root].insert(id);
    }
    std::erase_if(forest, [](const auto& tree) { return tree.second.size() == 1; });
    return forest;
  }

 private:
  ScratchFolder scratch_;
  ModelPtr model_ = sample::model();
  std::map<Id, Id> mothers_;
  std::map<Id, Vec3> places_;
  std::optional<SavedRun> run_;
};

TEST(Trees, AreWholeHoweverTheStateIsCutAndHoweverLittleIsInMemory) {
  for (const size_t chunks : {1, 2, 30}) {
    RandomTrees trees(chunks, chunks);
    for (const Selection& selection : {Selection{}, {.box = {{}, {8, 16, 16}}}, {.sample = 0.5}}) {
      const Forest expected = trees.expected(selection);
      EXPECT_GT(expected.size(), 3U);
      EXPECT_TRUE(trees.found(selection) == expected) << chunks << " chunks";
    }
  }
}

}  // namespace
}  // namespace halo
