# A paused MPI process under a threaded wrapper was never detected

Found independently by the testers of gangs and of request histories: SIGSTOP of a solver that a Python thread pool had started hung its gang.

`/proc/PID/task/PID/children` lists only the main thread's children. `list_children` now reads the file of every thread, which also keeps
an executor with such a child from being reused. The inspection covers 1,024 processes per rank instead of 64.

It costs one more read per thread in each inspection, twice a second for a plain program.
`test_paused_child_of_another_thread_aborts_the_gang` shows the bug.
