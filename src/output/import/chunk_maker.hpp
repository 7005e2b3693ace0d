// Checks an import's rows, and packs them as chunks that are compact in space, so that each node will
// need to read only a few. They hold a whole state: a voxel that no row gives has the model's first value.
#pragma once

#include <deque>
#include <map>

#include "numerics/substance_rule.hpp"
#include "output/import/id_check.hpp"
#include "output/import/row_source.hpp"

namespace halo {

class ChunkMaker {
 public:
  /// What becomes of a message to an agent that is not there.
  enum class Strays : uint8_t { refuse, drop };

  /// `model` and `source` must outlive this.
  ChunkMaker(const Model& model, RowSource& source, Strays strays = Strays::refuse);

  /// At least one chunk, then no bytes. Throws BadInput.
  Bytes next();

 private:
  struct Origin {
    const Table* table = nullptr;
    uint64_t number = 0;
  };
  struct Waiting {
    Bytes agent_message;
    Origin origin;
  };
  struct Held {
    Vec3 position;
    const Table* table = nullptr;
    size_t offset = 0;  ///< of its row in `rows_`
  };

  void take_agent_message(const RowSource::Row& row);
  void take_agent(const RowSource::Row& row);
  void take_voxel(const RowSource::Row& row);
  void add_voxel(uint32_t grid, Voxel voxel, double value);
  void add_first_values();
  void check_the_whole();
  [[noreturn]] void fail(const Origin& origin, const std::string& what) const;

  void read_rows();
  void pack_next_agents();
  void pack_agents(std::span<const Held> agents, const Box& box);
  void flush_voxels();

  const Model& model_;
  RowSource& source_;
  Strays strays_;
  std::deque<Bytes> ready_;
  bool ended_ = false;

  std::map<std::tuple<Id, Id, uint32_t>, Waiting> agent_messages_;  ///< by recipient, sender and sequence
  IdCheck ids_;
  Array<Held> held_;
  Bytes rows_;
  std::vector<std::span<Held>> unpacked_;  ///< parts of `held_`; no rows are read until all are packed

  std::vector<std::vector<bool>> voxels_seen_;
  std::vector<SubstanceRule> substances_;
  uint32_t completed_grids_ = 0;      ///< whose voxels that no row gave have been given their first values
  size_t completed_voxels_ = 0;       ///< of the next
  std::vector<GridPart> voxel_runs_;  ///< each along x; their values are in `voxel_values_`
  Array<double> voxel_values_;
};

}  // namespace halo
