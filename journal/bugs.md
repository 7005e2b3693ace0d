# Bugs that fault tests and simulations found

| Symptom | Cause | Fix |
| --- | --- | --- |
| With every disk 400 times slower, a save failed: "does not answer" | A holder that waited 8 s for its syncs looked like a dead one | A holder whose disk is finishing operations says so to those who wait ([more](save-path.md)) |
