# `large-file-that-the-job-moved-is-collected-and-halts-it`

**Found by** a model that fixed its neighbours, and listed it with no case.

**Showed.** After its checkpoint the job reads an order of 2 MiB, and moves it to served/. A cleaner empties served/, and the launcher is killed. `resume` halts, as the order is missing.

**Cause.** Only [a small file is copied](collected-order-that-the-job-has-just-moved-loses-the-job.md) when the job renames it. A larger one is held by a descriptor, which goes with the launcher.

**Open.** No fix has been tried. A copy would make each rename take as long as reading the file. A link would show in the count of links that others see, and would keep the room that a collector means to free. The halt names the file, and changes nothing.

**Test.** `tests/bugs/cases/large-file-that-the-job-moved-is-collected-and-halts-it`.
