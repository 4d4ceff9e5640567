//! What can be told of a kernel by its version alone.

use std::{fs, io};

/// From the first of each pair until the second, a core can miss a flush of its TLB (CVE-2025-37964).
/// The long-term series' fixes of 2025 did not work. `journal/reviews/outside-assumptions.md` has the sources.
const STALE_TLB_KERNELS: [[[u32; 3]; 2]; 5] = [
    [[5, 15, 179], [5, 15, 222]],
    [[6, 1, 129], [6, 1, 178]],
    [[6, 6, 79], [6, 6, 145]],
    [[6, 12, 16], [6, 12, 97]],
    [[6, 13, 4], [6, 14, 7]],
];
pub const MENDED_KERNELS: &str = "5.15.222, 6.1.178, 6.6.145, 6.12.97, 6.18";

pub struct Version(pub Vec<u32>);

impl Version {
    /// From what `uname -r` and [`build`] say.
    pub fn new(release: &str, build: &str) -> Version {
        // Debian's `6.1.0-33` does not say which 6.1 it is, nor Ubuntu's `5.15.0-140` which 5.15.
        let debians = build.split_once(" Debian ").map(|it| it.1);
        let ubuntus = build.strip_prefix("Ubuntu ").and_then(|it| it.split_whitespace().nth(1));
        let release = debians.or(ubuntus).unwrap_or(release);
        let numbers = release.split(|c: char| !c.is_ascii_digit()).flat_map(str::parse::<u32>);
        Version(numbers.take(3).collect())
    }

    pub fn may_lose_stores(&self) -> bool {
        STALE_TLB_KERNELS.iter().any(|[from, to]| match self.0[..] {
            // A vendor's kernel that ends in 0 may be any of its series.
            [major, minor, 0] => from[..2] == [major, minor] || to[..2] == [major, minor],
            _ => from[..] <= *self.0 && *self.0 < to[..],
        })
    }
}

/// Ubuntu's signature of this machine's kernel, or else what `uname -v` says.
pub fn build() -> io::Result<String> {
    fs::read_to_string("/proc/version_signature")
        .or_else(|_| fs::read_to_string("/proc/sys/kernel/version"))
}

#[test]
fn a_vendors_kernel_is_judged_by_the_release_that_it_was_made_from() {
    for (release, build, may_lose_stores) in [
        ("5.15.178", "#1", false),
        ("5.15.179", "#1", true),
        ("5.15.221", "#1", true),
        ("5.15.222", "#1", false),
        ("5.15.0-140-generic", "#150-Ubuntu SMP", true),
        ("5.15.0-140-generic", "Ubuntu 5.15.0-140.150-generic 5.15.179\n", true),
        ("5.15.0-130-generic", "Ubuntu 5.15.0-130.140-generic 5.15.168\n", false),
        ("6.14.0-33-generic", "Ubuntu 6.14.0-33.33-generic 6.14.11\n", false),
        ("6.1.0-50-amd64", "#1 SMP PREEMPT_DYNAMIC Debian 6.1.177-1", true),
        ("6.1.0-52-amd64", "#1 SMP PREEMPT_DYNAMIC Debian 6.1.180-1", false),
        ("6.12.0-55.el10.x86_64", "#1", true),
        ("5.14.0-570.el9.x86_64", "#1", false),
        ("6.18.0", "#1", false),
    ] {
        assert_eq!(Version::new(release, build).may_lose_stores(), may_lose_stores, "{release}");
    }
}
