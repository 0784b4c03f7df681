# A repeated seal ended a newer stream of the same name

## How it showed

The history tester dropped the response to a seal while another client deleted and recreated the stream. The repetition
sealed the new one.

## Cause

Requests were idempotent only if nothing happened in between. Creation, sharing, attributes and draining had the same
flaw.

## Fix

These requests have a number. One record for each session, written in the transaction of the change, says which were
executed.

## Alternatives and wrong guesses

A dataset ID in the request, as for deletion, protects only the seal.

## Cost

Up to 4,096 small keys in etcd. A repetition is not recognized after 4,096 other sessions have changed something.

## Tests

`RepeatedRequestTest`.
