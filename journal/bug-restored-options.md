# Restored options (open)

The operations tester found it. After a restore from before a `pipeline update`, spooled series are solved with the old options, and gateways lose frames until the next update.

Cause, from reading the code: The restored options periods lack the update, and `reconcile_tasks` kills instances of unknown jobs.

There is no fix and no test yet.
