# A corrupt etcd member was never repaired, and a replacement copied it

**Found by** the history tester. A flipped bit stayed on its member without limit. If that member was the Raft leader, `etcd replace` of another one
received its snapshot, so that two of three members were corrupt.

**Cause.** Nothing compared the members.

**Fix.** A member's data is discarded only while the other two are equal, and is discarded as soon as it differs from two equal ones. Each guard compares
its member with a peer, page by page, each page at one revision. `etcd replace` and the start of an empty member compare the other two first.

**Alternatives**, from the source of etcd 3.4.23:

| Option | Why not |
|---|---|
| `--experimental-corrupt-check-time` | It raises an alarm for member 0, which stops the whole cluster and names no member |
| `--experimental-initial-corrupt-check` | Only at a start, and an intact member refuses to start beside a corrupt one |
| `HashKV` | It shares its path in the JSON gateway with `Hash`, is comparable only at equal compaction revisions, and holds the database's read lock throughout |

**Cost.** Each guard reads two members completely, with about 1% of a core for itself. The first version derived the interval from the elapsed time, so a pause of the guard
postponed the next comparison fifty times as long. A replacement first reads both peers.

**Tests.** `test_corrupt_member_is_replaced` and `test_no_member_is_replaced_while_the_other_two_differ`.
