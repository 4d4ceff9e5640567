# Reading ahead missed a writer that had left

On tmpfs a store may alter no time, so a loan lasted for as long as a lease showed that nobody had the file open to write. A writer that came and left between two looks was missed.

Where times cannot tell, a loan for reading now ends at any news from outside, a read of another file included. Two such files that are read by turns are therefore not read ahead.
