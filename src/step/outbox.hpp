// All that leaves the blocks that one thread steps, sorted by the node that it is for.
#pragma once

#include <map>
#include <vector>

#include "agents/observations.hpp"
#include "grid/grid_set.hpp"
#include "space/layout.hpp"
#include "step/rows.hpp"

namespace halo {

/// Rows for one node, which may be this one.
struct Shipment {
  std::vector<Bytes> migrants;  ///< for each kind; the newly born are migrants too
  std::vector<Bytes> ghosts;    ///< for each kind: of migrants that landed near the node's region
  Bytes letters;
};

/// Rows that have reached a node. Their memory must last until the region has settled.
struct Delivery {
  enum class Type : uint8_t { migrants, ghosts, letters };
  Type type = Type::migrants;
  uint32_t kind = 0;
  ByteView rows;
};

/// Calls visit(delivery) for each part of a shipment that is not empty.
void for_each_delivery(const Shipment& shipment, const auto& visit) {
  for (uint32_t kind = 0; kind < shipment.migrants.size(); ++kind) {
    if (!shipment.migrants[kind].empty())
      visit(Delivery{Delivery::Type::migrants, kind, shipment.migrants[kind]});
    if (!shipment.ghosts[kind].empty()) visit(Delivery{Delivery::Type::ghosts, kind, shipment.ghosts[kind]});
  }
  if (!shipment.letters.empty()) visit(Delivery{Delivery::Type::letters, 0, shipment.letters});
}

/// Where an agent went that left its block.
struct Departure {
  Id id;
  Vec3 position;
};

class Outbox {
 public:
  Outbox(const Model& model, NodeIndex self);

  std::map<NodeIndex, Shipment> shipments;
  Array<Departure> departures;  ///< kept only if the model has messages
  DepositTable deposits, solver_deposits;
  Observations observations;
  uint64_t births = 0, deaths = 0, letters = 0;

  /// Must be called before anything is added. `layout` is null where nothing can concern another node.
  void route_by(const Layout* layout) { layout_ = layout; }

  void add_migrant(uint32_t kind, Id id, Vec3 position, const void* record);
  void add_letter(const Letter& letter, ByteView fields);
  void clear();

 private:
  Shipment& shipment_for(NodeIndex node);

  const Model& model_;
  NodeIndex self_;
  std::vector<RowFormat> formats_;
  size_t letter_bytes_;
  const Layout* layout_ = nullptr;
  std::vector<NodeIndex> told_;
  Bytes visible_;
};

}  // namespace halo
