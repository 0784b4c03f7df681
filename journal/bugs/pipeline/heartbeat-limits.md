# Heartbeats can discard frames, and old senders get none (open)

**Found by** reading the manual and this journal.

A PING that reaches a closed socket makes the sender's kernel discard its unsent bytes. A gateway with a backlog must send one last PING, because any message cancels
libzmq's time to live and nothing else does. Without it, the sender closes the connection and discards its queue. A close that is queued behind data is invisible to the receiver,
so either choice loses frames in one case. Both senders have delivered the same bytes when the gateway must decide, so no rule separates them. We keep the one that suits a detector, whose socket stays open.

A sender that announces ZMTP 3.0 or less gets no time to live, because those versions have no such command. libzmq 4.2 to 4.3.2 would understand one, so a trial PING
could cover them. It was not built: it violates the announced protocol, and does nothing for 4.1.

**Tests.** `DetectorConnectionTest.ReceivesTheBacklogOfAClosedSender` and `GivesVersion30ATimeToLive` are expected failures.
