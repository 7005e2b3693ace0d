# A film, a table of doses and 200 runs

These had figures only from a loaded machine. Here they are three times each on 32 idle virtual cores of an AMD EPYC, at 2f035257.

| Case | Runs | Bar |
| --- | --- | --- |
| `bench/recording.py`: 201 frames, 10.9 million agents in all | 38.8, 34.6, 35.0 s | 30 s: missed, but see below |
| `bench/doses.py`: a whole short run with a new table, of a built plug-in | 0.030 to 0.053 s | 0.2 s: met |
| The same of a source file | 0.48 to 0.72 s | Missed |
| `bench/sweeps.py`, 200 steps: the clock over the time in steps | 1.60, 1.68, 1.61 | 1.2: missed |
| 1,000 steps | 1.24, 1.32, 1.32 | Missed |
| 5,000 steps | 1.17, 1.21, 1.21 | At the bar |
| 1,000 steps on 8 cores | 1.06, 1.21, 1.21 | At the bar |

**Doses.** Python and the command take about as long, and so do 10 rows and 1,000. A source is preprocessed to see if it has changed, and the compiler alone takes 54% of that processor time.
Only a cache that trusted a list of the included files could meet the bar. It would miss a new header earlier in the search path, and run a stale model, so it was not built.

**Sweeps.** By processor time the three lengths take 1.23, 1.07 and 1.04 times their steps. The rest is idle cores: 200 equal runs on 32 take 7 rounds for 6.25, which alone is 1.12.

## The film

The wrong guess was that 34 core-seconds on eight threads would be quick on idle cores. There they became 70 to 77. The rasteriser tested every pixel of each capsule's box, in groups of equal boxes,
which made thousands of short calls of NumPy for a frame. Each gave up the interpreter's lock and waited for it. It now computes the span that a capsule covers in each row, in about a hundred long calls.
Of 3.6 million painted pixels, 43 differ.

One run each on a Zen 5 with a load of 15 to 23 on 32 cores. Reading and projecting take 9 s more, or 13 on one thread.

| Rasteriser | Threads | Drawing, s | Times that a thread waited |
| --- | ---: | ---: | ---: |
| Boxes | 8 | 25.0 | 664,000 |
| Boxes, with `malloc` keeping its memory | 8 | 25.8 | 728,000 |
| Boxes, eight times as many at once | 8 | 24.5 | 642,000 |
| Boxes | 3 | 17.2 | 211,000 |
| Boxes | 1 | 20.8 | 15,000 |
| Spans | 1 | 15.1 | 17,000 |
| Spans | 8 | 11.8 | 141,000 |
| **Spans** | **4** | **10.3** | 76,000 |

So the film went from 33.5 to 19.3 s there. With a load near 90, where threads seldom run at once, the clock shows no gain: side by side, the old took 38.9, 30.5 and 33.8 s, and the new 38.9, 33.6 and 30.6 s,
with 24.1, 24.1 and 27.0 core-seconds against 21.0, 23.9 and 22.0. The new one has not been timed on the idle machine.
