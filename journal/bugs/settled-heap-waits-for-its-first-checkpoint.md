# `settled-heap-waits-for-its-first-checkpoint`

**Found by** a run on 32 machines, or a review.

**Showed.** Two jobs start together, with the default interval. One fills 2.6 GB in its first seconds and then hardly changes. Its small twin has a checkpoint after a minute. It has none a third later, though one then costs it under 5% of that time. On 32 machines a heap had settled after 15 s, with 10 GB on the fullest node. No checkpoint was due until 400 s, and a kill at 137 s went back to the start. A checkpoint of all of it later cost that program 3.3 s, for which the rule of 5% asks 66 s. From 15 GB a node the wait is always ten minutes.

**Cause.** crates/policy/src/pace.rs:78 takes each byte that the fullest node has gained to cost the *program* 2 ns, though it runs while they are saved. The bytes are all that is resident (crates/launcher/src/epoch/rounds/mod.rs:389), also copies and clean pages, which are never saved. And the wait is the same once the heap has settled, when waiting makes the save no smaller. Read, and the times agree.

**Fix.** Growth puts a checkpoint off only while it goes on: until the fullest node has not gained a sixteenth for 15 s. And only the pages that a node would save count.

**Cost.** A program that pauses in its growth has a checkpoint that may soon be out of date.

**Test.** `tests/bugs/cases/settled-heap-waits-for-its-first-checkpoint`.
