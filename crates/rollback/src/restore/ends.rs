//! Proves that what a file is about to lose at its end is the job's own. See [`End`].

use std::fs::File;
use std::io;

use super::Plan;
use super::patch::forget_cache;
use super::removal::has_only_messages;
use crate::blocks::{BLOCK, skip_holes};
use crate::log::end::{End, Sum};
use crate::saved::Key;

impl Plan<'_> {
    /// Whether all from that offset on is as the job wrote it. What cannot be read is not.
    pub(super) fn has_own_end(&self, file: &File, key: Key, start: u64) -> bool {
        let noted = self.ends.get(&key).into_iter().flatten();
        let mut ends = Vec::from_iter(noted.filter(|it| it.from <= start));
        ends.sort_by_key(|it| it.from);
        let is_there = |&&End { from, to, sum }: &&End| {
            let has_no_more =
                has_only_messages(file, to)? || sum_of_data(file, to, u64::MAX)? == Sum::default();
            io::Result::Ok(has_no_more && sum_of_data(file, from, to)? == sum)
        };
        forget_cache(file).is_ok() && ends.iter().rev().any(|it| is_there(it).unwrap_or(false))
    }
}

fn sum_of_data(file: &File, mut from: u64, to: u64) -> io::Result<Sum> {
    let (to, mut sum) = (to.min(file.metadata()?.len()), Sum::default());
    while from < to {
        let index = skip_holes(file, from / BLOCK);
        let next = (index + 1) * BLOCK;
        sum = sum.plus(Sum::read(file, from.max(index * BLOCK)..to.min(next))?);
        from = next;
    }
    Ok(sum)
}
