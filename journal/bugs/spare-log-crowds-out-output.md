# spare-log-crowds-out-output

**Showed.** A job worked in a home directory with little room, deleted its input and wrote its output. The write failed, and the job gave 0 with the output cut short. Nothing else had failed.

**Cause.** The spare undo log had copied the input there, and nothing counted that among what we keep.

**Fix.** The spare takes at most a quarter of the free room. It goes when a call of the program's finds no room, and the call is made again. It also goes before a child starts, if under 1 GiB is free.
A child that fills the spare's disk all the same halts the job, as beside a checkpoint.

**Test.** `tests/bugs/cases/spare-log-crowds-out-output`.

**Cost.** The job is then without a spare until its next commit. A child that meets a quota there is not noticed, unless the job's directory shares it.
