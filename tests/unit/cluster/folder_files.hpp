// What `halo node` does with its data folder before it makes the node, on a simulated machine.
#pragma once

#include "cluster/node/folder_id.hpp"
#include "platform/sim/sim_world.hpp"

namespace halo {

inline FolderFiles open_folder_files(sim::Machine& machine, uint64_t random_bits) {
  const auto read = [&](const std::string& path) {
    const Bytes* file = machine.drive().find(path);
    return file ? std::optional(*file) : std::nullopt;
  };
  const auto write = [&](const std::string& path, Bytes bytes) {
    const bool fails =
        machine.faults.disk_hangs || (machine.faults.disk_fails && machine.faults.disk_fails(path));
    return !fails && !machine.drive().replace(path, std::move(bytes));
  };
  return FolderFiles::open(read, write, !machine.drive().list("entries").empty(), random_bits);
}

}  // namespace halo
