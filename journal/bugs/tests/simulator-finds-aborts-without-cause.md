# The simulator finds aborts, replacements and quarantines without a cause (open)

**Found by** 90,500 fresh seeds at c297f7e. No seed reported lost data or a wrong result. We have not diagnosed these, and no test replays them.

| Seeds | Violation |
|---|---|
| 9045657, 9075950, 9082046 | An attempt was aborted without a failure |
| 9039659, 9050035 | A worker was replaced for packet loss that was not its fault |
| 9005991 | A worker was quarantined for its links to two others |
| 9048529 | A worker was quarantined for another worker's full disk. A build from before the fix for launches on a full disk passes this seed, so that fix may be the cause |

Replay one with `run_simulation --trace --seed N`. Add `--storage-faults` if its last three digits are 500 or more.
