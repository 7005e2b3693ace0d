# Experiments

The programs and patches behind the journal's figures. They are not part of the build. Each patch begins with the commit to which it applies.
They are not kept up to date, and most no longer apply to the present code. At 3edceea we checked that each of the twelve applies to its own commit.

3a68d03 joined many drafts into one commit. The journal names those drafts beside their figures, but they are not in the history.
Four patches were written for them, and apply to no commit that is. They can still be read, with `git show 3a68d03:journal/experiments/NAME`:

| Name | Draft | What it tried |
| --- | --- | --- |
| `grid_slabs.patch` | a5c34f1 | A grid's slabs, each kept with one thread ([many-threads.md](../many-threads.md)) |
| `rim_pages.patch` | ee4f8ea | Rims in pages of 2 KiB ([lean-step.md](../lean-step.md)) |
| `swept_pairs.patch` | ee4f8ea | Pairs that are summed just ahead of their rules ([in-place.md](../in-place.md)) |
| `in_place/headers.patch` | ee4f8ea | The headers for the prototype in `in_place/`, which therefore no longer builds |
| `terms_on_lanes_and_subpopulations.patch` | 97542c6e | Generic pair terms and their reach ([terms-on-lanes.md](../terms-on-lanes.md)), and [subpopulations](../subpopulations.md) |
| `step_bytes/` | See each patch | Four cures for draws and pairs that did not help ([trimming-the-step.md](../trimming-the-step.md)) |
