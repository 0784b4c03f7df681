# A rejected region plan broke all later calls

Found by the tester of collectives: a rank declared one array for two patches and caught the error, after which every call failed.

Aliasing was checked only inside the collective, where an error is permanent. Each rank now checks its own patches before it enters, at the
cost of one more sort per plan. Aliasing between ranks is still found inside.

`test_refused_plan_and_refused_allocation_have_no_effect` shows it.
