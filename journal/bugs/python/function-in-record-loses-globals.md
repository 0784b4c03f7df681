# A function in a record lost the globals that its gang had computed

**Found by** the clients tester. A gang set a global to 5 and yielded a function that reads it. The client saw 5, but the job's next stage saw the script's 0. Release 9997787 was right.

**Cause.** The fix for records that redefined classes bound every function that the job had written to the reading task's globals. Only a checkpoint needs that, so that each rank keeps its own globals.

**Fix.** A function in a record keeps its writer's globals. It costs nothing, because they were stored already.

**Test.** `test_function_in_a_record_keeps_the_globals_of_its_gang`.
