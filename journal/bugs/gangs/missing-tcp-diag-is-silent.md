# A kernel without `tcp_diag` seemed to have no connections

**Cause.** The kernel ends such a dump with `NLMSG_DONE` and `-ENOENT` in its payload. Only `NLMSG_ERROR` counted as an error, so the worker watched no MPI connection and logged nothing.

**Fix.** Both messages are checked for an error number, and the worker warns.

**Test.** `ConnectionProgressTest.MissingDiagnosticsModuleIsAnErrorAndNotAnEmptyList` asks the real kernel for a protocol that has no module.
