# The rehearsal on 32 machines

**The question.** With 256 real cores, separate memories and links that cost CPU time, which phase of each of [the rehearsal's](rehearsal.md) programs loses the most, and to what?
One host cannot say. It has one core for each node, so it cannot show a lock taken eight times as often, and it has no room for 32 copies of a 12 GB index.
Fewer machines cannot either, since a page's tour and placement's search both grow with the nodes.
