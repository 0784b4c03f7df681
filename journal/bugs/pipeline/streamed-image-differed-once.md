# A streamed scan once gave another image than its file (unexplained)

`test_stream_gives_the_image_of_the_file` with `retain = "cropped"` failed once, on a host with a load of 250, shortly after the solver began to load during the scan. Its report and frame counts were not kept.

- 309 repetitions passed, also on one core with 14 busy loops. ThreadSanitizer found no race in the loader's threads.
- The job committed 85 s after the previous one on its worker. That fits the idle timeout of 60 s, which follows a lost end message. A gateway that stalls beyond `heartbeat_timeout` loses the sender's queue, and
  the scan then succeeds with missing frames and a warning. This is a guess.
- 428 scans under faults, in an independent test, all had the bits of one rank without faults.

The test now requires 100 used frames first, and prints the report, so a recurrence tells the two causes apart.
