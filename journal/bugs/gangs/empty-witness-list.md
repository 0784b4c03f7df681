# A leader could have no witnesses to wait for

**Found by** a tester's lead, and shown only on the state machine.

**Cause.** Without the witnesses record, which release 0.1.0 did not write, a leader takes the first three workers that are not lost. It wrote the record only if it then selected
others, which it never does with up to three workers. Once those were lost together, its successor had an empty list, and collected garbage without a check for a rollback.

**Fix.** A leader that derives the list stores it.

**Test.** `MissingWitnessesRecordTest.WitnessesAreAwaitedAfterAllWorkersWereLost`.
