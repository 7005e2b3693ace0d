// A replay of lost regions (exchange/replay.hpp), as the messages have it.
#pragma once

#include "agents/feedback.hpp"
#include "cluster/wire.pb.h"
#include "exchange/cast.hpp"

namespace halo {

wire::Testimony message_of(const Testimony& testimony);
Moment moment_of(const wire::Plan::Moment& message);

/// The layouts of all the agenda's steps. Throws Corrupt, as does the next.
LayoutPath layouts_of(const wire::Agenda& agenda);
/// `begin` must have a replay.
CastPtr cast_of(const wire::Begin& begin);

}  // namespace halo
