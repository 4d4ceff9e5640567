# Where the main job's time goes

**The question,** written before the machines were started. With 1,024 threads and a heap of 240 GB on 32 machines, how far is each phase from what the hardware allows?
Are the machines busy, waiting for each other, or waiting for a few slow ones? One host has neither the memory nor the links, and fewer machines cannot hold the heap.
