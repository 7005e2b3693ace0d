// The news in Prometheus's text format. docs/live-page.md lists the metrics.
#pragma once

#include "web/bulletin.hpp"

namespace halo::web {

/// While the news is out of date there is only halo_up, so that no graph shows an old value as a new one.
std::string metrics_text(const News& news);

}  // namespace halo::web
