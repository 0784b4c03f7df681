# With one of two name servers down, no gang started

## How it showed

Workers advertise their host names by default. When the first name server of `resolv.conf` stopped answering, every lookup took glibc's
5 s and then succeeded. No gang started, and healthy workers were degraded or quarantined for their "failed links".

## Cause

Each connection resolved its host again, within its own timeout, and Asio runs one lookup at a time. The datagram socket's refresh of
each peer, once a second, filled the same queue.

## Fix

One `HostResolver` for each event loop keeps every resolved name, refreshes it in the background, and runs up to 64 lookups at once. A lookup
outlives the connection that started it. Its thread first waits only 1 s for each server, so that even a first contact stays within
the worker timeout.

## Alternatives

- Sending numeric addresses from the leader or the worker needs no lookup at all, but a machine's own name often resolves to a loopback
  address, and clients in another network may need another address.
- c-ares would skip a dead server at once, but ignores `nsswitch.conf`, through which sites often serve their names.
- A cache for the whole process would be shared with a forked child, in which the lookup threads do not exist.

## Limits

A short name that needs three or more search domains still exceeds the worker timeout at first contact. That attempt fails, and the next one has the addresses.

## Test

`tests/faults/test_name_servers.py`.
