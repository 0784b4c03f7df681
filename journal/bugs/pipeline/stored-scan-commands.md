# Smaller faults of stored scans and their commands

The clients and operations testers found these.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `pipeline delete 2027/wafer` deleted `2027/wafer-annealed` | Any only dataset `NAME-*` passed for a scan with a unique ID | The name must end in a series number, and the match must have a status | `test_stored_scan_has_one_name_and_accepts_another_unit` |
| `reconstruct SCAN --position-unit` had no effect | The unit applied only to files | Stored positions are converted from the recorded unit. Without one, they are converted only if their scale is implausible; my first version converted a source's own unit twice | The same |
| `watch_scans` ended without the last scan | The status read the scans before the job's state | It reads the job first | Only the tester's script, which delays requests |
| `watch_scans` skipped scans beyond the newest 1,000 | Only its first poll listed all | It lists all when a poll may have omitted one | `test_watcher_gets_every_scan_with_its_exact_metadata` |
| Nulls and empty maps vanished from Stream V2 metadata | They looked like omitted binary data | Null is a kind of CBOR item | The same |
| A replaced controller overwrote a result with an older version | Its rename was not fenced | It checks its epoch after writing the temporary file, which a successor deletes | Only the tester's script, which aims a pause |
| After a restore, `reuse_probe` blocked every scan | A listed result without replicas was retried without a limit | The scan uses the retained probe, or else none, with a warning | Only the tester's script |
| With 300 waiting scans, a failure for lack of space was final | The scan left the active set | Up to 600 such scans are loaded again when there is room | Only the tester's script |
| One NaN sample discarded its message | JSON has no NaN, and null was refused | Both mark one absent sample | `AbsentSampleCostsOnlyItsFrame` |
| `retention_days = nan` deleted every scan | A range check admits NaN | Numbers must be finite, and lengths and energies positive | `test_invalid_definition_names_the_cause` |
| A relative `python` path failed every scan | It did not start at the TOML file | It does if it has a slash | `test_previous_geometry_is_not_presented_as_the_scans_own` |
