# The order of a table's columns made another run

**Found by** an independent test of the clients.

**How it showed.** The run's folder was refused.

**Cause.** A table was known by the cells of its file.

**Fix.** The schema also has a checksum of the rows as the model reads them, and that is compared.

**Test.** `tests/cases/imports/order_of_columns_makes_another_run.py`.

**Cost.** One stored field. A command reads each table once more.
