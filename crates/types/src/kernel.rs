//! What can be told of a kernel by its version alone.

/// From the first of each pair until the second, a core can miss a flush of its TLB (CVE-2025-37964).
/// The first fixes of the long-term series did not work. Which 6.1 has one that does, we do not know.
const STALE_TLB_KERNELS: [[[u32; 3]; 2]; 4] = [
    [[6, 1, 129], [6, 2, 0]],
    [[6, 6, 79], [6, 6, 145]],
    [[6, 12, 16], [6, 12, 97]],
    [[6, 13, 4], [6, 14, 7]],
];

pub struct Version(pub Vec<u32>);

impl Version {
    /// From what `uname -r` and `uname -v` say.
    pub fn new(release: &str, build: &str) -> Version {
        // Debian's `6.1.0-33` does not say which 6.1 it is.
        let release = build.split_once(" Debian ").map_or(release, |it| it.1);
        let numbers = release.split(|c: char| !c.is_ascii_digit()).flat_map(str::parse::<u32>);
        Version(numbers.take(3).collect())
    }

    pub fn may_lose_stores(&self) -> bool {
        STALE_TLB_KERNELS.iter().any(|[from, to]| from[..] <= *self.0 && *self.0 < to[..])
    }
}
