# Screening kept the partly exposed frames beside a loss of the beam

**Found by** the tester of the last solver fixes. It is a regression of a [screening fix](screening.md).

**Symptom.** The first and the last frame of a beam loss had 20% of the exposure. Both were used, and the image's error rose from 0.029 to 0.20.

**Cause.** A dim frame with any darker one behind it counted as a gradual border of the sample, even if the beam loss had darkened that one.

**Fix.** The blank regions are judged first. The darker frame must be one that is kept as an opaque area.

**Test.** `test_partly_exposed_frames_beside_a_beam_loss_are_rejected`.
