# Long segments slowed a fast cone

**How it showed.** With a `speed` of 1.75 and segments of 7.2, neurites grew by 1.59 a step. A test that draws the library's settings found it.

**The cause.** A cone may move by only half of what its link lacks of the longest, which is 7.5.

**The fix.** A daughter takes over before the link would hold the cone back.

**The test.** `test_a_neurite_with_drawn_settings_has_its_speed_and_its_reach` in `test_library_rates.py`.

**What it cost.** Such segments are shorter by up to one step's growth.
