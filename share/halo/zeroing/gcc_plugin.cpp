// A plug-in for g++, which halo loads into it to compile a model. It settles what C++ leaves open, and no
// flag does: an object is zero as its constructor begins, so is a local variable whose declaration a jump
// skips, and operands are evaluated from left to right. See src/model/zeroing.hpp.

#include <algorithm>
#include <climits>
#include <cstdlib>
#include <vector>

#include "operand_order.hpp"

int plugin_is_GPL_compatible;

namespace {

using namespace trees;

/// With -flifetime-dse=2, a constructor begins with a *clobber*, which says which bytes at `this` hold
/// nothing yet. In g++ 16 a `new` says so instead, and temporaries are zero anyway. A clobber is a volatile
/// `= {}`.
void zero_new_object(tree node, bool is_in_constructor) {
  if (kind(node) != "modify_expr" && kind(node) != "init_expr") return;
  if (kind(operand(node, 1)) != "constructor") return;
  Head& value = head(operand(node, 1));
  if ((value.flags & volatile_flag) == 0) return;
  if (!is_in_constructor && value.kind_of_clobber != clobber_of_new_object) return;
  operand(node, 1) = build_zero_cst(value.type);
}

/// Zeroes a local before each jump into its scope. Nodes are numbered in the order of the source.
class Jumps {
 public:
  explicit Jumps(tree& body) : body_(body) { read(body); }

  void zero_skipped_locals() {
    for (const Jump& jump : jumps_) {
      tree statements = nullptr;
      for (const Local& local : locals_) {
        const auto enters = [&](const Label& label) {
          return label.name == jump.target && local.is_in_scope_at(label.place);
        };
        if (local.is_in_scope_at(jump.place) || std::ranges::none_of(labels_, enters)) continue;
        widen(local.scope);
        const tree type = head(local.variable).type;
        append_to_statement_list_force(
            build2(code_of("modify_expr"), type, local.variable, build_zero_cst(type)), &statements);
      }
      if (statements == nullptr) continue;
      append_to_statement_list_force(*jump.statement, &statements);
      *jump.statement = statements;
    }
    for (const tree variables : widened_)
      body_ = build3(code_of("bind_expr"), void_type(), variables, body_, nullptr);
  }

 private:
  struct Local {
    tree variable, scope;
    int declared, last;
    bool is_in_scope_at(int place) const { return declared < place && place <= last; }
  };
  /// The name of a `case` is its switch.
  struct Label {
    tree name;
    int place;
  };
  struct Jump {
    tree* statement;
    tree target;
    int place;
  };

  void read(tree& root, tree scope = nullptr, tree cases = nullptr) {
    walk(root, [&](tree& node) {
      const std::string_view what = kind(node);
      ++place_;
      if (what == "label_expr") labels_.push_back({operand(node, 0), place_});
      if (what == "case_label_expr") labels_.push_back({cases, place_});
      if (what == "goto_expr") jumps_.push_back({&node, operand(node, 0), place_});
      if (what == "decl_expr" && scope != nullptr && is_on_stack(operand(node, 0)))
        locals_.push_back({operand(node, 0), scope, place_, INT_MAX});
      if (what == "switch_stmt") {
        jumps_.push_back({&node, node, place_});
        read(operand(node, 1), scope, node);
        return false;
      }
      if (what != "bind_expr") return true;
      const size_t outer = locals_.size();
      read(operand(node, 1), node, cases);
      for (size_t i = outer; i < locals_.size(); ++i) locals_[i].last = std::min(locals_[i].last, place_);
      return false;
    });
  }

  /// A coroutine's locals are in its frame, and it jumps past them whenever it goes on.
  static bool is_on_stack(tree variable) {
    return kind(variable) == "var_decl" && auto_var_p(variable) &&
           decl_value_expr_lookup(variable) == nullptr;
  }

  /// A variable can only be set inside its scope, so those of this one go to a scope round the whole body.
  void widen(tree scope) {
    tree& variables = operand(scope, 0);
    if (variables != nullptr) widened_.push_back(variables);
    variables = nullptr;
  }

  tree& body_;
  int place_ = 0;
  std::vector<Label> labels_;
  std::vector<Jump> jumps_;
  std::vector<Local> locals_;
  std::vector<tree> widened_;
};

/// g++ has read the function, and has folded only its initialisers.
void settle_function(void* given, void*) {
  const auto function = static_cast<tree>(given);
  const std::string_view name = name_of(function);
  if (name.starts_with("__ct_") || name.starts_with("__dt_")) return;  // copies of what has been here
  tree* const body = body_of(function);
  if (body == nullptr) std::exit(EXIT_FAILURE);
  Jumps(*body).zero_skipped_locals();
  const auto settle = [&](tree node) {
    zero_new_object(node, name == "__ct ");
    if (has_effects(node)) order_operands(node);
    return !kind(node).starts_with("omp_");  // whose loops must keep their form
  };
  walk(*body, settle);
  // A coroutine's statements have moved to a function that g++ 12 shows to no plug-in.
  if (const tree actor = coro_get_actor_function != nullptr ? coro_get_actor_function(function) : nullptr)
    walk(reinterpret_cast<tree*>(actor)[body - reinterpret_cast<tree*>(function)], settle);
  if (clear_fold_cache != nullptr) clear_fold_cache();  // -Wall has had some nodes folded as they were
}

}  // namespace

/// `plugin` begins with its name.
extern "C" int plugin_init(const char* const* plugin, const void* /*version*/) {
  const auto event_named = [](std::string_view name) {
    int event = 0;
    while (plugin_event_name[event] != name) ++event;
    return event;
  };
  register_callback(*plugin, event_named("PLUGIN_PRE_GENERICIZE"), settle_function, nullptr);
  return 0;
}
