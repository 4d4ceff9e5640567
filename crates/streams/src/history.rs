//! How many bytes a feed's writers had written at each moment.

use std::time::Duration;

use tessellate_sys::uptime;

/// Beyond these, the older half is thinned out.
const MOST_POINTS: usize = 1 << 14;

#[derive(Default)]
pub struct History(Vec<(Duration, u64)>);

impl History {
    pub(crate) fn note(&mut self, total: u64) {
        if self.0.last().is_none_or(|it| it.1 < total) {
            self.0.push((uptime(), total));
        }
        if self.0.len() > MOST_POINTS {
            let mut places = 0..;
            self.0.retain(|_| places.next().is_some_and(|it| it % 2 == 0 || it > MOST_POINTS / 2));
        }
    }

    /// The last count before that [`uptime`], and the first after it, if it has grown since.
    pub fn around(&self, moment: Duration) -> [u64; 2] {
        let (earlier, later) = self.0.split_at(self.0.partition_point(|it| it.0 <= moment));
        let before = earlier.last().map_or(0, |it| it.1);
        [before, later.first().map_or(before, |it| it.1)]
    }
}
