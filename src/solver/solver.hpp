// One node's part of the grids that nodes step together: substances, and grids with sub-steps.
//
// Each operation is a collective without I/O. It returns a Round; the caller sends its messages, and unless
// it is the last, calls resume() with the next message from each awaited node. Messages between two nodes
// must stay in order, and need no other label: both ends know which is next. Nodes do not return equally many
// rounds. All calls come from one thread at a time, and use all the workers.
//
// A step in which the solver acts:
//   1. Fixed voxels take the values of the holds in force. Deposits go to every node whose tile they are
//   near.
//   2. Each substance takes its sub-steps (implicit_grid.hpp), and each other grid its own
//      (explicit_grid.hpp), all in the same rounds. Then the means of metered substances go to their holders.
//   3. Every holder of a voxel applies the changes that fire.
//   4. If the layout's change moves a tile, voxels go to their new holders.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "agents/feedback.hpp"
#include "numerics/reaction_swings.hpp"
#include "solver/explicit_grid.hpp"
#include "solver/implicit_grid.hpp"
#include "solver/values.hpp"

namespace halo {

class Solver {
 public:
  struct Round {
    std::map<NodeIndex, Bytes> send;
    std::vector<NodeIndex> await;  ///< in order; may be none even if this is not the last round
    bool last = false;             ///< values() is up to date
  };

  /// Every value starts as 0. A node that `layout` gives nothing needs no introduce().
  Solver(ModelPtr model, const Layout& layout, NodeIndex self, Processors processors,
         SolverTuning tuning = {});

  /// False if the model has no such grids. Nothing else need then be called.
  bool has_grids() const { return !shapes_.empty(); }

  Workers& workers() const { return processors_.workers; }

  /// Sets the voxels whose centres are in our region to the first state's. Throws ModelFailure.
  void generate();
  /// Copies those voxels of `part` whose centres are in our region. Ignores a part of any other grid.
  void load(const GridPart& part);
  /// After those two, on all nodes: fills the margins of state `state`.
  Round introduce(uint64_t state);
  /// Before anything is loaded, on a node that starts while the others run: `load` is to fill the margins
  /// too, and `introduce` then needs no messages.
  void load_margins() { loads_margins_ = true; }
  /// How far from our region the centres of those voxels may lie.
  double margin_reach() const;
  /// Between two operations, on all nodes: later messages are to depend on no earlier one.
  void forget_earlier_messages();

  /// Whether values change in this step. If not, rules leave no deposits for the solver in it either.
  bool changes_values(const Moment& moment) const;
  /// Whether to call begin(). It is the same on all nodes.
  bool acts_in(const Moment& moment, const Layout& before, const Layout& after) const;
  /// Once all rules of the step have run here. `deposits` has what they gave Values::note, and is emptied.
  /// It and the layouts must last until the last round. Throws ModelFailure, as resume() does.
  Round begin(const Moment& moment, const Layout& before, const Layout& after, StripedDeposits& deposits);
  /// Throws Corrupt for bytes that no node could have sent. After any exception the solver is of no use.
  Round resume(std::map<NodeIndex, Bytes> received);

  /// Of the state after the last operation that has ended.
  const std::shared_ptr<const Values>& values() const { return values_; }
  uint64_t memory_bytes() const;

 private:
  /// What a grid has besides its entry in Values. It is made when first needed, and lasts while our tiles do.
  struct Workspace {
    std::unique_ptr<ExplicitGrid> explicit_grid;
    std::unique_ptr<ImplicitGrid> implicit_grid;
    std::shared_ptr<TileArrays> next;  ///< values that are being loaded, diffused or handed over
  };

  Round start(uint64_t step, Task task);
  Round proceed();

  bool is_due(const GridShape& shape, uint64_t step) const;

  Task fill_margins();
  void map_barriers(Values::Entry& entry) const;
  Task step(Moment moment, const Layout& before, const Layout& after, StripedDeposits& deposits);
  Task share_deposits(uint64_t step, StripedDeposits& deposits);
  Task hold_fixed_voxels(const Moment& moment);
  Task advance_substances(const Moment& moment);
  Task discount_doses(const SubstanceRule& rule, const Moment& moment, int sub_step,
                      const std::vector<SharedArrays>& start, SharedArrays& seen);
  Task react(const std::vector<const SubstanceRule*>& due, uint64_t step,
             const std::vector<SharedArrays>& seen, const std::vector<SharedArrays>& start);
  Task settle_overdrafts(const Mixture& mixture, uint64_t step, const std::vector<SharedArrays>& seen,
                         const std::vector<SharedArrays>& start, const std::vector<Greatest>& largest,
                         const std::vector<Equations::Overdraft>& worst);
  std::vector<SuspectedSwing> find_suspects(const Mixture& mixture, uint64_t step, int sub_step,
                                            const std::vector<SharedArrays>& start) const;
  Task try_suspects(const Mixture& mixture, uint64_t step, std::vector<SuspectedSwing> suspects);
  Task finish_grid(const GridShape& shape, const Moment& moment, const StripedDeposits& deposits);
  /// Returns our tiles' part of the change, if the grid has fixed voxels.
  Dose change(const GridShape& shape, const detail::GridChange& change, uint64_t step,
              TileArrays& arrays) const;
  Task hand_over(const Layout& after);

  const World& world_;
  Processors processors_;
  SolverTuning tuning_;
  Mail mail_;
  std::vector<GridShape> shapes_;  ///< of the grids that we step
  std::vector<Tiling> loaded_;     ///< by grid, until introduce()
  bool loads_margins_ = false;
  Values next_;
  std::shared_ptr<const Values> values_;
  std::vector<Workspace> workspaces_;  ///< by grid
  Task task_;
};

}  // namespace halo
