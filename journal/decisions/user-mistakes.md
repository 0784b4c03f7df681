# Which mistakes are refused

Running every guide from the archive, with deliberate mistakes, showed several that lost data, gave a wrong result
without an error, or waited silently.

| Mistake | Behavior before | Options | Decision |
|---|---|---|---|
| `--output` names another scan, or a data file of the EIGER master | The frames were replaced; only the source itself was protected | Refuse every existing file; refuse files with frames | Files with frames. Repeating a command must keep working |
| `--energy 8`, meaning keV | Exit status 0, with all positions in one object pixel | A range for each option; a check of the resulting positions | The positions. Optical ptychography uses 2 eV, and one check covers all four units |
| The cluster is stopped | Silence for 60 s, then an error | Fail on a refused connection; warn and retry | Warn after 2 s. A restarting coordinator also refuses connections |
| A mistyped label | A long wait, then an error about storing a block | | Check the labels before the upload. The scheduler's check comes after it |
| A gang function returns a dict | Its keys became the records | Wrap it as one record; refuse it | Refuse it, because a list could not be treated the same way |

## `corner_position`

CXI's `corner_position` determines the beam centre, but it can describe a detector that is off the beam's axis, or frames
before they were cropped. It is therefore used only without an explicit centre, and only if the pixel lies inside the
frame.
Neither measured test file has the dataset, so only synthetic files test this.
