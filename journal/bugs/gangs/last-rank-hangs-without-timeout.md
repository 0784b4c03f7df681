# A rank that hung after its last collective was not named and did not time out

Found by the tester of clients. The stall timeout and the wait reason applied only while another rank waited in a call, and a finished rank
did not count, although it waits for the output's commit. It counts now.

The collective timeout still does not apply, because a rank may work for any time after its peers. A program with a stall timeout and a long
final step in one rank must now raise that timeout first.

`test_stall_timeout_applies_after_the_other_ranks_have_finished` shows it.
