// A plug-in for g++, which halo loads into it to compile a model. It zeroes what -ftrivial-auto-var-init=zero
// does not: an object as its constructor begins, and a local variable whose declaration a jump skips.
// See src/model/zeroing.hpp.

// GCC's headers must come in this order.
// clang-format off
#define INCLUDE_MAP
#define INCLUDE_MEMORY
#define INCLUDE_VECTOR
#include <gcc-plugin.h>
#include <plugin-version.h>
#include <tree.h>
#include <context.h>
#include <tree-pass.h>
#include <gimple.h>
#include <gimple-iterator.h>
#include <gimple-walk.h>
// clang-format on

int plugin_is_GPL_compatible;

namespace {

/// With -flifetime-dse=2, a constructor begins by saying which bytes at `this` hold nothing yet. In g++ 16 a
/// `new` says so instead, and temporaries are zero anyway.
bool begins_object(gimple* statement) {
  if (!gimple_clobber_p(statement) || TREE_CODE(gimple_get_lhs(statement)) != MEM_REF) return false;
#if GCCPLUGIN_VERSION_MAJOR >= 16
  return gimple_clobber_p(statement, CLOBBER_OBJECT_BEGIN);
#else
  return DECL_CXX_CONSTRUCTOR_P(current_function_decl);
#endif
}

/// Statements are numbered in the order of the source.
class Zeroing {
 public:
  explicit Zeroing(function* owner) {
    walk<&Zeroing::note>(&owner->gimple_body);
    place_ = 0;
    walk<&Zeroing::zero>(&owner->gimple_body);
  }

 private:
  struct Local {
    tree variable;
    int declared, last;
    bool is_in_scope_at(int place) const { return declared < place && place <= last; }
  };

  /// `visit` returns whether it has walked the statement's own statements.
  template <bool (Zeroing::*visit)(gimple_stmt_iterator*)>
  void walk(gimple_seq* statements) {
    walk_stmt_info info{};
    info.info = this;
    const auto each = [](gimple_stmt_iterator* at, bool* is_done, walk_stmt_info* state) {
      auto* const self = static_cast<Zeroing*>(state->info);
      ++self->place_;
      *is_done = (self->*visit)(at);
      return NULL_TREE;
    };
    walk_gimple_seq_mod(statements, each, nullptr, &info);
  }

  bool note(gimple_stmt_iterator* at) {
    gimple* const statement = gsi_stmt(*at);
    if (auto* const label = dyn_cast<glabel*>(statement)) labels_[gimple_label_label(label)] = place_;
    if (gimple_call_internal_p(statement, IFN_DEFERRED_INIT)) {
      tree variable = gimple_get_lhs(statement);
      // A number whose address is taken gets its zero through a temporary.
      if (statement->next != nullptr && gimple_assign_single_p(statement->next) &&
          gimple_assign_rhs1(statement->next) == variable && (!VAR_P(variable) || DECL_ARTIFICIAL(variable)))
        variable = gimple_get_lhs(statement->next);
      if (VAR_P(variable)) locals_.push_back({variable, place_, INT_MAX});
    }
    auto* const scope = dyn_cast<gbind*>(statement);
    if (scope == nullptr) return false;
    const size_t outer = locals_.size();
    walk<&Zeroing::note>(gimple_bind_body_ptr(scope));
    for (size_t i = outer; i < locals_.size(); ++i) locals_[i].last = MIN(locals_[i].last, place_);
    return true;
  }

  bool zero(gimple_stmt_iterator* at) {
    gimple* const statement = gsi_stmt(*at);
    if (begins_object(statement))
      gimple_assign_set_rhs_from_tree(at, build_zero_cst(TREE_TYPE(gimple_get_lhs(statement))));
    const std::vector<int> targets = targets_of(statement);
    if (targets.empty()) return false;
    for (const Local& local : locals_) {
      bool is_entered = false;
      for (const int target : targets) is_entered |= local.is_in_scope_at(target);
      if (!is_entered || local.is_in_scope_at(place_)) continue;
      gsi_insert_before_without_update(
          at, gimple_build_assign(local.variable, build_zero_cst(TREE_TYPE(local.variable))), GSI_SAME_STMT);
    }
    return false;
  }

  std::vector<int> targets_of(gimple* jump) {
    if (is_a<ggoto*>(jump)) return {labels_[gimple_goto_dest(jump)]};
    if (auto* const test = dyn_cast<gcond*>(jump))
      return {labels_[gimple_cond_true_label(test)], labels_[gimple_cond_false_label(test)]};
    std::vector<int> targets;
    if (auto* const cases = dyn_cast<gswitch*>(jump)) {
      for (unsigned i = 0; i < gimple_switch_num_labels(cases); ++i)
        targets.push_back(labels_[CASE_LABEL(gimple_switch_label(cases, i))]);
    }
    return targets;
  }

  int place_ = 0;
  std::map<tree, int> labels_;
  std::vector<Local> locals_;
};

const pass_data description = {GIMPLE_PASS, "halo_zeroing", OPTGROUP_NONE, TV_NONE, 0, 0, 0, 0, 0};

struct ZeroingPass final : gimple_opt_pass {
  ZeroingPass() : gimple_opt_pass(description, g) {}
  unsigned execute(function* owner) override {
    const Zeroing zeroing(owner);
    return 0;
  }
};

}  // namespace

int plugin_init(plugin_name_args* plugin, plugin_gcc_version* version) {
  // plugin_default_version_check also compares paths, which conda changes as it installs a compiler.
  if (strcmp(version->basever, gcc_version.basever) != 0 ||
      strcmp(version->datestamp, gcc_version.datestamp) != 0)
    return 1;
  register_pass_info pass{new ZeroingPass, "lower", 1, PASS_POS_INSERT_BEFORE};  // which flattens the scopes
  register_callback(plugin->base_name, PLUGIN_PASS_MANAGER_SETUP, nullptr, &pass);
  return 0;
}
