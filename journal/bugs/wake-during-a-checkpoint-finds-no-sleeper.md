# `wake-during-a-checkpoint-finds-no-sleeper`

**Found by** a model that read the code. It was among the known issues, with no case.

**Showed.** A thread has slept on a futex for 300 ms. A wake that changes no word comes just as a checkpoint stops or resumes the threads, and finds nobody.

**Cause.** A stopped thread is only its registers, so it leaves its queue and makes the call again. A move does the same, as Linux does after `SIGSTOP`. glibc and musl always change the word.

**Open.** Three designs were weighed, and none was built.

- To end the wait early is allowed, but turns a hang into a wrong answer for a program that trusts each wake.
- To stay in the queue lets a wake just before the cut count a thread whose image still waits, which a recovery then never wakes.
- To leave only when all nodes have stopped, and to hold every wake until all sleepers are back, is right. It puts a roll call of all nodes after each checkpoint, and around each move of a sleeper.

**Test.** `tests/bugs/cases/wake-during-a-checkpoint-finds-no-sleeper`.
