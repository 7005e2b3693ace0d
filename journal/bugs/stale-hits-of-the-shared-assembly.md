# A copy of a model got a build that was not its own

An independent test of the model cache found three ways, before their release. All came with the sharing of assembly between folders.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Two folders each had a script `./c++`, and one added `-funsigned-bitfields`. It got the other's result | The keys had the command and its version. Before, the folder had kept the two apart, but not a script from its edit | They also have what the compiler prints for `-###`, which shows the options that a script adds |
| A model below a folder `include/halo` computed with another copy's `__builtin_FILE` | Any file with that in its path passed for a header of halo's | Only `lanes/abi.hpp` does |
| With a path of over 256 letters, a plug-in held the other copy's path for its messages on `when` | g++ writes a long text in pieces, so the folder was not found in it | The pieces are joined before the search |

**Tests.** The cases `engine/cache_takes_build_of_another_wrapper`, `cache_takes_path_of_another_folder` and `cache_keeps_long_path_of_another_folder`.
**What stays.** An option that a script adds only to some calls, as to those with `-O3`, is not seen.
