# The checks of a resumed Python gang broke correct programs

**Found by** the client tester, with programs that follow the manual and passed before [the checks](resumed-gang-records.md) existed.

| Symptom after one killed rank | Cause | Fix |
|---|---|---|
| A job failed if a record before `restore_checkpoint` equalled one in the loop | That record counted as a header, although the restore replaces it | The restore call discards the candidates |
| A record was lost silently if the attempt's first round preceded the loop, and its value equalled that of round 1 | Equal line and value were taken as proof of a header | A line that reads one of the loop's variables, or a value computed from one, writes no header |
| A nested loop that skips its restored steps with `continue` was refused | Tracing ended when the inner loop first ended | It continues until the save line is reached |
| Without any fault, a save emptied the dictionary of `locals()` | Before Python 3.13, `f_locals` is that dictionary | The counters of a function that uses `locals`, `vars` or `exec` are not read |

**Cost.** Two more kinds of program that break the manual's rules go unnoticed: a header after the restore call that uses a variable of the loop, and a record after
a save in a function that uses `locals()`. A correct program's records come first.

**Test.** The last four cases of `test_each_record_appears_once`.
