# Five needless failures of clients

The client, gang and crash testers found them: Ctrl-C during an upload left the job running; a join of small and then large values exceeded the record limit;
a gang with a rejected argument ran three times; `read_frames` stopped at a corrupt frame; a name that is not UTF-8 blocked the client.

## Cause

The interrupt discarded the new job's ID. The shuffle's buffer was bounded only by a record count. Every Python exception became an internal error.

## Fix

The ID is stored before Python can raise the interrupt, and the job is cancelled. The buffer also counts bytes; with a combiner only those of new keys, so that a hot
key still combines fully. `InvalidArgumentError` keeps its code. The last two were fixed with the stored scans and with the coordinator's handling of text.

## Cost

None.

## Test

tests/integration/test_python_client_threads.py, and `test_shuffle_buffer_is_bounded_after_small_records`.
