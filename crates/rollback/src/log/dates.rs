//! The time of change with which the job has left a directory that it had taken inputs from.
//!
//! A command that is given again may have staged those anew. That shows only in this time.

use serde::{Deserialize, Serialize};
use tessellate_formats::Kind;
use tessellate_hostfs::{Location, Time, time};

use super::notes::{Note, Notes};
use crate::saved::Key;

/// `None` if it has gone.
#[derive(PartialEq, Serialize, Deserialize)]
pub struct Date(pub Option<Time>);

impl Date {
    pub fn of(place: &Location) -> Option<Date> {
        Some(Date(place.examine().ok()?.map(|it| time(it.stx_ctime))))
    }

    /// A directory has none of its own.
    pub fn key(place: &Location) -> Key {
        let hash = blake3::hash(place.as_os_str().as_encoded_bytes());
        Key {
            epoch: 0,
            serial: u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("it has 32")),
        }
    }
}

impl Notes<Date> {
    pub fn note_all<'a>(&self, places: impl Iterator<Item = &'a Location>) {
        places.for_each(|place| {
            Date::of(place).into_iter().for_each(|it| self.note(Date::key(place), it))
        });
    }
}

impl Note for Date {
    const PREFIX: &str = "dates-";
    const KIND: Kind = Kind::DATES;
    const LEN: usize = 64;
}

#[test]
fn the_format_of_dates_changes_only_with_its_number() {
    let saved = tessellate_harness::Format::default().of::<(Key, Date)>();
    saved.check(tessellate_types::CHECKPOINT_FORMAT, "dates");
}
