# Request timeout overflow (open)

The operations tester found it. In C++, `request_timeout = Duration::max()` overflows and fails `wait_for_job`.

Cause, from reading the code: `call_coordinator` adds two durations.

There is no fix and no test yet.
