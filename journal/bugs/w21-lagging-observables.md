# W21: The metrics gave an observable the wrong step

**How it showed.** In 3 of about 8,500 scrapes, `halo_observable` was not that of `halo_saved_step`. An independent tester of the clients found it.

**The cause.** The one comes from a watch, and the other from the status, and either may be ahead.

**The fix.** `halo_observed_step` comes from the same announcement as the observables. To leave them out while the two differ would make gaps in the series of a fast run.

**The test.** The test with Prometheus in `test_live_page.py` asks for the new series. It does not force the race.

**What it cost.** One more series.
