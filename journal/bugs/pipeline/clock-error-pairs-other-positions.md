# A clock error of over 5 s gave a scan another scan's positions

**Found by** the reviewer of the tests, who removed the model's limit on clock errors. With two PUB gateways and positions without `series_id`, 29 of 10,000 seeds gave wrong
positions without a warning.

**Cause.** The controller estimated a gateway's clock from the time up to which it had indexed its spools. That time also lags during a backlog, so any lag of over 6 s was taken
for one, and was not corrected at all.

**Fix.** A report has its own publication time, which no backlog affects, and every measured lag is corrected. The estimate is the highest offset seen, because reports only arrive
late. It restarts after three consecutive reports that are over 5 s below it, so that a clock that was set back does not keep its old offset.

**Cost.** One number in each report. The manual still requires clocks within 5 s, because the assembly of series without a unique ID compares them uncorrected.

**Test.** `ClockErrorOfALongPeriodGivesNoSeriesOtherPositions`. No test sets a clock back.
