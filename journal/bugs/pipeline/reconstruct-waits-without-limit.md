# `reconstruct` waited without limit for a series in a destroyed spool

**Found by** the capture tester. The gateway died before it reported the series.

**Cause.** The command waited for a scan, and the cluster cannot know that one was sent.

**Fix.** If no scan is in progress and a capturing gateway has been silent for 30 s, the command fails and names the gateway. The series may also be still to come,
so the pipeline keeps running and stores it; the error says how to see or stop it. Stopping it would turn one gateway's failure into a lost scan.

**Cost.** A command that loses its gateway more than 30 s before the series writes no file itself.

**Test.** `test_reconstruct_ends_if_a_gateway_stays_lost`.
