# Guarding the start of etcd members

## Problem

Raft assumes that a member never forgets. In an early experiment with etcd 3.4.23, a member with an old or empty disk
and a member that had missed the last write elected a leader. The acknowledged write was gone, and its revision was
reused. For Lockstep that is a lost checkpoint or a fenced attempt that commits.

## Options

| Option | Result |
|---|---|
| Rely on etcd's own checks | It panics or refuses only while the old leader runs. With the leader down it loses the write |
| Refuse an empty directory without a bootstrap command | Covers empty disks, but an old disk looks valid |
| Detect the loss afterwards, from the commits that workers remember | Stops the cluster instead of preventing the loss. Kept as the only protection of a single member |
| Start a member only after the other two have committed without it, or else in the order of all three logs | Chosen. After two members have stopped, all three must return |

`docs/formats/etcd-guard.md` has the procedure and its argument.

## Tests on real members

`tests/faults/test_etcd_guard.py` rebuilds the losing schedule: member 3 is down, members 1 and 2 acknowledge a
write, both stop, and member 2 returns with an old or an empty disk beside member 3. Neither guard starts etcd until
member 1 answers, and all three then hold the write. The random campaign also wipes, reverts and replaces members
under load. A reverted disk there can belong to a member ID that has been removed since.

The procedure itself needed no change. The tests found these instead:

- **The override loses a write that the survivor holds.** We expected `--force-new-cluster` to keep everything in
  the survivor's log, and the first test asserted that. A write acknowledged by the survivor just before the kill
  was gone; with one more write after it, it survives. That fits etcd discarding the entries after the commit index
  on disk, which lags. Editing etcd's log would couple the guard to more of its format, for a procedure that is
  lossy in any case. The manual now states the loss.
- **etcd logged a warning for every request**, about 190 bytes each, so its log grew without bound. We had removed
  the certificate's common name to prevent it, which was a wrong guess: the warning appears for an empty name too.
  It comes from `--client-cert-auth`. `--trusted-ca-file` alone already requires a client certificate, as etcd's
  documentation says and `test_access.py` checks, so the flag is gone.
- **A single member's rollback is noticed only at the next write.** An idle leader keeps its state in memory. Its
  next transaction fails the comparison with its own last revision; it then reloads, and stops at the first worker
  that remembers a later commit. Nothing is acknowledged in between, so we left it.

## A configuration error is not a bad disk

The guard took every exit before the first write for bad data. With `ETCD_NAME` in its environment, etcd refuses the
conflicting flag and exits, so the guard removed an intact member from the cluster, and a second replacement deleted the
only saved copy.

| Option | Result |
|---|---|
| Only clear the environment | Done, but it leaves unknown flags, a port in use, file permissions and a full disk |
| Tell the causes apart by exit status | Rejected: Go uses status 2 for both a panic and an unknown flag |
| Match etcd's log messages | Rejected: they differ by version and kind of corruption, and a missed one blocks a needed replacement |
| Start etcd on an empty directory as a control, then try the data once more | Chosen. It costs nothing on a normal start |

The control must not use the member's ports: a coordinator would find an empty store there. It cannot see a downgraded
executable, which starts on an empty directory, so the guard also compares its version with a serving member's.
