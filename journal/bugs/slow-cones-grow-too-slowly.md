# Slow cones grew too slowly

**How it showed.** Neurites grew at 0.85 of a `speed` of 0.05, and at half of one of 0.01. An independent test of the libraries suspected it.

**The cause.** The heading wavers in every step, so a slow cone curled within its segment. That is straight, and counts only the distance between its ends.

**The fix.** Where the heading can wander far within a segment, the cone grows at most 11 degrees off its shaft. Its daughter starts along the heading. Less wavering for slow cones was not chosen, since it leaves a large `waver` wrong.

**The test.** `test_a_cone_that_wavers_often_within_a_segment_keeps_its_speed` in `test_library_rates.py`.

**What it cost.** Bits change if `waver`² times a segment's steps is over 0.5. Such a cone follows its guidance mostly from its next segment on. The defaults and `network` are below that.
