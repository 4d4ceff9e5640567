# A refused job left its directory in another's `.tessellate`

**Showed.** `./.tessellate` could be written by others. The job was refused, but its own directory had been made there.

**Cause.** That place was checked only after the job's directory had been made.

**Fix.** It is checked before as well.

**Test.** `nothing_is_made_in_a_place_that_is_refused`, in `launcher/src/control/server.rs`.
