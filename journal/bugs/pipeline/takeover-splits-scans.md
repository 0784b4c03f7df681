# A pause of the primary gateway can divide a series into two scans (open)

No frame is lost or joins another series. But one scan lists frames as missing which a second one, `SERIES_2`, holds, and one of them lacks the start message.
`lockstep reconstruct SCAN OTHER_SCAN` joins them.

The primary was stopped for less than the default `heartbeat_timeout`, while series followed each other. Each frame's pixels named its series and its index.

| Series | Pause | Result |
|---|---|---|
| Distinct numbers, ascending or descending, with unique IDs | 2 to 8 s | Whole, in 7 runs |
| No unique ID | 2 to 4 s | Whole, in 4 runs |
| No unique ID, and shorter than the pause | 7 and 8 s | **Divided**, in both runs. A series that outlasted the pause was whole |
| One number with distinct unique IDs; 200 frames, 0.3 s apart | 2 and 7 s | Whole |
| The same with 5 frames, at most 0.05 s apart | 2 and 4 s | **Divided**, in 3 runs. Whole without the pause |

## Causes

- Without a unique ID, frames that follow a pause of over 5 s join no scan that has ended ([the protocol](../../../docs/formats/pipeline-protocol.md#parts-and-routes)).
  That limit was never reached while the sender closed a silent connection after 1.3 s. It now keeps it for 10 s.
- `MessageMerger` orders the standby's 32 connections by series number and frame index, and ignores the unique ID. It therefore interleaves short series with one number.

**Test.** `MessageMergerTest.RestoresTheOrderOfShortSeriesWithOneNumber` is an expected failure. The first cause has no test, because it needs a real pause of over 5 s.
