# A wait for a job timed out although leaders answered

**Found by** the history tester. With a new leader every 6.5 s, `job wait` failed after 70 s with "no leading coordinator answered".

**Cause.** The client repeated its poll unchanged, so each leader began the 10 s again. `read_logs` did the same, and both could exceed their caller's timeout.

**Fix.** A poll that is repeated after a lost connection asks for an immediate answer. The caller then polls for its remaining time.

**Cost.** One more request after each reconnection.

**Tests.** `CoordinatorChannelTest.NewLeaderDoesNotRestartTheWaitForAJob` and `NewLeaderDoesNotRestartTheWaitForLogs`.
