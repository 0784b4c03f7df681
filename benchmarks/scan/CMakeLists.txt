# `lockstep bench scan`, `ingest` and `pipeline` (docs/performance/scan.md).
lockstep_add_library(lockstep_scan_benchmark lockstep_load lockstep_ptycho_detector)
