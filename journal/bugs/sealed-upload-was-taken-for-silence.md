# On a slow link, a client broke off a sealed upload that was moving

**How it showed.** Over 800 kbit/s, `submit -` said that a healthy coordinator had "stopped answering", and began again. A batch of 6 MB took 185 s, and 66 s with one URL.

**Cause.** The upload filled the link, so a question to its coordinator was now and then late by a second, while one to another got through. That broke
the upload off, even after the seal, and it began again.

**Fix.** The questions end at the seal. From then on, an upload is left only as a whole one is, and is not broken off while it moves.

**Test.** `a_sealed_upload_that_is_moving_outlasts_its_coordinators_silence`.

**Cost.** A coordinator that is paused at the seal is left after the hedge delay, which for 26 MB is 3.4 s, and not after about 1 s. Before the seal, a slow
link can still make an upload begin again, which loses its head start. After it, a link as slow as this one still carried [a copy for each coordinator](very-slow-upload-got-rivals.md).

**Found by** testing the fix for [uploads on a slow link](upload-starved-itself.md).
