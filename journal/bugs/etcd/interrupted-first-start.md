# An interrupted first `cluster start` blocked every later one

**Found by** the history tester, in 2 of 8 power losses: "authority already exists". Ctrl-C or a full disk had the same effect.

**Cause.** The credentials were written in place, and `cluster.toml` last. Without that file the directory looks like one of `cluster init`, which must not be overwritten.

**Fix.** The files are generated in `cluster.incomplete/` and then moved, `cluster.toml` last. The next start discards an incomplete set, and finishes the move of a complete one, whose options then apply.

**Alternative.** A marker that permits the deletion of the leftovers could outlive them, and then delete a real cluster's authority.

**Tests.** `test_start_succeeds_after_an_interrupted_first_start` and `test_start_does_not_change_the_directory_of_another_cluster`.
The start also succeeded after each of 24 ext4 shutdowns within the first 0.6 s.
