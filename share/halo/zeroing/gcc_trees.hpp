// The little that halo's plug-in needs of g++'s insides. g++'s own headers for it are seldom installed, and
// would tie the plug-in to one version. What differs between versions is asked of the running compiler.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>
#include <utility>

union tree_node;
using tree = tree_node*;
enum tree_code : unsigned {};
template <class Key>
struct default_hash_traits;
template <class Key, bool, class Traits>
class hash_set;
using TreeVisitor = tree (*)(tree* at, int* enters, void* data);
using SubtreeWalker = tree(tree*, int*, TreeVisitor, void*,
                           hash_set<tree, false, default_hash_traits<tree>>*);
struct ExpandedLocation {
  const char* file;
  int line, column;
  void* rest[4];
};

// g++ exports these.
extern "C" void register_callback(const char* plugin, int event, void (*callback)(void*, void*), void* data);
extern const char** plugin_event_name;
extern void* cfun;
const char* get_tree_code_name(tree_code);
size_t tree_code_size(tree_code);
size_t tree_size(const tree_node*);
const char* get_name(tree);
bool auto_var_p(const tree_node*);
tree decl_value_expr_lookup(tree);
tree save_expr(tree);
tree build_zero_cst(tree type);
tree build1(tree_code, tree type, tree);
tree build2(tree_code, tree type, tree, tree);
tree build3(tree_code, tree type, tree, tree, tree);
tree alloc_stmt_list();
void append_to_statement_list_force(tree statement, tree* list);
tree walk_tree_without_duplicates_1(tree*, TreeVisitor, void* data, SubtreeWalker*);
// A location has 64 bits since g++ 15.
[[gnu::weak]] ExpandedLocation expand_location(uint32_t);
[[gnu::weak]] ExpandedLocation expand_location(uint64_t);
// The compiler for C lacks these.
[[gnu::weak]] tree coro_get_actor_function(tree);
[[gnu::weak]] SubtreeWalker cp_walk_subtrees;
[[gnu::weak]] void clear_fold_cache();
[[gnu::weak]] bool trivial_fn_p(tree);
[[gnu::weak]] tree get_nsdmi(tree field, bool is_in_constructor, int complaints);
[[gnu::weak]] tree cp_fully_fold_init(tree);
[[gnu::weak]] bool scalarish_type_p(const tree_node*);

namespace trees {

/// How every node with a type begins.
struct Head {
  uint16_t code, flags;
  uint8_t language_flags, unused[2], kind_of_clobber;
  tree type;
};
inline constexpr uint16_t side_effects_flag = 1 << 0, volatile_flag = 1 << 3;
inline constexpr uint8_t ordered_arguments_flag = 1 << 3, reversed_arguments_flag = 1 << 5;
inline constexpr uint8_t clobber_of_new_object = 2;

inline Head& head(tree node) { return *reinterpret_cast<Head*>(node); }
inline std::string_view kind(tree node) { return get_tree_code_name(tree_code{head(node).code}); }
inline bool is_any(tree node, std::initializer_list<std::string_view> kinds) {
  return std::ranges::count(kinds, kind(node)) != 0;
}
inline bool has_effects(tree node) { return node != nullptr && (head(node).flags & side_effects_flag) != 0; }
inline std::string_view name_of(tree named) { return get_name(named) != nullptr ? get_name(named) : ""; }

inline tree void_type() { return head(alloc_stmt_list()).type; }

inline tree_code code_of(std::string_view kind) {
  unsigned code = 0;
  while (get_tree_code_name(tree_code{code}) != kind) ++code;
  return tree_code{code};
}

/// An expression ends with its operands.
inline tree& operand(tree node, size_t index) {
  static const size_t first = tree_code_size(code_of("negate_expr")) / sizeof(tree) - 1;
  return reinterpret_cast<tree*>(node)[first + index];
}

struct Item {
  tree field, value;  ///< in an array, an index or null is in place of the field
};

/// `holder` begins with a pointer to one of g++'s vectors.
template <class T>
std::span<T> vector_at(void* holder) {
  struct Vector {
    uint32_t room, count;
    T first;
  };
  Vector* const vector = *static_cast<Vector**>(holder);
  return vector == nullptr ? std::span<T>() : std::span(&vector->first, vector->count);
}

/// Of a braced list, which g++ calls a constructor.
inline std::span<Item> items_of(tree list) { return vector_at<Item>(&head(list) + 1); }

/// They follow the number of operands, the function and one more.
inline std::span<tree> arguments_of(tree call) {
  return {&operand(call, 3), reinterpret_cast<tree*>(call) + tree_size(call) / sizeof(tree)};
}

/// The line and the column of an expression, or zeros.
using Place = std::pair<int, int>;

inline Place place_of(tree node) {
  const void* const location = &head(node) + 1;
  ExpandedLocation (*const narrow)(uint32_t) = expand_location;
  const ExpandedLocation found = narrow != nullptr ? narrow(*static_cast<const uint32_t*>(location))
                                                   : expand_location(*static_cast<const uint64_t*>(location));
  return {found.line, found.column};
}

/// What place_of reads. Before g++ 15 its upper half is padding.
inline uint64_t& location_of(tree node) { return *reinterpret_cast<uint64_t*>(&head(node) + 1); }

/// Of the function that is being compiled. Null if this g++ lays functions out in an unknown way.
inline tree* body_of(tree function) {
  tree* const end =
      reinterpret_cast<tree*>(function) + tree_code_size(tree_code{head(function).code}) / sizeof(tree);
  return end[-8] == cfun ? end - 3 : nullptr;
}

/// Calls `visit(tree&)` for each node, in the order of the source. It returns whether to enter that node.
template <class Visit>
void walk(tree& root, Visit visit) {
  const auto each = [](tree* at, int* enters, void* data) -> tree {
    *enters = (*static_cast<Visit*>(data))(*at);
    return nullptr;
  };
  walk_tree_without_duplicates_1(&root, each, &visit, cp_walk_subtrees);
}

/// Null if there is none.
inline tree first_of(tree root, std::initializer_list<std::string_view> kinds) {
  tree found = nullptr;
  walk(root, [&](tree node) {
    if (found == nullptr && is_any(node, kinds)) found = node;
    return found == nullptr;
  });
  return found;
}

inline bool contains(tree root, std::initializer_list<std::string_view> kinds) {
  return first_of(root, kinds) != nullptr;
}

}  // namespace trees
