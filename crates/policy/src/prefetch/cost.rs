//! What a guess costs, and so how often it must be right.

use tessellate_types::Access;

/// For each miss that it hopes to save. All are in the time that a link takes to carry a page.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Cost {
    pub link: f32,
    /// That which another thread could have used.
    pub cpu: f32,
    /// Of other nodes' copies, which may cost them a miss too.
    pub shootdowns: f32,
}

impl Cost {
    /// What a miss costs, on an idle link.
    const MISS: f32 = 4.0;
    pub const COPY: Cost = Cost { link: 1.0, cpu: 0.0, shootdowns: 0.0 };
    pub const OWNERSHIP: Cost = Cost { shootdowns: 1.0, ..Cost::COPY };

    pub fn of_page(access: Access) -> Cost {
        if access == Access::Write { Cost::OWNERSHIP } else { Cost::COPY }
    }

    /// The accuracy at which it breaks even.
    pub(super) const fn least_accuracy(self) -> f32 {
        (self.link + self.cpu + self.shootdowns) / Cost::MISS
    }
}
