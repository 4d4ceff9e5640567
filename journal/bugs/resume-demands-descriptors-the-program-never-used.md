# resume demanded descriptors that the program never used

**Showed.** After `2> >(tee log)`, `resume` halted for want of descriptor 62.

**Cause.** Every inherited descriptor that the program had not closed was required.

**Fix.** A stream that is missing gets a stand-in, which halts the job at its first use and says what to give. A device is opened again by its name.

**Test.** `tests/bugs/cases/resume-demands-descriptors-the-program-never-used`.
