# A scan was solved or archived with another scan's geometry

**Found by** the detector, files and capture testers. An update changed the energy of earlier scans. After a lost start message, the solver got the
previous metadata and the export the previous energy. The export of a scan without a job lacked the pipeline's options; the operations tester found
the same for scans of release 0.1.0.

**Cause.** Every job was planned with the current options, and options were stored only with a job's geometry, mixed with inherited values.

**Fix.** A scan's status names the job under which its series began, and each job saves its options and files for its successors. Parsing the option
texts again would have survived upgrades, but they include rounded defaults and no files. The stream records the texts at its creation, and exports
and `reconstruct` take the geometry from them. Inherited values have their own record and the prefix `assumed_`, and exclude the user's metadata. For
an old scan, the distance follows from its stored geometry.

**Cost.** About 1 KB of metadata per scan, and a copy of the uploaded files per update. Across an upgrade, only the geometry options are kept. A
series that began under 5 s before an update, and that only the new controller sees, gets the new options.

**Tests.** The update, geometry and options tests of `test_scan_independence.py`.
