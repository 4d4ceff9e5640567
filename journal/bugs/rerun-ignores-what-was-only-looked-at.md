# A rerun ignored what the job had only looked at

**Showed.** The same command went on after a link was pointed elsewhere, if the program had resolved it with `realpath`. So it did after a file was replaced of which the program had only taken the size.

**Cause.** Only the links in a name that was opened were noted. Of a file that was asked about, only its presence was.

**Fix.** A link that the program reads is noted, as a child's is, and one on the way to a name that it looks for. So are the length and time of a file that it asks about.

**Test.** `tests/bugs/cases/rerun-ignores-what-was-only-looked-at`.

**Cost.** The same command is refused if either differs, even if the job has no use for it. `tessellate resume` and a requeue go on.
