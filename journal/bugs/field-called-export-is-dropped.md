# A field called `export` was left out of imports

**Found by** an independent test of the clients.

**How it showed.** All agents of a Python model got that field's default in an import of HDF5 or a `FirstState`, with no word. Its CSV export had the column twice.

**Cause.** `export` names the last column of a CSV export, but was not among the names for which a field is called `field.NAME`. In C++ it is a keyword, so nobody had met it.

**Fix.** It is among them. In HDF5 a lone dataset `export` is that field, as in 0.4.0's exports. In CSV a lone column of that name could be either, and is refused with what to give.

**Test.** `clients/field_called_export_is_dropped`.

**Cost.** A CSV file of the user's own needs the new name.
