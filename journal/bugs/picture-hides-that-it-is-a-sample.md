# Picture hides that it is a sample

An independent test of Python found it. `picture(step=5)` takes a recorded frame that has a twentieth of the agents, or cuts a slice of one, and its title is that of a picture of them all.

**Cause.** Recorded frames had no note.

**Fix.** They name their film's share, and the cut.

**Test.** `clients/picture_hides_that_it_is_a_sample`. **Cost.** None.
