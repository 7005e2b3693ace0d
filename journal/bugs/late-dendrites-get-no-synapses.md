# Late dendrites got no synapses

**How it showed.** 1,884 segments of axons lay beside free dendrites, and there was no synapse. An independent test of the solver and the libraries found it.

**The cause.** An axon's segment made one offer, when it was finished, and was then spent.

**The fix.** It offers in every fourth step until a dendrite sends the offer back. Its `chance` is drawn from its id, so that it does not add up. No field was added.

**The test.** `test_library_rates.py`.

**What it cost.** Free axons keep searching, so `network` takes 5.2 s in place of 2.5 for 400 steps (one run each, on a loaded machine). It has 6,278 synapses in place of 4,527. Its lower layer gets more synapses: 78% now end on the upper one, where a test had asked for 80%. SciPy's largest matching of the same trees has 77.8% there, and halo 77.6%. A test now compares the two.

In `arbors.cpp`, axons stop offering once all synapses are released. Other axons would otherwise take the dendrites, which the test expects to find free.
