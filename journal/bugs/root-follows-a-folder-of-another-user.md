# Root wrote below a folder of another user, who could redirect it

A review of the documents found it: SECURITY.md admitted it.

**Cause.** Of the folders above a data folder or an `--out`, only links were checked, and only those that the path itself names. The owner of any folder on the way could put a link there after the check. Above the cache of models, from which root loads code, nothing was checked.

**Fix.** One function walks the path as the kernel does, through root's own links and from the working folder too. It refuses a name that another user can replace, so no later swap is possible.
Holding each folder by a descriptor would have refused less, but the compiler, etcd and HDF5 are given paths.
The root of an ordinary user's container is exempt: it has no rights to lend, and `/` itself looks foreign to it.

**Tests.** `limits/root_follows_a_folder_of_another_user`, and `test_root_writes_in_no_folder_that_another_user_can_replace`.

**Cost.** In a container that runs as root, a run in a user's mounted folder needs `--user`. That also makes the results that user's.
