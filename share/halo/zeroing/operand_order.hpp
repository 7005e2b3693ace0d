// Makes g++ evaluate operands from left to right, and an assignment from the right.
#pragma once

#include <algorithm>
#include <map>
#include <set>
#include <vector>

#include "gcc_trees.hpp"

namespace trees {

inline bool is_binary(tree node) {
  return is_any(
      node, {"plus_expr",      "minus_expr",        "mult_expr",         "rdiv_expr",      "trunc_div_expr",
             "trunc_mod_expr", "bit_and_expr",      "bit_ior_expr",      "bit_xor_expr",   "lt_expr",
             "le_expr",        "gt_expr",           "ge_expr",           "eq_expr",        "ne_expr",
             "spaceship_expr", "pointer_plus_expr", "pointer_diff_expr", "complex_expr",   "lshift_expr",
             "rshift_expr",    "truth_and_expr",    "truth_or_expr",     "truth_xor_expr", "min_expr",
             "max_expr",       "exact_div_expr"});
}

inline bool is_unary(tree node) {
  return is_any(node, {"negate_expr", "bit_not_expr", "abs_expr", "nop_expr", "convert_expr", "float_expr",
                       "fix_trunc_expr", "non_lvalue_expr", "truth_not_expr"});
}

/// Only for C++.
inline bool is_scalar(tree node) {
  return scalarish_type_p(head(node).type) || kind(head(node).type) == "reference_type";
}

/// It has its effects once, however often it is used. g++ declines that for a member's default value.
inline tree evaluated_once(tree value) {
  value = save_expr(value);
  if (!has_effects(value) || kind(value) == "save_expr") return value;
  return build1(code_of("save_expr"), head(value).type, value);
}

inline tree after(tree first, tree value) {
  return build2(code_of("compound_expr"), head(value).type, first, value);
}

inline bool is_call(tree node) { return is_any(node, {"call_expr", "aggr_init_expr"}); }

inline std::vector<tree> calls_in(tree value) {
  std::vector<tree> calls;
  walk(value, [&](tree node) {
    if (is_call(node)) calls.push_back(node);
    return true;
  });
  return calls;
}

/// The operators that have effects, and the functions.
inline std::vector<std::string_view> shape_of(tree value) {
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
inline void find_places_in_default(tree field, tree value, Places& places) {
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
inline Place place_of_call(tree term, const Places& places) {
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
inline bool is_comma_of_terms(tree node) {
  if (kind(node) != "compound_expr" || contains(node, {"modify_expr", "init_expr"})) return false;
  tree left = operand(node, 0);
  while (is_unary(left)) left = operand(left, 0);
  if (kind(left) == "compound_expr") return is_comma_of_terms(left);
  return kind(left) != "target_expr";
}

inline void find_terms_with_effects(tree& node, bool is_folded, std::vector<Term>& terms) {
  if (!has_effects(node)) return;
  if (kind(node) == "save_expr" && std::ranges::any_of(terms, [&](Term term) { return *term.value == node; }))
    return;
  const bool has_two = is_binary(node) || (is_folded && is_comma_of_terms(node));
  if (!has_two && !is_unary(node)) return terms.push_back({&node, {}});
  find_terms_with_effects(operand(node, 0), is_folded, terms);
  if (has_two) find_terms_with_effects(operand(node, 1), is_folded, terms);
}

/// As those of `((a(x) * b(x)) + ...)` do, for each `x`.
inline bool do_places_come_round(const std::vector<Term>& terms) {
  std::set<Place> seen;
  for (size_t i = 0; i < terms.size(); ++i) {
    if (!seen.insert(terms[i].place).second && terms[i].place != terms[i - 1].place) return true;
  }
  return false;
}

/// g++ has already folded a variable's initialiser, as `-a() + b()` to `b() - a()`, and has swapped
/// `number + pointer`. This gives such terms in the order of their places, and none if they are in order.
inline std::vector<Term> displaced_terms(tree& node, bool is_folded, const Places& places = {}) {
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
inline void restore_written_order(tree node, bool is_folded, const Places& places = {}) {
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

inline void restore_order_in_initialiser(tree initialisation) {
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
inline bool is_plain_assignment(tree call) {
  if (trivial_fn_p == nullptr || kind(operand(call, 1)) != "addr_expr") return false;
  const tree function = operand(operand(call, 1), 0);
  return kind(function) == "function_decl" && name_of(function) == "operator=" && trivial_fn_p(function);
}

/// The parts of `value` other than the old value of the target, which is known by the node `saved` in it.
inline void find_reads_beside(tree saved, tree& value, std::vector<tree*>& reads) {
  if (!has_effects(value)) return reads.push_back(&value);
  if (first_of(value, {"save_expr"}) != saved || !(is_binary(value) || is_unary(value))) return;
  find_reads_beside(saved, operand(value, 0), reads);
  if (is_binary(value)) find_reads_beside(saved, operand(value, 1), reads);
}

/// g++ makes `a = a + b` of `a += b`, and takes `b` first only if that has effects. Those of `a` may change
/// it. In an initialiser `b` may be in pieces by now, as in `(a + x) - 2`.
inline void read_right_side_first(tree assignment) {
  const tree target = operand(assignment, 0);
  const tree saved =
      has_effects(target) ? first_of(target, {"save_expr"}) : nullptr;  // so that the effects come once
  if (saved == nullptr) return;
  tree& value = operand(assignment, 1);
  std::vector<tree*> reads;
  if (has_effects(value)) find_reads_beside(saved, value, reads);
  std::vector<tree> kept;
  for (tree* const read : reads) kept.push_back(*read = evaluated_once(*read));
  for (const tree read : kept) {
    if (has_effects(read)) value = after(read, value);
  }
}

/// `a - b` becomes `(x = a) - (x = a, b)`, where only the first `x = a` to be reached is evaluated. That
/// holds however g++ then rearranges it.
inline void order_operands(tree node) {
  if (is_call(node)) {
    if (operand(node, 1) == nullptr) return;  // one of g++'s own, whose number is in place of the flags
    uint8_t& flags = head(node).language_flags;
    if (is_plain_assignment(node)) flags |= reversed_arguments_flag;
    if ((flags & reversed_arguments_flag) == 0) flags |= ordered_arguments_flag;
  } else if (kind(node) == "init_expr") {  // C has none
    restore_order_in_initialiser(node);
  } else if (kind(node) == "modify_expr") {
    read_right_side_first(node);
  } else if (is_binary(node)) {
    restore_written_order(node, false);
    tree &left = operand(node, 0), &right = operand(node, 1);
    left = evaluated_once(left);
    if (has_effects(left)) right = after(left, right);
  }
}

}  // namespace trees
