# `lockstep bench scan`, `ingest` and `pipeline` (docs/performance/scan.md).
lockstep_add_library(lockstep_ptycho_benchmark lockstep_ptycho_detector)
