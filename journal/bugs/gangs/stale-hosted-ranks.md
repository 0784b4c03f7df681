# Whether a stale MPI or PyTorch rank can reach the next attempt was untested

Noted in a review of the manual. These libraries' messages carry no attempt; separate addresses are meant to keep attempts apart.

`test_resumed_rank_of_a_fenced_attempt_changes_no_sum` pauses a rank and its worker, lets the gang retry, resumes only the rank, and checks
every sum of the retry, under Open MPI and Gloo. It passed without any change. Such a rank is now also killed within 10 s of its worker's pause.

Not tested: a stale rank that connects to a port which the kernel has meanwhile given to the retry.
