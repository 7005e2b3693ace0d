// A plug-in for g++, which halo loads into it to compile a model. It settles what C++ leaves open, and no
// flag does: an object is zero as its constructor begins, so is a local variable whose declaration a jump
// skips, and operands are evaluated from left to right. See src/model/zeroing.hpp.

#include <algorithm>
#include <climits>
#include <cstdlib>
#include <map>
#include <set>
#include <vector>

#include "gcc_trees.hpp"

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

bool is_binary(tree node) {
  return is_any(
      node, {"plus_expr",      "minus_expr",        "mult_expr",         "rdiv_expr",      "trunc_div_expr",
             "trunc_mod_expr", "bit_and_expr",      "bit_ior_expr",      "bit_xor_expr",   "lt_expr",
             "le_expr",        "gt_expr",           "ge_expr",           "eq_expr",        "ne_expr",
             "spaceship_expr", "pointer_plus_expr", "pointer_diff_expr", "complex_expr",   "lshift_expr",
             "rshift_expr",    "truth_and_expr",    "truth_or_expr",     "truth_xor_expr", "min_expr",
             "max_expr",       "exact_div_expr"});
}

bool is_unary(tree node) {
  return is_any(node, {"negate_expr", "bit_not_expr", "abs_expr", "nop_expr", "convert_expr", "float_expr",
                       "fix_trunc_expr", "non_lvalue_expr", "truth_not_expr"});
}

/// Only for C++.
bool is_scalar(tree node) {
  return scalarish_type_p(head(node).type) || kind(head(node).type) == "reference_type";
}

/// It has its effects once, however often it is used. g++ declines that for a member's default value.
tree evaluated_once(tree value) {
  value = save_expr(value);
  if (!has_effects(value) || kind(value) == "save_expr") return value;
  return build1(code_of("save_expr"), head(value).type, value);
}

tree after(tree first, tree value) {
  return build2(code_of("compound_expr"), head(value).type, first, value);
}

bool is_call(tree node) { return is_any(node, {"call_expr", "aggr_init_expr"}); }

std::vector<tree> calls_in(tree value) {
  std::vector<tree> calls;
  walk(value, [&](tree node) {
    if (is_call(node)) calls.push_back(node);
    return true;
  });
  return calls;
}

/// The operators that have effects, and the functions.
std::vector<std::string_view> shape_of(tree value) {
  std::vector<std::string_view> shape;
  walk(value, [&](tree node) {
    if (has_effects(node)) shape.push_back(kind(node));
    if (kind(node) == "function_decl") shape.push_back(name_of(node));
    return true;
  });
  return shape;
}

/// For calls whose own places say nothing.
using Places = std::map<tree, Place>;

/// All calls in a copy of a member's default value have one place. So this numbers another copy, and
/// sees where folding takes them.
void find_places_in_default(tree field, tree value, Places& places) {
  if (field == nullptr || kind(field) != "field_decl" || !has_effects(value)) return;
  const std::vector<tree> calls = calls_in(value);
  std::set<Place> own_places{Place{}};
  for (const tree call : calls) own_places.insert(place_of(call));
  if (calls.size() < 2 || own_places.size() > 2) return;
  if (get_nsdmi == nullptr || cp_fully_fold_init == nullptr) return;
  tree copy = get_nsdmi(field, false, 0);
  if (!has_effects(copy)) return;
  uint64_t number = 1;
  walk(copy, [&](tree node) {  // a call may inherit the place of an operator that is folded away
    if (has_effects(node) && kind(node).ends_with("_expr")) location_of(node) = ++number;
    return true;
  });
  copy = cp_fully_fold_init(copy);
  const std::vector<tree> folded = calls_in(copy);
  // A value that was given in its place has another shape, and so has the default in a constructor.
  if (shape_of(copy) != shape_of(value) || folded.size() != calls.size()) return;
  for (size_t i = 0; i < calls.size(); ++i) places[calls[i]] = {1, static_cast<int>(location_of(folded[i]))};
}

/// That of a call in it, or zeros. An implicit conversion's own place may be anywhere after its argument, and
/// a call that makes an object may have none.
Place place_of_call(tree term, const Places& places) {
  for (const tree call : calls_in(term)) {
    if (places.contains(call)) return places.at(call);
    const auto arguments = arguments_of(call);
    const Place inner = arguments.empty() ? Place{} : place_of_call(arguments[0], places);
    if (const Place place = inner != Place{} ? inner : place_of(call); place != Place{}) return place;
  }
  Place innermost;
  walk(term, [&](tree node) {
    if (is_any(node, {"target_expr", "component_ref"}) && contains(node, {"aggr_init_expr"}) &&
        place_of(node) != Place{})
      innermost = place_of(node);
    return true;
  });
  return innermost;
}

struct Term {
  tree* value;
  Place place;
};

/// g++ folds `a() + 0 * b()` to `(b(), a())`. The commas that it writes for `new` and `+=` must stay.
bool is_comma_of_terms(tree node) {
  if (kind(node) != "compound_expr" || contains(node, {"modify_expr", "init_expr"})) return false;
  tree left = operand(node, 0);
  while (is_unary(left)) left = operand(left, 0);
  if (kind(left) == "compound_expr") return is_comma_of_terms(left);
  return kind(left) != "target_expr";
}

void find_terms_with_effects(tree& node, bool is_folded, std::vector<Term>& terms) {
  if (!has_effects(node)) return;
  if (kind(node) == "save_expr" && std::ranges::any_of(terms, [&](Term term) { return *term.value == node; }))
    return;
  const bool has_two = is_binary(node) || (is_folded && is_comma_of_terms(node));
  if (!has_two && !is_unary(node)) return terms.push_back({&node, {}});
  find_terms_with_effects(operand(node, 0), is_folded, terms);
  if (has_two) find_terms_with_effects(operand(node, 1), is_folded, terms);
}

/// As those of `((a(x) * b(x)) + ...)` do, for each `x`.
bool do_places_come_round(const std::vector<Term>& terms) {
  std::set<Place> seen;
  for (size_t i = 0; i < terms.size(); ++i) {
    if (!seen.insert(terms[i].place).second && terms[i].place != terms[i - 1].place) return true;
  }
  return false;
}

/// g++ has already folded a variable's initialiser, as `-a() + b()` to `b() - a()`, and has swapped
/// `number + pointer`. This gives such terms in the order of their places, and none if they are in order.
std::vector<Term> displaced_terms(tree& node, bool is_folded, const Places& places = {}) {
  std::vector<Term> terms;
  find_terms_with_effects(node, is_folded, terms);
  if (terms.size() < 2) return {};
  for (Term& term : terms) term.place = place_of_call(*term.value, places);
  if (std::ranges::is_sorted(terms, {}, &Term::place) || do_places_come_round(terms)) return {};
  std::ranges::stable_sort(terms, {}, &Term::place);
  if (terms[0].place == Place{}) return {};
  return terms;
}

/// Has them evaluated beforehand.
void restore_written_order(tree node, bool is_folded, const Places& places = {}) {
  const std::vector<Term> terms = displaced_terms(node, is_folded, places);
  for (const Term& term : terms) {
    const bool is_discarded = is_folded && !is_scalar(*term.value);
    *term.value =
        evaluated_once(is_discarded ? after(*term.value, build_zero_cst(head(node).type)) : *term.value);
  }
  tree left = operand(node, 0);
  for (auto term = terms.rbegin(); term != terms.rend(); ++term) left = after(*term->value, left);
  operand(node, 0) = left;
}

void restore_order_in_initialiser(tree initialisation) {
  const tree target = operand(initialisation, 0);
  if (kind(target) == "result_decl") return;  // a `return` is not folded yet
  Places places;
  if (kind(target) == "component_ref")
    find_places_in_default(operand(target, 1), operand(initialisation, 1), places);
  walk(operand(initialisation, 1), [&](tree node) {
    if (!has_effects(node) || is_any(node, {"statement_list", "bind_expr"})) return false;
    if (kind(node) == "constructor") {
      for (const Item& item : items_of(node)) find_places_in_default(item.field, item.value, places);
    }
    if (is_binary(node) || (is_comma_of_terms(node) && is_scalar(node)))
      restore_written_order(node, true, places);
    return true;
  });
}

/// g++ marks the call for any other `=` as one that begins on the right.
bool is_plain_assignment(tree call) {
  if (trivial_fn_p == nullptr || kind(operand(call, 1)) != "addr_expr") return false;
  const tree function = operand(operand(call, 1), 0);
  return kind(function) == "function_decl" && name_of(function) == "operator=" && trivial_fn_p(function);
}

/// `a - b` becomes `(x = a) - (x = a, b)`, where only the first `x = a` to be reached is evaluated. That
/// holds however g++ then rearranges it.
void order_operands(tree node) {
  if (is_call(node)) {
    if (operand(node, 1) == nullptr) return;  // one of g++'s own, whose number is in place of the flags
    uint8_t& flags = head(node).language_flags;
    if (is_plain_assignment(node)) flags |= reversed_arguments_flag;
    if ((flags & reversed_arguments_flag) == 0) flags |= ordered_arguments_flag;
  } else if (kind(node) == "init_expr") {  // C has none
    restore_order_in_initialiser(node);
  } else if (is_binary(node)) {
    restore_written_order(node, false);
    tree &left = operand(node, 0), &right = operand(node, 1);
    left = evaluated_once(left);
    if (has_effects(left)) right = after(left, right);
  }
}

/// Those operands that are always evaluated, in their order, up to the first that is not.
std::vector<tree*> operands_in_order(tree node) {
  std::vector<tree*> operands;
  if (is_call(node)) {
    if (operand(node, 1) == nullptr) return {};
    const bool is_virtual = kind(operand(node, 1)) == "obj_type_ref";  // its effects are the first argument's
    if (has_effects(operand(node, 1)) && !is_virtual) operands.push_back(&operand(node, 1));
    for (tree& argument : arguments_of(node)) operands.push_back(&argument);
    if (is_plain_assignment(node) || (head(node).language_flags & reversed_arguments_flag) != 0)
      return {operands.back()};
  } else if (kind(node) == "constructor") {
    for (Item& item : items_of(node)) operands.push_back(&item.value);
  } else if (is_binary(node) || is_any(node, {"compound_expr", "array_ref"})) {
    return {&operand(node, 0), &operand(node, 1)};
  } else if (is_any(node, {"target_expr", "init_expr", "modify_expr", "co_yield", "co_return"})) {
    return {&operand(node, 1)};
  } else if (kind(node) == "co_await") {
    return {&operand(node, 2)};
  } else if (is_unary(node) ||
             is_any(node, {"addr_expr", "indirect_ref", "component_ref", "view_convert_expr", "expr_stmt",
                           "cleanup_point_expr", "cond_expr", "truth_andif_expr", "truth_orif_expr"})) {
    return {&operand(node, 0)};
  }
  return operands;
}

tree converted(tree value, tree type) { return build1(code_of("nop_expr"), type, value); }

tree as_temporary(tree value) {
  const tree type = head(value).type;
  const tree held = kind(type) == "reference_type" ? build_pointer_type(head(type).type) : type;
  return converted(force_target_expr(held, converted(value, held), 0), type);
}

/// What as_temporary has made, without making it again.
tree later_use(tree temporary) { return converted(operand(operand(temporary, 0), 0), head(temporary).type); }

tree without_conversions(tree value) {
  while (is_unary(value) || kind(value) == "view_convert_expr") value = operand(value, 0);
  return value;
}

void keep_order(tree& node);

/// g++ would make the temporaries of both arms, and before the condition. An arm stays as it is if it
/// suspends, or has a temporary that will be destroyed.
void keep_arms_conditional(tree node) {
  if (kind(without_conversions(operand(node, 0))) == "target_expr") return;  // it has been here
  const size_t arms = kind(node) == "cond_expr" ? 2 : 1;
  const auto temporaries_of = [&](size_t arm) {
    std::vector<tree> found;
    walk(operand(node, arm), [&](tree each) {
      if (kind(each) == "target_expr") found.push_back(each);
      return kind(each) != "sizeof_expr";
    });
    return found;
  };
  bool has_any = false;
  for (size_t arm = 1; arm <= arms; ++arm) {
    if (contains(operand(node, arm), {"co_await", "statement_list", "bind_expr", "throw_expr"})) return;
    for (const tree temporary : temporaries_of(arm)) {
      if (operand(temporary, 1) == nullptr || operand(temporary, 2) != nullptr) return;
      has_any = true;
    }
  }
  if (!has_any) return;
  const tree condition = operand(node, 0) = as_temporary(operand(node, 0));
  for (size_t arm = 1; arm <= arms; ++arm) {
    keep_order(operand(node, arm));
    for (const tree temporary : temporaries_of(arm)) {
      tree making = operand(temporary, 1), nothing = build_zero_cst(build_pointer_type(void_type()));
      if (head(making).type != void_type())
        making = build2(code_of("init_expr"), void_type(), operand(temporary, 0), making);
      nothing = converted(nothing, void_type());
      if (arm == 2 || kind(node) == "truth_orif_expr") std::swap(making, nothing);
      operand(temporary, 1) =
          build3(code_of("cond_expr"), void_type(), later_use(condition), making, nothing);
    }
  }
}

/// g++ moves the temporaries of a statement that suspends to its front, in their order. So each operand that
/// has to come before another becomes a temporary too.
void keep_order(tree& node) {
  if (!has_effects(node)) return;
  if (is_binary(node)) {
    const std::vector<Term> terms = displaced_terms(node, false);
    for (auto term = terms.rbegin(); term != terms.rend(); ++term) {
      const tree temporary = as_temporary(*term->value);
      *term->value = later_use(temporary);
      node = after(temporary, node);
    }
  }
  const std::vector<tree*> operands = operands_in_order(node);
  for (auto each = operands.begin(); each != operands.end(); ++each) {
    tree& value = **each;
    if (value == nullptr || contains(value, {"placeholder_expr"}))
      return;  // it needs an object that is made later
    keep_order(value);
    if (std::none_of(each + 1, operands.end(), [](tree* later) { return has_effects(*later); })) break;
    const tree inner = without_conversions(value);
    if (kind(inner) == "target_expr" || kind(inner).ends_with("_cst")) continue;
    const bool is_address = is_any(head(value).type, {"pointer_type", "reference_type"});
    if (!has_effects(value) && (is_address || !is_scalar(value))) continue;
    if (kind(node) == "compound_expr") {
      value = as_temporary(after(value, build_zero_cst(build_pointer_type(void_type()))));
    } else if (is_scalar(value)) {
      value = as_temporary(value);
    } else if (kind(node) != "array_ref") {
      return;
    }
  }
  if (is_any(node, {"cond_expr", "truth_andif_expr", "truth_orif_expr"})) keep_arms_conditional(node);
}

/// As in a call by a pointer to a member. The later uses of such a temporary would lose it.
bool shares_a_temporary(tree node, std::set<tree>& seen) {
  if (!has_effects(node)) return false;
  if (!seen.insert(node).second) return contains(node, {"target_expr"});
  if (is_any(node, {"co_await", "co_yield", "co_return"}))
    return shares_a_temporary(*operands_in_order(node)[0], seen);
  bool shares = false;
  walk(node, [&](tree part) {
    if (part != node) shares = shares || shares_a_temporary(part, seen);
    return part == node;
  });
  return shares;
}

bool can_keep_order(tree expression) {
  // A value that g++ saves for a later use does not outlast a suspension.
  if (contains(expression, {"co_await"}) && contains(expression, {"save_expr"})) return false;
  std::set<tree> seen;
  return !shares_a_temporary(expression, seen);
}

/// g++ rearranges a coroutine before it shows it to a plug-in. But it shows each declaration at once, so halo
/// ends each block that suspends with one of this name.
void settle_suspensions(void* declared, void*) {
  if (current_stmt_tree == nullptr || force_target_expr == nullptr) return;
  const auto variable = static_cast<tree>(declared);
  if (kind(variable) != "var_decl" || name_of(variable) != "halo_after_suspensions") return;
  for (tree& statements : vector_at<tree>(current_stmt_tree())) {
    walk(statements, [](tree node) {
      if (!is_any(node, {"cleanup_point_expr", "co_await"})) return true;
      const tree inside = operand(node, kind(node) == "co_await" ? 2 : 0);
      if (inside == nullptr || !contains(node, {"co_await"})) return false;
      if (!can_keep_order(inside)) return true;
      keep_order(node);
      return false;
    });
  }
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
  register_callback(*plugin, event_named("PLUGIN_FINISH_DECL"), settle_suspensions, nullptr);
  register_callback(*plugin, event_named("PLUGIN_PRE_GENERICIZE"), settle_function, nullptr);
  return 0;
}
