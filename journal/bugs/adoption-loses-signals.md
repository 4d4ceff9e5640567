# adoption-loses-signals

**Showed.** Once an adoption had begun, all but five kinds of signal were lost if they were sent to the program's pid. Those five lost their sender and value.

**Cause.** The process that keeps the pid forwarded only those. It could not tell a signal that the checkpoint already held from a new one, so the adoption was refused if one of the five was pending.

**Fix.** At the hand-over the launcher empties the original's queues, and takes the signals that its snapshot lacks. From then on that process forwards every signal that can be caught, with its sender and value.
A signal during the pause that is for one thread, or is to stop or continue the program, fails the adoption, and the program takes it natively.

**What remains.** In the instant of the commit, a signal for one thread goes to the whole program, and one to stop or continue it is lost.
