# An error text that is not UTF-8 aborted coordinators and workers

## How it showed

The crash tester ran a program whose last output ended in a Latin-1 byte, and all three coordinators aborted in fmt. The
engine tester aborted all workers with such a service. A job name that is not UTF-8 blocked its client for 60 s.

## Cause

Debian's `libspdlog.so` exports an older instantiation of fmt's `vformat_to`, which replaces that of libfmt and reads
past the end of such a string. A search for the same mistake found protobuf `string` fields with users' error text: wait
reasons, warnings, and the reason in a worker's health record. Protobuf writes invalid UTF-8 there but refuses to parse
it, so that record would have stopped every later leader. For an unparsable request the coordinator closed the
connection, and the client repeated it.

## Fix

spdlog is compiled from its headers, so the shared library is not loaded. Those fields are `bytes`, which has the same
encoding. An unparsable request is answered with `invalid_argument`.

## Alternatives and wrong guesses

A quoting function of our own would have fixed 30 call sites, but not the next `{:?}`.

A C++ job's metric or preview name was suspected of the same effect. The worker parses that message before it forwards it, so only
the job fails. Its error, formerly "malformed message", now names the cause.

## Cost

One source file compiles longer.

## Tests

`LogTest.EscapesTextThatEndsInAnIncompleteUtf8Sequence`,
`JobLimitsTest.FailureMessageThatIsNotUtf8CanBeReportedAndLoaded`, and the three UTF-8 tests of
`test_coordinator_availability.py`.
