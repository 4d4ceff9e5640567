//! The two ways in which memory gets huge frames: when it is [`fresh`], and once it has [`settled`].

mod fresh;
mod settled;

pub use fresh::HugeFrames;
pub use settled::make_huge_pages;
