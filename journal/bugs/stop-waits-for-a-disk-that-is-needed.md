# A stop waited for a stuck disk that it could not do without

It has the same cause and fix as [stop-waits-for-a-stuck-disk](stop-waits-for-a-stuck-disk.md). With three nodes that store is left out, so only this case reaches the limit of 34 s.
