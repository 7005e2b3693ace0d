# Importing long readings took minutes

An independent test of the commands' limits found it.

**How it showed.** A million values had not been read after 60 s.

**Cause.** With a callback, nlohmann's parser searches a whole array after each object in it. The callback limited the depth.

**Fix.** The parser has no callback, and builds the kind of object that it never copies by recursion. That import takes 5 s.

**Test.** `test_a_provenance_may_be_long_and_no_depth_of_it_crashes_the_import` in `tests/system/test_round_trips.py`.
