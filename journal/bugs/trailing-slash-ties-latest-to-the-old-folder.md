# Trailing slash ties latest to the old folder

An independent test of the batch jobs found it. A job is given a new folder as `results/`; `latest` then has the whole path in it, so in the folder, once that is renamed, it leads to the result of whichever run next gets the old name.

**Cause.** `weakly_canonical` keeps the final slash of a folder that does not exist, so no archive seemed to lie in it. No release had this.

**Fix.** The slash is taken off where the folder's name is read.

**Test.** `jobs/trailing_slash_ties_latest_to_the_old_folder`. **Cost.** None.
