//! The symbolic links through which the job reached its inputs.

use std::fs;
use std::path::{Component, Path, PathBuf};

use serde::{Deserialize, Serialize};
use tessellate_hostfs::{Location, MOST_LINKS};

use crate::file::{Complaint, Usage};

#[derive(Clone, Serialize, Deserialize)]
pub struct Link {
    text: Location,
    /// Where that led in the end. Other words for the same place do no harm.
    pub end: Option<Location>,
    pub usage: Usage,
}

impl Link {
    pub fn at(location: &Location, usage: Usage) -> Option<Link> {
        let text = fs::read_link(&**location).ok()?.into();
        Some(Link { text, end: end_of(location), usage })
    }

    pub(crate) fn complaint(&self, location: &Location) -> Option<Complaint> {
        if fs::read_link(&**location).is_ok_and(|text| text == *self.text) {
            return None;
        }
        match end_of(location) {
            None => Some(Complaint::Missing),
            end => (end != self.end).then_some(Complaint::Retargeted),
        }
    }
}

fn end_of(location: &Location) -> Option<Location> {
    location.canonicalize().ok().map(Location::from)
}

/// The links that an absolute path passes, until it enters a view of the kernel.
pub fn links_along(path: &Path) -> Vec<Location> {
    let (mut links, mut at, mut ahead) = (Vec::new(), PathBuf::new(), path.to_owned());
    while links.len() <= MOST_LINKS as usize {
        let mut names = ahead.components();
        let Some(name) = names.next() else { break };
        match name {
            Component::ParentDir => drop(at.pop()),
            Component::CurDir => {}
            name => at.push(name),
        }
        ahead = names.as_path().to_owned();
        let location = Location::from(&at);
        if location.is_kernels() {
            break;
        }
        if let Ok(text) = fs::read_link(&at) {
            links.push(location);
            at.pop();
            ahead = text.join(ahead);
        }
    }
    links
}
