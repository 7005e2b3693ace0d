// Sees whether a static's initialiser changes any other of a plug-in's variables. They share its pages, so
// they cannot stay read-only meanwhile. A stripped plug-in names no variables, and none of it is watched.
#pragma once

#include <map>
#include <vector>

#include "model/isolation.hpp"
#include "model/model_heap.hpp"

namespace halo {

class StaticWatch {
 public:
  explicit StaticWatch(ByteView plugin) : variables_(variables_of(plugin)) {}

  /// `base` is what the loader has added to the plug-in's addresses.
  void place_at(uintptr_t base) { base_ = base; }

  /// Notes what each variable holds. A table that is still all zeros may be filled, but not with new blocks,
  /// as an empty std::vector would be.
  void begin();
  /// Stops watching the static that has this guard variable.
  void allow_static_of(const void* guard);
  /// Of the static that has this guard variable, or of a std::once_flag.
  std::string name_of(const void* guard) const;
  void allow_all() { checksums_.clear(), empty_tables_.clear(); }
  bool has_seen_change(ModelHeap& new_blocks) const;

 private:
  ByteView bytes_in(const PluginVariable& variable) const;

  std::vector<PluginVariable> variables_;
  uintptr_t base_ = 0;
  std::map<const PluginVariable*, uint64_t> checksums_;
  std::vector<const PluginVariable*> empty_tables_;
};

}  // namespace halo
