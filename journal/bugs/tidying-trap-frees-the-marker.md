# `tidying-trap-frees-the-marker`

**Found by** a model that tried to break the guard's new rule, and wrote none of it.

**Showed.** A script has a trap that only tidies up, and its run is stopped. It goes on and makes its marker, beside 30 of 60 lines. The trap has `$$` in a file's name, or the script has a `source` line anywhere, or the trap uses the same program as the marker. A submission that tests the marker skips the run.

**Cause.** guard/trap.rs:36 and :57 take such traps for ones that may exit, and rehearsal/mod.rs, `parting`, then grants the whole course, though the copy was seen to outlive its trap. For the third, `parting` matches a step by its program alone. Read, and the control fits.

**Fix.** `$$` counts as an exit only after `kill`. A trap is taken to be in another file only if it is one unknown word. A command is a trap's only if its arguments are in that text too.

**Cost.** None.

**Test.** `tests/bugs/cases/tidying-trap-frees-the-marker`.
