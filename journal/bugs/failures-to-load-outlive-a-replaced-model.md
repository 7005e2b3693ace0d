# Failures to load a model outlive its replacement

**Found by** the test that resumes a killed run of 0.2.0.

**How it showed.** A run on three nodes went on with one, saved its last step in one copy and ended. `halo verify` then exited with 1.

**Cause.** The run was still active, so all nodes tried the old plug-in and failed before `halo resume` had replaced it. A heartbeat names only the run whose
model has failed. Once the coordinator had loaded the new model, it asked the others to try again, but began an epoch without them in the same turn.

**Fix.** No epoch begins until each member whose failure may be of an earlier model has answered its first trial of the present one
(`ModelSupply::awaits_retries`). That holds on clusters too, and under a new coordinator.

**Test.** `test_a_run_goes_on_in_its_folder_and_is_told_of_the_new_rules[killed]` in `tests/system/test_described_releases.py`.

**Cost.** Such a member delays the epoch until it answers, by at most 5 s from its trial.
