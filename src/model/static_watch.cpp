#include "model/static_watch.hpp"

#include <algorithm>

#include "base/checksum.hpp"

namespace halo {

ByteView StaticWatch::bytes_in(const PluginVariable& variable) const {
  // NOLINTNEXTLINE(performance-no-int-to-ptr): the loader gives a number
  return {reinterpret_cast<const std::byte*>(base_ + variable.address), variable.bytes};
}

void StaticWatch::begin() {
  allow_all();
  for (const PluginVariable& variable : variables_) {
    // The compiler's own: guards, and the temporaries that statics refer to.
    if (variable.symbol.starts_with("_ZG") || variable.symbol.starts_with('.')) continue;
    const ByteView bytes = bytes_in(variable);
    const bool is_empty_table = bytes.size() > sizeof(uint64_t) &&
                                std::ranges::all_of(bytes, [](std::byte one) { return one == std::byte{}; });
    if (is_empty_table) {
      empty_tables_.push_back(&variable);
    } else {
      checksums_[&variable] = checksum(bytes);
    }
  }
}

// The guard of the symbol _ZNAME is _ZGVNAME. An optimiser may add to either, after a dot.
void StaticWatch::allow_static_of(const void* guard) {
  const auto named = std::ranges::find_if(
      variables_, [&](const PluginVariable& one) { return bytes_in(one).data() == guard; });
  if (named == variables_.end() || !named->symbol.starts_with("_ZGV")) return allow_all();
  const auto stem = [](const PluginVariable& variable) {
    return variable.symbol.substr(0, variable.symbol.find('.'));
  };
  const std::string guarded = stem(*named).erase(2, 2);
  std::erase_if(empty_tables_, [&](const PluginVariable* table) { return stem(*table) == guarded; });
  std::erase_if(checksums_, [&](const auto& watched) { return stem(*watched.first) == guarded; });
}

bool StaticWatch::has_seen_change(ModelHeap& new_blocks) const {
  for (const PluginVariable* table : empty_tables_) {
    for (size_t at = 0; at + sizeof(void*) <= table->bytes; at += sizeof(void*)) {
      const auto* const word = load<const void*>(bytes_in(*table).data() + at);
      if (word != nullptr && new_blocks.contains(word)) return true;
    }
  }
  return std::ranges::any_of(
      checksums_, [&](const auto& watched) { return checksum(bytes_in(*watched.first)) != watched.second; });
}

}  // namespace halo
