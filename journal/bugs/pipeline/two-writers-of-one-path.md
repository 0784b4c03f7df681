# Two exports or pipelines wrote one path

**Found by** the detector, files and clients testers. Both writers reported success, and one file was gone.

**Cause.** The path was checked at the start, and a plain `rename` replaced whatever had appeared since.

**Fix.** The rename itself refuses an existing file, with `RENAME_NOREPLACE` or, on NFS, `link`. An empty file is replaced under a lock. A pipeline
replaces a result only if the file names its scan, and otherwise takes the next name. Reserving the name with an empty file would have shown readers
an incomplete result.

**Cost.** A new version reads the old file's provenance in a child process.

**Tests.** `test_one_of_several_exports_gets_a_path` and `test_new_version_keeps_the_result_file_of_another_pipeline`.
