# Reprocessing a range of scans

A loop of `reconstruct` could not inherit a pipeline's options, and left the cluster idle during each job's filter, launch and result file.

## Which options

The settings that a scan records are text, and lose commas within arguments and the directory of relative paths. So `pipeline reprocess` reads the options and files that the pipeline saves for
its waiting scans. They are exact, but only the same executable can decode them, so an upgrade needs one `pipeline update` first. Each scan keeps its own options, because a later mask or probe may not fit it.

The results in the cluster are not replaced: a worse second attempt would destroy the only copy.

## Time

24 scans of 1,000 frames of 128 x 128, with 150 rounds on six slots of a quiet 32-core host. Each row is one run. The goal is 1.1 times the rounds.

| Command | Seconds | The jobs' rounds, for six slots | Ratio |
|---|---|---|---|
| A loop of `reconstruct --ranks 6` | 38.9 | 29.2, from the third row | 1.33 |
| `pipeline reprocess --ranks 1` | 27.6 | 24.6 | 1.13 |
| `pipeline reprocess --ranks 6` | 32.2 | 29.2 | 1.10 |
| The same with `--reuse-probe` | 36.8 | 30.6 | 1.20 |

With `--reuse-probe`, the next job is submitted only when the previous file exists. It could load meanwhile and get its probe through a stream, as a pipeline's job does. That was not built.
