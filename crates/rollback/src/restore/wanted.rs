//! One regular file as it was at the cut, and what the job has done to it since.

use tessellate_hostfs::{Attributes, Location};

use crate::log::Deed;
use crate::saved::SavedFile;

pub struct Wanted {
    pub saved: SavedFile,
    pub names: Vec<Location>,
    /// Whether the job has done anything to it since the cut.
    pub is_logged: bool,
    /// Whether a record gives it a name, even one that was not there at the cut.
    pub was_named: bool,
    /// Whether the job first met it in a directory that a child had had the chance to fill.
    pub may_be_childs: bool,
    /// Its old content is lost, and the user has said that it will do as it is.
    pub is_left_to_user: bool,
    /// Whether it now has a name that neither the job nor a restore gave it.
    pub has_unknown_name: bool,
    pub deeds: Vec<Deed>,
    /// Whether all that it has ever done is to append.
    pub is_appended: bool,
    /// It may have had other inodes since the cut.
    pub later: Vec<Attributes>,
}

impl Wanted {
    pub fn new(saved: SavedFile) -> Wanted {
        let (names, deeds, later) = Default::default();
        Wanted {
            is_appended: saved.is_appended,
            saved,
            names,
            is_logged: false,
            was_named: false,
            is_left_to_user: false,
            may_be_childs: false,
            has_unknown_name: false,
            deeds,
            later,
        }
    }

    pub fn note(&mut self, deed: Deed) {
        if matches!(deed, Deed::Appended | Deed::Wrote) {
            self.is_appended = deed == Deed::Appended;
        }
        if !self.deeds.contains(&deed) {
            self.deeds.push(deed);
        }
    }

    pub fn sightings(&self) -> impl Iterator<Item = &Attributes> {
        self.later.iter().rev().chain([&self.saved.attributes])
    }

    /// Whether others may have written between the job's writes, as after `>`.
    pub fn is_shared(&self) -> bool {
        (self.saved.given.is_some() || self.saved.is_shared) && !self.is_appended
    }

    /// Whether any byte of it may be another's, and nothing says which.
    pub fn may_hold_others_writes(&self) -> bool {
        let is_own = self.saved.is_own || self.deeds.contains(&Deed::Emptied) || self.is_new();
        !is_own && !self.is_appended
    }

    pub fn has_copy(&self) -> bool {
        self.deeds.contains(&Deed::Copied)
    }

    pub fn may_have_link(&self) -> bool {
        self.is_logged || self.names.is_empty()
    }

    /// Whether the job made it after the cut.
    pub fn is_new(&self) -> bool {
        self.saved.is_written && self.saved.content.is_none() && !self.has_copy()
    }

    /// Whether its content is nowhere but in the file itself.
    pub fn is_only_copy(&self) -> bool {
        !self.saved.is_written && self.saved.content.is_none() && !self.has_copy()
    }

    fn was_written_since(&self) -> bool {
        self.deeds.iter().any(|deed| matches!(deed, Deed::Appended | Deed::Wrote))
    }

    pub fn was_ever_written(&self) -> bool {
        self.saved.content.is_some() || self.was_written_since()
    }

    /// Whether the job's writes show under names that we do not know.
    pub fn needs_own_inode(&self) -> bool {
        let is_dropped = self.names.is_empty() && (self.was_named || self.saved.given.is_some());
        let is_written = self.saved.is_written || self.was_written_since();
        let has_other_names = self.has_unknown_name || self.saved.links as usize > self.names.len();
        is_written && !is_dropped && has_other_names
    }

    pub fn restoring(&self) -> String {
        let name = self.names.first().or(self.saved.last_name.as_ref());
        format!("restoring {}", name.map_or("a file".into(), |name| name.to_string_lossy()))
    }
}
