# keyed-semaphore-excludes-nobody

**Showed.** A job got a lock, made of a System V semaphore with a key, while another run of the program held it.

**Cause.** A job's sets are its own, so that they return to a checkpoint with it. `semget` did not look at the machine's.

**Fix.** The launcher reserves each key on its machine, with a set that nobody may change, and halts the job if the key is taken. It does so again at a resume, and removes the set when it exits.
The set of a launcher that was killed is known by its `SEM_UNDO`, and the next job takes it over.

**Cost.** Two such runs on one machine fail loudly. After a launcher is killed, a native run gets `EACCES` until `ipcrm`. A native run by root is not kept from changing the reserved set.
