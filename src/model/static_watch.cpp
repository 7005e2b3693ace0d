#include "model/static_watch.hpp"

#include <algorithm>
#include <set>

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
// g++ may give both a second symbol, as its earlier versions would have spelled them.
void StaticWatch::allow_static_of(const void* guard) {
  const auto stem = [](const PluginVariable& variable) {
    return variable.symbol.substr(0, variable.symbol.find('.'));
  };
  std::set<std::string> names;
  for (const PluginVariable& one : variables_) {
    if (bytes_in(one).data() == guard && one.symbol.starts_with("_ZGV")) names.insert(stem(one).erase(2, 2));
  }
  if (names.empty()) return allow_all();
  for (const PluginVariable& one : variables_) {
    if (!names.contains(stem(one))) continue;
    std::erase_if(empty_tables_, [&](const PluginVariable* table) { return table->address == one.address; });
    std::erase_if(checksums_, [&](const auto& watched) { return watched.first->address == one.address; });
  }
}

std::string StaticWatch::name_of(const void* guard) const {
  for (const PluginVariable& one : variables_) {
    if (bytes_in(one).data() != guard) continue;
    return demangled((one.symbol.starts_with("_ZGV") ? "_Z" + one.symbol.substr(4) : one.symbol).c_str());
  }
  return "one without a name";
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
