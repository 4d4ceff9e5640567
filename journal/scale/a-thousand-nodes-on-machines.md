# A thousand nodes on separate machines

[The launcher's tree](many-nodes.md) and [invalidation over a tree](wide-invalidation.md) had only been run with all nodes on one host, where the
cores are the limit and a handshake is nearly free. We wanted 1,000 small machines. We asked for them twice, and neither time could so many be started.
**So nothing here was run on 1,000 machines.** Instead 32 virtual machines of 8 cores each ran 31 or 32 nodes, four to a core. The nodes were numbered
across the machines, so that 31 of a node's 32 neighbours were on another. A round trip, timed by TCP's handshake, took 1.0 to 1.4 ms, through tunnels that use the machines' cores.

```sh
scripts/campaign-nodes --hosts FILE --key KEY --threads 1000 --limit 420 --kill 'kill -KILL $PIDS'
```

## A store to a page with 500 sharers

The target is 15 round trips. On one host we had measured 21, and had blamed the host's eight cores. So we expected separate machines to meet it with no change.
They took 28, although 31 sharers took only 4.7, and the tree adds just two hops to that.

The cause was another of our own mechanisms. A node closes its idlest connections when it has more than 256, and a connection counted as idle after a quarter of a
second. The home of a page that 500 nodes use has more than that, and it serves them in turn. So the connection that has been quiet longest is the one that it needs
next, which is the worst case for that rule. The invalidation had to wait for new connections, each with its own handshakes. A run with `--connections 4000` confirmed it.

| Option | One store, in ms | In round trips |
|---|--:|--:|
| Close after a quarter of a second, as before | 31.8, 29.4, 29.1 | 27.6, 28.2, 29.3 |
| Never close. One run, beside another job | 12.8 | about 12 |
| **Close after 8 s** | 9.5, 11.3, 11.3 | **8.6, 10.2, 8.0** |

Each figure is the median of seven stores. The three runs of each kind were made one after another, and not in turn with the other kind.

Never closing is simpler, but a job of days would end with two connections between every pair of nodes, and each is looked at four times a second.
We could also have sent every invalidation over one fixed tree whose connections stay open. That was only reasoned about: it would do nothing for the home's other
messages, and those gained too. The time for all 500 to read the page and count themselves off fell from 3.3 to 2.55 s.
The limit is now softer, so a daemon raises its limit on descriptors as far as it may.

## The other steps

| On 1,000 nodes | |
|---|---|
| The program runs after | 0.3 and 0.2 s. The target is 30 s |
| Litmus, with migration | 300 trials in 12 and in 13 s, with no forbidden outcome |
| A checkpoint of 1,000 threads, and its pause | 0.8 s and 67 ms |
| Threads run again after an inner node is killed | 1.5 s, and the answer is right |
| The stand-in with 1,000 threads, one of them migrating every 200 ms | The native answer, in 398 s |

The stand-in's genome has only 10,000 bases, so it does next to no work. Its time goes to one mutex, which every thread takes several times in each phase, and which
therefore visits 1,000 nodes in turn. Loading took 54 s, and 81 s before connections were kept open. We stopped that earlier run in its third phase, since it would not have
ended within the 240 s that we had allowed it, and we allowed the second 420 s. The last 158 s went to the main thread joining the others. It is then the only thread,
so every migration moves it, and it starts again on a node that has none of its pages.

A checkpoint's pause waits until no node awaits a page. While a thousand nodes were queueing for that mutex, it took 4.6 and 6.8 s in the earlier run.
Requests in a home's queue cannot be withdrawn, and that would be the cure.
