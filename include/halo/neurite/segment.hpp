// A neuron as a tree of agents: a cell body, and segments that each hang from a parent by a spring.
//
// A model has one kind with a visible field `soma`, and one with a visible field `segment`.
#pragma once

#include <cstdio>
#include <stdexcept>

#include "halo/neurite/cylinders.hpp"
#include "halo/neurite/links.hpp"
#include "halo/neurite/walls.hpp"

namespace halo::neurite {

/// The values are those of the SWC format.
enum class Type : uint8_t { axon = 2, dendrite = 3, apical_dendrite = 4 };

struct Soma {
  float diameter = 7.5;
  std::array<Id, 8> neurites{};  ///< their first segments, with no gaps
  HALO_VISIBLE(diameter)
  HALO_PRIVATE(neurites)
};

/// A segment's position is its far end. Its near end is its parent's position.
struct Segment {
  Id neuron;    ///< the cell body at the root of its tree
  Vec3f shaft;  ///< from the parent to here, when nothing pulls
  float diameter = 0.5;
  uint16_t tips = 1;  ///< how many lie beyond it, itself included
  Type type = Type::dendrite;
  bool is_cone = true;  ///< a growth cone: a tip that still advances

  Id parent;
  std::array<Id, 2> daughters{};
  float length = 0;    ///< that it has grown so far
  float path = 0;      ///< from the cell's centre to its far end, along the links as they lie
  float strain = 0;    ///< a running mean of how far it is pulled from its shaft
  uint16_t order = 0;  ///< of branching; 0 on the main shaft

  HALO_VISIBLE(neuron, shaft, diameter, tips, type, is_cone, path)
  HALO_PRIVATE(parent, daughters, length, strain, order)
};

/// Calls visit(neighbour) for a segment's parent, which is of one of two kinds. A value that each segment
/// takes from its parent travels outwards, one segment a step.
template <class SomaKind, class Kind>
void visit_parent(const Agent<Kind>& self, auto visit) {
  const Id parent = self->segment.parent;
  if (parent == self->segment.neuron) {
    visit(linked<SomaKind>(self, parent));
  } else {
    visit(linked<Kind>(self, parent));
  }
}

/// Calls visit(neighbour) for each of a segment's `daughters`, or of a cell body's `neurites`. A sum over
/// them travels inwards. One that was born in this step is not there yet.
template <class SegmentKind, class Kind>
void visit_children(const Agent<Kind>& self, const auto& children, auto visit) {
  for (const Id child : children) {
    if (!child) break;
    if (!self.has_just_made(child)) visit(linked<SegmentKind>(self, child));
  }
}

/// Holds the trees together, and keeps their parts from passing through each other.
template <class SomaKind, class SegmentKind>
struct Mechanics {
  double link_stiffness = 0.2;
  float contact_stiffness = 0.2F;
  float clearance = 0.5;  ///< membranes repel from this far apart
  float largest_soma = 7.5;
  float tip_diameter = 0.5, thickest_segment = 1.5;
  /// A cell body gives way to a force this much less than a segment does.
  double soma_mobility = 0.3;
  /// A segment that is held farther than this from its shaft slowly takes the new shape.
  float yield_strain = 0.25;
  double longest_move = 2;
  /// `move` sets each segment's diameter, so that its cross-section is in proportion to the tips that it
  /// feeds. If false, the diameter is the model's to set, up to `thickest_segment`.
  bool tapers = true;
  // Off, since `network` takes 13 times as long with it. It left none of 108 overlaps between neurites. Turn
  // it on if those matter, as for a mesh of the membranes. See journal/pruning-and-cylinders.md.
  /// If above 0, segments push on other neurons as cylinders of up to this length, and not as beads. Give
  /// the greatest segment_length.
  float cylinder_length = 0;
  // Set by setup.
  PairSum contact;
  AbsorbingWalls walls;

  /// Call it once the settings above, world.size and world.walls are final. It raises world.radius and
  /// world.longest_move to what neurons need, and sets the latter if the model has not.
  void setup(World& world) {
    check_settings();
    walls = AbsorbingWalls(world);
    const double range = std::max<double>(std::max(largest_soma, thickest_segment) + clearance,
                                          cylinder_length > 0 ? cylinder_range() : 0);
    world.radius = std::max(world.radius, range);
    world.longest_move = std::max(std::isfinite(world.longest_move) ? world.longest_move : 0, longest_move);
    contact = world.pair_sum({.largest_term = range * contact_stiffness, .antisymmetric = true});
    const auto models_own = world.extents;  // ours are for these three terms alone
    declare_extent<SomaKind>(world);
    declare_extent<SegmentKind>(world);
    add_contact<SomaKind, SomaKind>(world, largest_soma);
    if (cylinder_length > 0) {
      add_cylinders<SomaKind>(world, (largest_soma + thickest_segment) / 2);
      add_cylinders<SegmentKind>(world, thickest_segment);
    } else {
      add_contact<SomaKind, SegmentKind>(world, (largest_soma + thickest_segment) / 2);
      add_contact<SegmentKind, SegmentKind>(world, thickest_segment);
    }
    world.extents = models_own;
  }

  /// Moves a cell body by the forces on it and by `crawl`. Call it in every step.
  void move(Agent<SomaKind>& self, Vec3 crawl = {}) const {
    if (self->soma.diameter > largest_soma)
      throw std::range_error("a cell body is too wide for the range of contact: raise largest_soma");
    if (walls != AbsorbingWalls(self.world()))
      throw std::logic_error("set world.size and world.walls before the neurites' Mechanics::setup");
    Links links;
    double link_count = 0;
    visit_children<SegmentKind>(self, self->soma.neurites, [&](auto root) {
      links.add(root.offset(), root->segment.shaft);
      ++link_count;
    });
    self.move_by(allowed(self, links, crawl + drift(self, links, link_count, soma_mobility)));
  }

  /// Moves a segment by the forces on it, and a growth cone also by what `grow` returns. Call it in every
  /// step. `grow` takes the cone's Self<SegmentKind>. In a plain rule it may take nothing.
  void move(lanes::Agents<SegmentKind> auto& self, auto grow) const {
    auto& segment = self->segment;
    Springs<lanes::Each<decltype(self), double>> springs;
    const auto has_parent = self.follow(lanes::link_to<SegmentKind, SomaKind>(segment.parent),
                                        [&](const auto& parent) { follow_parent(self, parent, springs); });
    self.when(!has_parent, [] {
      throw std::logic_error("a link has broken: its parent is gone, or is too far for largest_soma");
    });

    auto tips = self.each(0);
    auto link_count = self.each(1.0);
    const auto follow_daughter = [&](const auto& id) {
      return self.follow(lanes::link_to<SegmentKind>(id), [&](const auto& daughter) {
        springs.add(daughter.offset(), daughter->segment.shaft);
        tips += daughter->segment.tips;
        link_count += 1.0;
      });
    };
    self.when(follow_daughter(segment.daughters[0]), [&] { follow_daughter(segment.daughters[1]); });
    segment.tips = lanes::convert<uint16_t>(lanes::clamp(tips, 1, UINT16_MAX));
    if (tapers) {
      segment.diameter =
          lanes::min(tip_diameter * lanes::sqrt(lanes::convert<float>(segment.tips)), thickest_segment);
    } else {
      self.when(segment.diameter > thickest_segment, [] {
        throw std::range_error("a segment is too thick for the range of contact: raise thickest_segment");
      });
    }
    const Vec3 growth =
        self.rarely(segment.is_cone, [&](Agent<SegmentKind>& cone) { return growth_of(cone, grow); });
    self.move_by(allowed(self, springs, growth + drift(self, springs, link_count, 1)));
  }

 private:
  void check_settings() const {
    const auto require = [](bool holds, const char* advice) {
      if (!holds) throw std::invalid_argument(advice);
    };
    require(link_stiffness >= 0 && contact_stiffness > 0,
            "link_stiffness may not be negative, and contact_stiffness must be above 0");
    require(clearance >= 0 && soma_mobility >= 0 && yield_strain >= 0,
            "clearance, soma_mobility and yield_strain may not be negative");
    require(largest_soma > 0 && longest_move > 0, "largest_soma and longest_move must be above 0");
    require(tip_diameter >= 0 && thickest_segment >= 0, "no diameter may be negative");
  }

  template <class Kind>
  static auto diameter_of(const auto& agent) {
    if constexpr (std::is_same_v<Kind, SomaKind>) {
      return agent.soma.diameter;
    } else {
      return agent.segment.diameter;
    }
  }

  Vec3 growth_of(Agent<SegmentKind>& cone, auto& grow) const {
    if constexpr (requires { cone->cone.full_length; }) fit_link(cone->segment, cone->cone.full_length);
    const float before = cone->segment.length;
    Vec3 growth;
    if constexpr (requires { grow(); }) {
      growth = grow();
    } else {
      growth = grow(cone);
    }
    if (cone->segment.length > before && length(growth) > 1.001 * longest_move)
      throw std::range_error("a growth cone's speed is above Mechanics::longest_move: raise that");
    if constexpr (requires { cone->cone.full_length; }) {
      // The link would hold back another such step, so a daughter takes over sooner.
      const float grown = cone->segment.length;
      if (grown > before && grown + 2 * length(growth) > 1.001 * longest_link())
        cone->cone.full_length = std::min(cone->cone.full_length, grown);
    }
    return growth;
  }

  double longest_link() const { return (largest_soma + clearance) * 15 / 16; }

  /// A first segment is longer by its cell's radius, and gets as much of that as fits.
  void fit_link(const Segment& segment, float& full_length) const {
    if (full_length <= longest_link()) return;
    if (segment.parent != segment.neuron) {
      std::array<char, 128> text{};
      std::snprintf(
          text.data(), text.size(),
          "segment_length is %g, but no link can be longer than %g: lower it, or raise largest_soma",
          full_length, longest_link());
      throw std::range_error(text.data());
    }
    full_length = static_cast<float>(longest_link());
  }

  template <class Kind>
  void declare_extent(World& world) const {
    world.extent<Kind>(
        [gap = clearance](const auto& agent) { return extent(diameter_of<Kind>(agent), gap); });
  }

  /// How near two parts may come. Those that follow each other along a neurite overlap by design, and would
  /// stretch their links by pushing. They keep only as far apart as those hold them.
  template <class Kind, class Other>
  static auto touching(const auto& pair, float gap, float farthest) {
    const auto apart =
        lanes::min((diameter_of<Kind>(pair.self) + diameter_of<Other>(pair.other)) / 2, farthest) + gap;
    if constexpr (std::is_same_v<Other, SomaKind>) {
      return apart;
    } else if constexpr (std::is_same_v<Kind, SomaKind>) {
      const auto& other = pair.other.segment;
      return lanes::where(other.neuron == pair.self_id, lanes::min(apart, other.path), apart);
    } else {
      const auto &own = pair.self.segment, &other = pair.other.segment;
      const auto follows = (own.neuron == other.neuron) & (lanes::abs(own.path - other.path) < 2 * apart);
      const auto link = lanes::sqrt(lanes::min(dot(own.shaft, own.shaft), dot(other.shaft, other.shaft)));
      return lanes::where(follows, lanes::min(apart, link), apart);
    }
  }

  template <class Kind, class Other>
  void add_contact(World& world, float farthest) const {
    const auto term = [gap = clearance, stiffness = contact_stiffness, farthest](const auto& pair) {
      return push(pair, touching<Kind, Other>(pair, gap, farthest), stiffness);
    };
    world.add_term(contact, lanes::term<Kind, Other, float>(term), in_contact_within(farthest + clearance));
  }

  double cylinder_range() const {
    return std::max(2 * cylinder_length + thickest_segment,
                    cylinder_length + (largest_soma + thickest_segment) / 2) +
           clearance;
  }

  /// The whole push acts on a segment's far end, and reaches its parent through the link. A cell body is a
  /// cylinder of no length.
  template <class Kind>
  void add_cylinders(World& world, float farthest) const {
    const auto term = [gap = clearance, stiffness = contact_stiffness, farthest,
                       longest = cylinder_length](const Pair<Kind, SegmentKind, float>& pair) {
      Id neuron = pair.self_id;
      Vec3f shaft;
      if constexpr (std::is_same_v<Kind, SegmentKind>)
        neuron = pair.self.segment.neuron, shaft = pair.self.segment.shaft;
      const auto& other = pair.other.segment;
      struct {
        Vec3f offset;
        float distance = length(offset);
      } nearest{neuron == other.neuron
                    ? pair.offset
                    : shortest_offset(-at_most(shaft, longest), pair.offset, -at_most(other.shaft, longest))};
      return push(nearest, touching<Kind, SegmentKind>(pair, gap, farthest), stiffness);
    };
    world.add_term(contact, term, cylinder_range());
  }

  template <class Parent>
  void follow_parent(auto& self, const Parent& parent, auto& springs) const {
    auto& segment = self->segment;
    springs.add(parent.offset(), -segment.shaft);
    const auto distance = lanes::convert<float>(parent.distance());
    segment.path = distance;
    if constexpr (std::is_same_v<typename Parent::KindOfAgent, SegmentKind>)
      segment.path += parent->segment.path;
    // A cone that was held back has grown only as far as it has got.
    self.when(segment.is_cone & (distance < segment.length),
              [&] { segment.shaft = -narrow(parent.offset()); });
    const auto displacement = -narrow(parent.offset()) - segment.shaft;
    segment.strain += 0.1F * (lanes::max(length(displacement), yield_strain / 2) - segment.strain);
    self.when(segment.strain > yield_strain,
              [&] { segment.shaft = at_most(segment.shaft + 0.05F * displacement, segment.length); });
  }

  /// The move that the forces make. Where links and contacts are so stiff or so many that it would overshoot,
  /// the agent gives way more slowly. It comes to rest in the same place.
  auto drift(const auto& self, const auto& springs, const auto& link_count, double mobility) const {
    constexpr double most_relaxed = 0.8;  // of a displacement, in one step
    constexpr double most_in_line = 4;    // a contact resists along one line only
    const auto contacts = self.sum(contact);
    const auto stiffness =
        link_stiffness * link_count +
        double{contact_stiffness} * lanes::min(lanes::convert<double>(contacts.count), most_in_line);
    return lanes::min(most_relaxed / stiffness, mobility) * (springs.pull(link_stiffness) + contacts.vector);
  }

  auto allowed(const auto& self, const auto& springs, const auto& move) const {
    return walls.stopped(self, springs.allowed(move, longest_link(), longest_move));
  }
};

}  // namespace halo::neurite
