// Recognises an image that release 0.2.0 stored under another name than it gets today.
//
// An image is named after its bytes. That release kept each NaN as it was, and today all NaNs are made equal.
#pragma once

#include "output/saved_run.hpp"

namespace halo::migrate {

/// `asked`, but each image that `archive` has stored for the same parameter has the name that it has there.
Settings with_stored_names(Settings asked, SavedRun& archive);

}  // namespace halo::migrate
