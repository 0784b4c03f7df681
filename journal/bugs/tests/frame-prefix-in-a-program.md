# A test deleted the solver's program with a frame

`test_later_scan_passes_an_unreadable_one` timed out in one full run, and then passed 174 repetitions on other builds.

The first guess was that a loading gang hides the wait reason "unreadable". That was wrong. The test deletes each storage file that contains `F` and the index 50 in eight bytes. In that one build,
the solver's executable contained those nine bytes, so its block was deleted too, and no later scan could run. The failure depended on the build and not on timing, so repetitions with another binary could not show it.

The tests now search for 19 bytes, which include the frame's shape.
