# A spooled series can fail with "options differ" after an upgrade

Open. No frame is lost: the scan is stored whole, and `lockstep reconstruct SCAN --positions FILE` with the pipeline's options gave the expected image.

## Reproduction

1. With 9bbc7da, run `pipeline start`, and pause the coordinator about 2 ms after the gateway has created its spool directory. The command has not returned.
2. Send a series, kill the coordinator and stop the cluster.
3. Start the cluster with the new build, and run `pipeline start` with the same file.

The scan failed in 7 of 8 runs with delays of 2 to 25 ms. It succeeded in 2 of 2 without the upgrade, and in 9 of 9 upgrades in which `pipeline start` had returned before the pause.

## Cause

The first job's controller has not saved its `OptionsPeriod`, so `select_options_period` compares the spool's digest. `compute_options_digest` covers every setting, including the defaults that
`collect_settings` adds, and the two releases give one file different digests. The same must follow from restoring a backup that predates the capturing job, which was not tested.

A digest of only the given options would hold across later releases, but would not match the spools of 9bbc7da.
