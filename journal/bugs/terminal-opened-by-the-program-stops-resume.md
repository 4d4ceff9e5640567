# A terminal that the program had opened stopped a resume

**Showed.** A program opened `/dev/stderr` at a terminal. Once that had closed, `resume` halted with "opening /dev/pts/0: No such file or directory".

**Cause.** The checkpoint had the terminal's own name.

**Fix.** A terminal that is opened through a given descriptor is saved as that descriptor.

**Test.** `tests/bugs/cases/terminal-opened-by-the-program-stops-resume`.

**Cost.** After a rollback the two share their flags.
