// The same order as in operand_order.hpp, for statements with `co_await` or `co_yield`.
#pragma once

#include <algorithm>
#include <set>
#include <vector>

#include "operand_order.hpp"

namespace trees {

/// Those operands that are always evaluated, in their order, up to the first that is not.
inline std::vector<tree*> operands_in_order(tree node) {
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

inline tree converted(tree value, tree type) { return build1(code_of("nop_expr"), type, value); }

inline tree as_temporary(tree value) {
  const tree type = head(value).type;
  const tree held = kind(type) == "reference_type" ? build_pointer_type(head(type).type) : type;
  return converted(force_target_expr(held, converted(value, held), 0), type);
}

/// What as_temporary has made, without making it again.
inline tree later_use(tree temporary) {
  return converted(operand(operand(temporary, 0), 0), head(temporary).type);
}

inline void keep_order(tree& node);

/// g++ would make the temporaries of both arms, and before the condition. An arm stays as it is if it
/// suspends, or has a temporary that will be destroyed.
inline void keep_arms_conditional(tree node) {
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
inline void keep_order(tree& node) {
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
inline bool shares_a_temporary(tree node, std::set<tree>& seen) {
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

inline bool can_keep_order(tree expression) {
  // A value that g++ saves for a later use does not outlast a suspension.
  if (contains(expression, {"co_await"}) && contains(expression, {"save_expr"})) return false;
  std::set<tree> seen;
  return !shares_a_temporary(expression, seen);
}

/// g++ rearranges a coroutine before it shows it to a plug-in. But it shows each declaration at once, so halo
/// ends each block that suspends with one of this name.
inline void settle_suspensions(void* declared, void*) {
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

}  // namespace trees
