# A new login stopped a resubmission

**Showed.** In a real Slurm, the same script was refused with "has another $MAIL". So it was for `$TERMCAP` and `$HISTSIZE`, and for `$SCRATCH` where jobs have short numbers. But another `$SCORES` got the old answer.

**Cause.** Bash and libtinfo mention what a login sets, and the list of such variables lacked those. Its pattern for numbers of cores was too wide.

**Fix.** The list has the shell's and the terminal's settings and the usual names of scratch directories. It spells out the names for cores.

**Test.** `tests/bugs/cases/new-login-stops-resubmission`.

**Cost.** Scratch directories and numbers of cores count only for piped output, or if the `>` file is another one too.
