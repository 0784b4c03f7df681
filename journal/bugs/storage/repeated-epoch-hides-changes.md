# A watcher missed dataset changes after a restore of etcd

An epoch is a revision of etcd, so a leader after a restore can get that of the last leader before it. It then trusted a client's old change cursor, and a pipeline
waited for changes that it had skipped. The cursor now holds a hash of the epoch and the leader's random seed.

The first fix used their exclusive or. The tests' catalogs have a seed that equals their epoch, so `WatchReportsOnlyReadableChangesWithItsPrefix` hung.
