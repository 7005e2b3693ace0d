#include "cluster/replay_script.hpp"

namespace halo {

wire::Testimony message_of(const Testimony& testimony) {
  wire::Testimony message;
  message.set_node(testimony.node);
  message.set_near_through(testimony.near_through);
  message.set_far_through(testimony.far_through);
  message.set_hash(testimony.hash);
  message.set_is_whole(testimony.is_whole);
  return message;
}

Moment moment_of(const wire::Plan::Moment& message) {
  return {message.step(),
          {message.readings().begin(), message.readings().end()},
          {message.met_in().begin(), message.met_in().end()}};
}

LayoutPath layouts_of(const wire::Agenda& agenda) {
  const auto parse = [](const std::string& bytes) {
    return std::make_shared<const Layout>(Layout::parse(view_of(bytes)));
  };
  LayoutPath path(0, parse(agenda.layout()));
  for (const wire::Plan::LayoutChange& change : agenda.layouts())
    path.add({change.step(), change.steps(), parse(change.layout())});
  return path;
}

CastPtr cast_of(const wire::Begin& begin) {
  const wire::Replay& replay = begin.adoption().replay();
  if (replay.last_step() > begin.adoption().agenda().through_step())
    throw Corrupt("a replay goes past the steps that were planned");
  Cast::Script script{begin.step(), replay.last_step(), replay.has_introductions()};
  for (const wire::Replay::Lost& lost : replay.lost()) {
    LostNode& node =
        script.lost.emplace_back(LostNode{lost.node(), lost.heir(), Layout::parse(view_of(lost.cells()))});
    if (node.cells.nodes != static_cast<uint32_t>(lost.hosts_size())) throw Corrupt("a stand-in has no host");
    for (const wire::Testimony& one : lost.testimonies())
      node.testimonies.push_back({one.node(), one.near_through(), one.far_through(), one.hash()});
  }
  return std::make_shared<const Cast>(std::move(script), layouts_of(begin.adoption().agenda()));
}

}  // namespace halo
